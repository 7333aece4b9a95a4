package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A KIP-848 consumer seeks, in its rebalance listener, to a position with a leader epoch. */
@Tag("long")
class ForeignEpochSeekTest {
    private static final String TOPIC = "events";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void consumerContinuesOrIsToldTheDivergence() throws Exception {
        fixture.getClients().createTopic(TOPIC, 1);
        fixture.getClients().produceRecords(TOPIC, 3);
        if (!receivesRecordsOrDivergence(0, StockClients.TIMEOUT)) {
            throw new IllegalStateException("the consumer with leaderEpoch=0 received nothing");
        }

        assertThat(receivesRecordsOrDivergence(99, Duration.ofSeconds(5))).isTrue();
    }

    private boolean receivesRecordsOrDivergence(int leaderEpoch, Duration timeout) {
        try (KafkaConsumer<String, String> consumer = fixture.getClients()
                .createConsumer(Map.of(
                        "group.id",
                        "epoch-" + leaderEpoch,
                        "group.protocol",
                        "consumer",
                        "auto.offset.reset",
                        "none",
                        "enable.auto.commit",
                        "false"))) {
            consumer.subscribe(List.of(TOPIC), new ConsumerRebalanceListener() {
                @Override
                public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                    partitions.forEach(partition ->
                            consumer.seek(partition, new OffsetAndMetadata(1, Optional.of(leaderEpoch), "")));
                }

                @Override
                public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}
            });
            return !consumer.poll(timeout).isEmpty();
        } catch (LogTruncationException _) {
            return true;
        }
    }
}
