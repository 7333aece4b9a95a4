package io.epochlog.server.objectstore;

import io.epochlog.runtime.objectstore.ObjectStore;
import io.epochlog.runtime.objectstore.ObjectStoreException;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The {@link ObjectStore} of a process, on the AWS SDK's synchronous client. Reads have threads of their own, so that no upload delays them. */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
    private static final int READ_THREAD_COUNT = 16;
    private static final int WRITE_THREAD_COUNT = 8;

    private final S3Settings settings;
    private final String bucket;
    private final S3Client client;
    private final String probePrefix = "probes/" + UUID.randomUUID() + "/";
    private final ExecutorService readThreads = startThreads("object-read-", READ_THREAD_COUNT);
    private final ExecutorService writeThreads = startThreads("object-write-", WRITE_THREAD_COUNT);

    /** Contacts nothing. */
    public S3ObjectStore(S3Settings settings) {
        this(settings, S3Credentials.createProvider(settings));
    }

    S3ObjectStore(S3Settings settings, AwsCredentialsProvider credentials) {
        this.settings = settings;
        bucket = settings.bucket();
        Duration timeout = Duration.ofMillis(settings.timeoutMs());
        client = S3Client.builder()
                .endpointOverride(settings.endpoint())
                .region(Region.of(settings.region()))
                .credentialsProvider(credentials)
                // DefaultsMode.AUTO, which an environment variable can select, would query the instance metadata
                // service.
                .defaultsMode(DefaultsMode.STANDARD)
                .httpClientBuilder(Apache5HttpClient.builder()
                        .socketTimeout(timeout)
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useEnvironmentVariableValues(false)
                                .build()))
                .serviceConfiguration(s3 ->
                        s3.pathStyleAccessEnabled(settings.endpoint() != null).chunkedEncodingEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(overrides -> overrides
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy())
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallTimeout(timeout))
                .build();
    }

    @Override
    public String getBucketName() {
        return bucket;
    }

    @Override
    public CompletableFuture<Optional<String>> findIncompatibility() {
        return new BucketProbe(this, probePrefix).findIncompatibility();
    }

    @Override
    public CompletableFuture<Void> putObject(String key, List<ByteBuffer> parts) {
        return submitRequest(
                        writeThreads,
                        "PUT of key=" + key,
                        () -> client.putObject(
                                request -> request.bucket(bucket)
                                        .key(key)
                                        .checksumAlgorithm(ChecksumAlgorithm.CRC32_C)
                                        .checksumCRC32C(computeChecksum(parts)),
                                RequestBody.fromContentProvider(
                                        () -> openStream(parts),
                                        parts.stream()
                                                .mapToLong(ByteBuffer::remaining)
                                                .sum(),
                                        "application/octet-stream")))
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<ByteBuffer> readRange(String key, long position, int length, byte @Nullable [] target) {
        String range = "bytes=" + position + "-" + (position + length - 1);
        return submitRequest(
                readThreads,
                "GET of key=" + key,
                () -> client.getObject(
                        request -> request.bucket(bucket).key(key).range(range), (_, body) -> {
                            byte[] bytes = target == null ? new byte[length] : target;
                            return ByteBuffer.wrap(bytes, 0, body.readNBytes(bytes, 0, length));
                        }));
    }

    @Override
    public CompletableFuture<Long> findObjectSize(String key) {
        return submitRequest(writeThreads, "HEAD of key=" + key, () -> {
            try {
                return client.headObject(request -> request.bucket(bucket).key(key))
                        .contentLength();
            } catch (NoSuchKeyException _) {
                return -1L;
            }
        });
    }

    @Override
    public CompletableFuture<List<String>> listKeys(String prefix, String startAfterKey, int maxCount) {
        // A page can have fewer keys than requested, although more follow.
        return submitRequest(writeThreads, "LIST of prefix=" + prefix, () -> {
            List<String> keys = new ArrayList<>();
            Iterator<S3Object> objects = client.listObjectsV2Paginator(request -> request.bucket(bucket)
                            .prefix(prefix)
                            .startAfter(startAfterKey.isEmpty() ? null : startAfterKey)
                            .maxKeys(maxCount))
                    .contents()
                    .iterator();
            while (keys.size() < maxCount && objects.hasNext()) {
                keys.add(objects.next().key());
            }
            return keys;
        });
    }

    @Override
    public CompletableFuture<Void> deleteObjects(List<String> keys) {
        return sendDeletion(keys, /* quiet= */ true).thenAccept(_ -> {});
    }

    /** Unless it is {@code quiet}, the response describes each deleted key. */
    CompletableFuture<DeleteObjectsResponse> sendDeletion(List<String> keys, boolean quiet) {
        List<ObjectIdentifier> identifiers = keys.stream()
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        return submitRequest(writeThreads, "DELETE of key=" + keys.getFirst(), () -> {
            DeleteObjectsResponse response = client.deleteObjects(request -> request.bucket(bucket)
                    .delete(deletion -> deletion.objects(identifiers).quiet(quiet)));
            for (S3Error error : response.errors()) {
                if (!"NoSuchKey".equals(error.code())) {
                    throw new ObjectStoreException("key=" + error.key() + " got errorCode=" + error.code());
                }
            }
            return response;
        });
    }

    @Override
    public void close() {
        readThreads.shutdownNow();
        writeThreads.shutdownNow();
        client.close();
    }

    /** The timeout includes the wait for a thread. A request that has timed out by then is not sent. */
    private <T> CompletableFuture<T> submitRequest(Executor threads, String description, Supplier<T> request) {
        return CompletableFuture.supplyAsync(request, threads)
                .orTimeout(settings.timeoutMs(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    throw S3Errors.convertFailure(
                            settings,
                            description,
                            failure instanceof CompletionException
                                    ? Objects.requireNonNull(failure.getCause())
                                    : failure);
                });
    }

    private static InputStream openStream(List<ByteBuffer> parts) {
        return new SequenceInputStream(Collections.enumeration(parts.stream()
                .map(part ->
                        new ByteArrayInputStream(part.array(), part.arrayOffset() + part.position(), part.remaining()))
                .toList()));
    }

    private static String computeChecksum(List<ByteBuffer> parts) {
        CRC32C checksum = new CRC32C();
        parts.forEach(part -> checksum.update(part.duplicate()));
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                        .putInt((int) checksum.getValue())
                        .array());
    }

    private static ExecutorService startThreads(String namePrefix, int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    }
}
