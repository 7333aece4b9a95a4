package io.epochlog.kafka.client;

import org.jspecify.annotations.Nullable;

/** What ApiVersions and the client ID reveal about a connection's client library. Confined to the state thread. */
public final class ClientLibrary {
    private final RetryTimestamps retryTimestamps = new RetryTimestamps();
    private @Nullable String clientId;
    private boolean javaClient;
    private boolean librdkafkaClient;
    private boolean saramaClient;
    private boolean hasSoftwareName;

    /** Returns whether ApiVersions named Apache Kafka's Java client. */
    public boolean isJavaClient() {
        return javaClient;
    }

    /** Returns whether ApiVersions named librdkafka or one of its bindings. */
    public boolean isLibrdkafkaClient() {
        return librdkafkaClient;
    }

    /** Returns whether ApiVersions named sarama, or the client ID is that client's default. */
    public boolean isSaramaClient() {
        return saramaClient || "sarama".equals(clientId);
    }

    public RetryTimestamps getRetryTimestamps() {
        return retryTimestamps;
    }

    public void setClientSoftwareName(String name) {
        hasSoftwareName = !name.isEmpty();
        saramaClient = name.equals("sarama");
        retryTimestamps.setSoftwareName(name);
        librdkafkaClient = name.contains("rdkafka") || name.startsWith("confluent-kafka");
        javaClient = name.equals("apache-kafka-java");
    }

    public void setClientId(@Nullable String newClientId) {
        clientId = newClientId;
        retryTimestamps.setClientId(newClientId);
    }

    /** Only its first connection sends ApiVersions, which has the software name. */
    public boolean isKafkaPython() {
        return String.valueOf(clientId).startsWith("kafka-python");
    }

    /** The default client ID of its admin client has the version. */
    public boolean isKafkaPythonBelowVersion3() {
        return String.valueOf(clientId).matches("kafka-python-[12]\\..*");
    }

    /** Returns whether ApiVersions or a default client ID has named a library other than aiokafka, which sends no name. */
    public boolean isLibraryIdentified() {
        return hasSoftwareName || isSaramaClient() || isKafkaPython();
    }
}
