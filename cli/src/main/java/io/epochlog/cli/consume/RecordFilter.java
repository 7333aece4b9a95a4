package io.epochlog.cli.consume;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code consume} that select records by key and timestamp. */
final class RecordFilter {
    @Option(
            names = "--key",
            paramLabel = "TEXT",
            description = "Print only records with this key. Repeatable. Not with --group.")
    List<String> keys = new ArrayList<>();

    @Option(
            names = "--from-time",
            paramLabel = "TIME",
            description =
                    "Start at, and print only records from, this time, such as 2027-01-31T08:00:00Z. Not with --group.")
    @Nullable
    OffsetDateTime startTime;

    @Option(
            names = "--until-time",
            paramLabel = "TIME",
            description = "Print only records before this time. Implies --until-end. Not with --group.")
    @Nullable
    OffsetDateTime endTime;

    boolean isEmpty() {
        return keys.isEmpty() && startTime == null && endTime == null;
    }

    /** Producers set timestamps in any order, so each record is tested. */
    Predicate<ConsumerRecord<byte[], byte[]>> createPredicate() {
        Set<ByteBuffer> keyBytes =
                keys.stream().map(StandardCharsets.UTF_8::encode).collect(Collectors.toSet());
        long startMs =
                startTime == null ? Long.MIN_VALUE : startTime.toInstant().toEpochMilli();
        long lastMs = endTime == null ? Long.MAX_VALUE : endTime.toInstant().toEpochMilli() - 1;
        return record -> record.timestamp() >= startMs
                && record.timestamp() <= lastMs
                && (keyBytes.isEmpty() || (record.key() != null && keyBytes.contains(ByteBuffer.wrap(record.key()))));
    }

    /** Moves each partition to its first record from {@code --from-time} on, or to its end. */
    void seekToStartTime(KafkaConsumer<?, ?> consumer, List<TopicPartition> partitions) {
        if (startTime != null) {
            long startMs = Math.max(0, startTime.toInstant().toEpochMilli());
            // The ends come first, so that a record which arrives during the search is not skipped.
            consumer.endOffsets(partitions).forEach(consumer::seek);
            consumer.offsetsForTimes(
                            partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> startMs)))
                    .forEach((partition, found) -> {
                        if (found != null) {
                            consumer.seek(partition, found.offset());
                        }
                    });
        }
    }
}
