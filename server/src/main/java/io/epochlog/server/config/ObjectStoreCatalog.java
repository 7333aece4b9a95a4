package io.epochlog.server.config;

import io.epochlog.runtime.OperatorException;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** The configuration keys of the object store. No value is a secret: credentials are in environment variables or files. */
public final class ObjectStoreCatalog {
    public static final Setting<String> BUCKET = new Setting<>(
            "object.store.bucket",
            ValueType.createText("the name of an S3 bucket", "|[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]"),
            "",
            "An existing bucket for tiered storage; the same on all brokers. Credentials come from `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`, or from the AWS profile files.",
            null);
    public static final Setting<String> REGION = new Setting<>(
            "object.store.region",
            ValueType.createText("a region such as us-east-1", "[\\w-]{0,63}"),
            "",
            "The region of that bucket. Required with it.",
            null);
    public static final Setting<Optional<URI>> ENDPOINT = new Setting<>(
            "object.store.endpoint",
            new ValueType<>("an http or https URL without a path", ObjectStoreCatalog::parseEndpoint),
            "",
            "An S3-compatible service. Empty is Amazon S3 in that region.",
            null);

    /**
     * Avoids stored keys. It is off because outside AWS the service's link-local address can belong to anyone. Turn it on for
     * brokers that have a role on EC2 or ECS (journal/tiered-storage.md).
     */
    public static final Setting<Boolean> INSTANCE_METADATA_ENABLE = new Setting<>(
            "object.store.instance.metadata.enable",
            ValueType.BOOLEAN,
            "false",
            "Without other credentials, takes those of the container's or the EC2 instance's role from the metadata service.",
            null);

    public static final Setting<Long> TIMEOUT_MS = new Setting<>(
            "object.store.timeout.ms",
            ValueType.createRange("milliseconds", 100, 600_000),
            "60000",
            "For one request to the bucket, which can transfer a whole object.",
            null);

    static final List<Setting<?>> SETTINGS = List.of(BUCKET, REGION, ENDPOINT, INSTANCE_METADATA_ENABLE, TIMEOUT_MS);

    private ObjectStoreCatalog() {}

    private static Optional<URI> parseEndpoint(String text) {
        if (text.contains("@") || text.contains("?")) {
            // The usual error would repeat the value.
            throw new OperatorException(
                    "object.store.endpoint is invalid: it must contain no credentials and no query");
        }
        if (text.isEmpty()) {
            return Optional.empty();
        }
        URI endpoint = URI.create(text);
        ValueType.requireValid(
                text.matches("https?://[^/]+/?") && endpoint.getHost() != null && endpoint.getPort() <= 65_535);
        return Optional.of(endpoint);
    }
}
