package io.epochlog.systemtests.history;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The parameters of one recording, and the client settings and record format that all its clients share.
 *
 * @param hasTransientMembers whether members join and leave, and give up partitions without committing. Otherwise each
 *     group has one member with the default timeouts, which receives every record exactly once, and a third group commits
 *     automatically.
 */
record Workload(
        String bootstrapServers,
        Map<String, String> clientProperties,
        String topic,
        int partitionCount,
        int recordsPerSecond,
        Duration duration,
        boolean hasTransientMembers) {
    /** Bounds each wait for an unavailable cluster. */
    static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

    Map<String, Object> createClientConfig(String client) {
        Map<String, Object> config = new HashMap<>(Map.of(
                "bootstrap.servers", bootstrapServers,
                "client.id", client.replace('/', '-'),
                "request.timeout.ms", 2_000,
                "socket.connection.setup.timeout.ms", 1_000,
                "socket.connection.setup.timeout.max.ms", 1_000));
        config.putAll(clientProperties);
        return config;
    }

    static long computeChecksum(byte[] key, byte[] value) {
        CRC32C checksum = new CRC32C();
        checksum.update(key);
        checksum.update(value);
        return checksum.getValue();
    }

    static void appendRecord(
            HistoryFile history, Event.Type type, String client, ConsumerRecord<byte[], byte[]> record) {
        history.appendEvent(
                type,
                client,
                record.partition(),
                record.offset(),
                record.leaderEpoch().orElse(-1),
                ByteBuffer.wrap(record.key()).getLong(),
                computeChecksum(record.key(), record.value()));
    }

    List<String> listGroupNames() {
        return hasTransientMembers
                ? List.of("classic", "consumer")
                : List.of("classic", "consumer", RecordingConsumer.AUTO_COMMIT_GROUP);
    }
}
