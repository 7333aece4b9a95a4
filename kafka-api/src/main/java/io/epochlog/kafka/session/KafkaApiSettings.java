package io.epochlog.kafka.session;

import io.epochlog.kafka.sasl.SecuritySettings;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Limits and intervals of the Kafka request handlers.
 *
 * @param maxRequestBytes the largest request frame; the transport closes a connection that announces a larger one
 * @param maxDecompressedBytes the most bytes that a compressed batch may expand to
 * @param maxConnectionRequests unanswered requests at which a connection is no longer read
 * @param maxConnectionBytes bytes of unanswered requests at which a connection is no longer read
 * @param maxBrokerRequestBytes bytes of Produce requests in progress, over all connections, at which producers are paused
 * @param maxFetchBytes caps the {@code maxBytes} of a Fetch request
 * @param maxColdReadBytes bytes that disk reads for consumers and their results may hold at once
 * @param maxFetchPacingMs the longest time from a record's arrival to its response to a caught-up consumer; 0 disables pacing
 * @param producerPacingEnabled whether {@code ProducerPacer} throttles producers
 * @param controllerTimeoutMs how long a request without a timeout of its own waits for the controller
 * @param brokerConfig what DescribeConfigs shows for this broker; it must hold no secret
 * @param maxRequestEntries the most partitions, topics, groups and other array elements in one request
 */
public record KafkaApiSettings(
        int maxRequestBytes,
        int maxDecompressedBytes,
        int maxConnectionRequests,
        int maxConnectionBytes,
        long maxBrokerRequestBytes,
        int maxFetchBytes,
        long maxColdReadBytes,
        int maxFetchPacingMs,
        boolean producerPacingEnabled,
        long controllerTimeoutMs,
        Map<String, String> brokerConfig,
        int maxRequestEntries,
        SecuritySettings security) {
    private static final int MIB = 1 << 20;

    public static final KafkaApiSettings DEFAULTS = new KafkaApiSettings(
            17 * MIB,
            64 * MIB,
            64,
            16 * MIB,
            64 * MIB,
            8 * MIB,
            16 * MIB,
            60,
            false,
            5_000,
            Map.of(),
            50_000,
            SecuritySettings.DISABLED);

    public KafkaApiSettings {
        brokerConfig = Collections.unmodifiableSortedMap(new TreeMap<>(brokerConfig));
    }

    public KafkaApiSettings withBrokerConfig(Map<String, String> config) {
        return createCopy(maxFetchPacingMs, producerPacingEnabled, config, security);
    }

    public KafkaApiSettings withSecurity(SecuritySettings newSecurity) {
        return createCopy(maxFetchPacingMs, producerPacingEnabled, brokerConfig, newSecurity);
    }

    public KafkaApiSettings withMaxFetchPacingMs(int pacingMs) {
        return createCopy(pacingMs, producerPacingEnabled, brokerConfig, security);
    }

    public KafkaApiSettings withProducerPacing() {
        return createCopy(maxFetchPacingMs, true, brokerConfig, security);
    }

    private KafkaApiSettings createCopy(
            int pacingMs, boolean pacesProducers, Map<String, String> config, SecuritySettings newSecurity) {
        return new KafkaApiSettings(
                maxRequestBytes,
                maxDecompressedBytes,
                maxConnectionRequests,
                maxConnectionBytes,
                maxBrokerRequestBytes,
                maxFetchBytes,
                maxColdReadBytes,
                pacingMs,
                pacesProducers,
                controllerTimeoutMs,
                config,
                maxRequestEntries,
                newSecurity);
    }
}
