package io.epochlog.server.objectstore;

import io.epochlog.runtime.objectstore.ObjectStoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.profiles.ProfileFileLocation;
import software.amazon.awssdk.profiles.ProfileFileSupplier;

/** The sources of credentials. The SDK's default chain is not used, because it ends at the instance metadata service. Thread-safe. */
final class S3Credentials implements AwsCredentialsProvider {
    private final S3Settings settings;

    /** Null after a failure. */
    private @Nullable AwsCredentialsProviderChain chain;

    /** As of the creation of {@link #chain}, which checks only once which files exist, and reloads one only if its modification time is later. */
    private List<Optional<ByteBuffer>> profileContents = List.of();

    private S3Credentials(S3Settings settings) {
        this.settings = settings;
    }

    /** Contacts nothing until the first request. A new or changed profile file is read. */
    static AwsCredentialsProvider createProvider(S3Settings settings) {
        // The SDK builds the STS client of a role from these, and would otherwise ask the instance metadata service for
        // its region.
        System.setProperty(SdkSystemSetting.AWS_REGION.property(), settings.region());
        if (!settings.usesInstanceMetadata()) {
            System.setProperty(SdkSystemSetting.AWS_EC2_METADATA_DISABLED.property(), "true");
        }
        return new S3Credentials(settings);
    }

    @Override
    public synchronized AwsCredentials resolveCredentials() {
        List<Optional<ByteBuffer>> newContents = List.of(
                ProfileFileLocation.credentialsFileLocation().flatMap(S3Credentials::readFile),
                ProfileFileLocation.configurationFileLocation().flatMap(S3Credentials::readFile));
        if (chain != null && !newContents.equals(profileContents)) {
            chain.close();
            chain = null;
        }
        profileContents = newContents;
        AwsCredentialsProviderChain current = chain == null ? createChain() : chain;
        chain = null;
        try {
            AwsCredentials credentials = current.resolveCredentials();
            chain = current;
            return credentials;
        } catch (SdkException _) {
            current.close();
            // The SDK's message can quote a line of a malformed profile file.
            throw new ObjectStoreException("found no credentials for object.store.bucket=" + settings.bucket() + " in "
                    + S3Errors.CREDENTIAL_SOURCES + ", with object.store.instance.metadata.enable="
                    + settings.usesInstanceMetadata());
        }
    }

    /** Returns an empty result if the file at {@code path} is unreadable, as for a missing one. */
    private static Optional<ByteBuffer> readFile(Path path) {
        try {
            return Optional.of(ByteBuffer.wrap(Files.readAllBytes(path)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private AwsCredentialsProviderChain createChain() {
        List<AwsCredentialsProvider> sources = new ArrayList<>();
        sources.add(EnvironmentVariableCredentialsProvider.create());
        sources.add(ProfileCredentialsProvider.builder()
                .profileFile(ProfileFileSupplier.defaultSupplier())
                .build());
        sources.add(WebIdentityTokenFileCredentialsProvider.create());
        if (settings.usesInstanceMetadata()) {
            sources.add(ContainerCredentialsProvider.create());
            sources.add(InstanceProfileCredentialsProvider.create());
        }
        return AwsCredentialsProviderChain.builder()
                .credentialsProviders(sources)
                .build();
    }
}
