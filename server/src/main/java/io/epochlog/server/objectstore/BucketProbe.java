package io.epochlog.server.objectstore;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.services.s3.model.DeletedObject;

/**
 * One check of a bucket against all that tiered storage relies on. It needs no permission that tiered storage does not. The probes of a process
 * have the same keys, so failed ones do not accumulate objects.
 */
final class BucketProbe {
    private static final byte[] CONTENT = "epochlog".getBytes(StandardCharsets.US_ASCII);
    private static final int RANGE_POSITION = 2;
    private static final int RANGE_LENGTH = 3;

    private final S3ObjectStore store;
    private final String prefix;
    private final String dataKey;
    private final String emptyKey;
    private final List<String> incompatibilities = new ArrayList<>();

    BucketProbe(S3ObjectStore store, String prefix) {
        this.store = store;
        this.prefix = prefix;
        dataKey = prefix + "data";
        emptyKey = prefix + "empty";
    }

    /** Fails if a request does. */
    CompletableFuture<Optional<String>> findIncompatibility() {
        // An unusable listing fails before anything is stored.
        return store.listKeys(prefix, dataKey, 1)
                .thenCompose(_ -> store.putObject(emptyKey, List.of()))
                .thenCompose(_ -> store.putObject(dataKey, List.of(ByteBuffer.wrap(CONTENT))))
                .thenCompose(_ -> checkListings())
                .thenCompose(_ -> checkReads())
                .thenCompose(_ -> checkDeletion())
                .thenApply(_ -> incompatibilities.stream().reduce((first, second) -> first + "; " + second));
    }

    private CompletableFuture<Void> checkListings() {
        return store.listKeys(prefix, "", 2)
                .thenAccept(keys -> checkCondition(
                        keys.equals(List.of(dataKey, emptyKey)), "it does not list new keys in ascending order"))
                .thenCompose(_ -> store.listKeys(prefix, dataKey, 2))
                .thenAccept(keys -> checkCondition(!keys.contains(dataKey), "its listings ignore StartAfter"));
    }

    private CompletableFuture<Void> checkReads() {
        return store.readRange(dataKey, RANGE_POSITION, RANGE_LENGTH)
                .thenAccept(range -> checkCondition(
                        range.equals(ByteBuffer.wrap(CONTENT, RANGE_POSITION, RANGE_LENGTH)),
                        "a GET with a Range returns other bytes"))
                .thenCompose(_ -> store.findObjectSize(dataKey))
                .thenAccept(sizeBytes ->
                        checkCondition(sizeBytes == CONTENT.length, "a HEAD does not return the size of an object"));
    }

    private CompletableFuture<Void> checkDeletion() {
        return store.sendDeletion(List.of(dataKey, emptyKey), /* quiet= */ false)
                .thenAccept(
                        response -> checkCondition(
                                response.deleted().stream()
                                        .map(DeletedObject::deleteMarker)
                                        .noneMatch(Boolean.TRUE::equals),
                                "it has versioning, so deleted records stay stored, and delete markers slow its listings until uploads stop"))
                .thenCompose(_ -> store.findObjectSize(dataKey))
                .thenAccept(sizeBytes -> checkCondition(sizeBytes < 0, "a deleted object stays visible"));
    }

    private void checkCondition(boolean condition, String incompatibility) {
        if (!condition) {
            incompatibilities.add(incompatibility);
        }
    }
}
