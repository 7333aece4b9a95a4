package io.epochlog.cli.consume;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsumerPositionsTest {
    @ParameterizedTest(name = "startPolicy={0} partitionIndex={1} topicRecreated={2}")
    @CsvSource({"latest, 0, false, 9", "earliest, 0, false, 2", "latest, 1, false, 2", "latest, 0, true, 2"})
    void startsAtTheEndOnlyInAPartitionThatExistedAtTheStart(
            String startPolicy, int partitionIndex, boolean topicRecreated, long expectedOffset) {
        TopicPartition partition = new TopicPartition("events", partitionIndex);
        try (MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none")) {
            consumer.assign(List.of(partition));
            consumer.updateBeginningOffsets(Map.of(partition, 2L));
            consumer.updateEndOffsets(Map.of(partition, 9L));

            new ConsumerPositions(
                            consumer,
                            startPolicy,
                            List.of(new TopicPartition("events", 0)),
                            () -> topicRecreated,
                            new PrintWriter(Writer.nullWriter()))
                    .handleInvalidOffset(new NoOffsetForPartitionException(partition));

            assertThat(consumer.position(partition)).isEqualTo(expectedOffset);
        }
    }
}
