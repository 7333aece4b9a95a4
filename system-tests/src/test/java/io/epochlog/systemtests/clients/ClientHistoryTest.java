package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.systemtests.fixture.LogRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that the checks of {@link ClientFailoverTest} can fail. */
class ClientHistoryTest {
    private static final List<String> INPUT_LINES = List.of("k:a", "k:b");
    private static final List<LogRecord> LOG = ClientHistory.parseRecords("0 0 k a\n0 1 k b");

    @Test
    void acceptsRedelivery() {
        ClientHistory.checkLog(INPUT_LINES, LOG);
        ClientHistory.checkDeliveries(ClientHistory.parseRecords("0 0 k a\n0 0 k a\n0 1 k b"), LOG);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0 0 k a", "0 0 k a\n0 1 k b\n0 2 k b", "0 1 k b\n0 0 k a", "0 0 k a\n0 1 k c"})
    void rejectsLostDuplicatedReorderedOrChangedRecord(String output) {
        List<LogRecord> records = ClientHistory.parseRecords(output);

        assertThatThrownBy(() -> ClientHistory.checkLog(INPUT_LINES, records)).isInstanceOf(AssertionError.class);
        assertThatThrownBy(() -> ClientHistory.checkDeliveries(records, LOG)).isInstanceOf(AssertionError.class);
    }
}
