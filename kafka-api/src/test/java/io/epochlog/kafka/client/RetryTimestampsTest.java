package io.epochlog.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.producer.TimestampEvidence;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An application chooses the client ID, so even the default one of kafka-python is no proof. */
final class RetryTimestampsTest {
    @ParameterizedTest
    @CsvSource({"kafka-python-producer-12, PRESUMED", "kafka-python-bridge, NONE", "kafka-python-producer-1-js, NONE"})
    void recognizesOnlyTheDefaultClientId(String clientId, TimestampEvidence expected) {
        RetryTimestamps timestamps = new RetryTimestamps();
        timestamps.setClientId(clientId);
        assertThat(timestamps.getEvidence()).isEqualTo(expected);
    }
}
