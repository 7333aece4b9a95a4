package io.epochlog.server.objectstore;

import io.epochlog.runtime.OperatorException;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.config.ObjectStoreCatalog;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Where a bucket is.
 *
 * @param endpoint null for Amazon S3
 * @param usesInstanceMetadata whether credentials may come from the metadata service of a container or an EC2 instance. Off by default,
 *     because outside AWS its address can belong to anyone; turn it on to use an IAM role (journal/tiered-storage.md)
 */
public record S3Settings(
        String bucket, String region, @Nullable URI endpoint, boolean usesInstanceMetadata, long timeoutMs) {
    /** Returns null if {@code config} names no bucket. */
    public static @Nullable S3Settings readFrom(NodeConfig config) {
        S3Settings settings = new S3Settings(
                config.getValue(ObjectStoreCatalog.BUCKET),
                config.getValue(ObjectStoreCatalog.REGION),
                config.getValue(ObjectStoreCatalog.ENDPOINT).orElse(null),
                config.getValue(ObjectStoreCatalog.INSTANCE_METADATA_ENABLE),
                config.getValue(ObjectStoreCatalog.TIMEOUT_MS));
        if (settings.bucket.isEmpty() && (settings.endpoint != null || !settings.region.isEmpty())) {
            throw new OperatorException("object.store.endpoint and object.store.region require object.store.bucket");
        }
        if (!settings.bucket.isEmpty() && settings.region.isEmpty()) {
            throw new OperatorException("object.store.bucket=" + settings.bucket + " requires object.store.region");
        }
        return settings.bucket.isEmpty() ? null : settings;
    }

    String describeEndpoint() {
        return endpoint == null ? "Amazon S3 in object.store.region=" + region : "object.store.endpoint=" + endpoint;
    }
}
