package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.systemtests.fixture.LogRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that the checks of {@link ClientFailoverTest} can fail. */
class ClientOutputTest {
    private static final List<String> INPUT_LINES = List.of("k:a", "k:b");
    private static final List<LogRecord> LOG = ClientOutput.parseRecords("0 0 k a\n0 1 k b");

    @Test
    void acceptsRedelivery() {
        ClientOutput.checkHistory(INPUT_LINES, LOG, ClientOutput.parseRecords("0 0 k a\n0 0 k a\n0 1 k b"), LOG);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "0 0 k a",
                "0 0 k a\n0 1 k b\n0 2 k b",
                "0 0 k b\n0 1 k a",
                "0 0 k a\n0 1 k c",
                "0 0 k a\n1 0 k b",
                "0 0 k a\n0 2 k b"
            })
    void rejectsLostDuplicatedReorderedOrChangedRecord(String output) {
        List<LogRecord> records = ClientOutput.parseRecords(output);

        assertRejected(records, LOG, LOG);
        assertRejected(LOG, records, LOG);
        assertRejected(LOG, LOG, records);
        assertRejected(records, records, records);
    }

    @Test
    void acceptsOnlyAcknowledgementsOutOfOffsetOrder() {
        ClientOutput.checkHistory(INPUT_LINES, LOG.reversed(), LOG, LOG);
        assertRejected(LOG, LOG.reversed(), LOG);
        assertRejected(LOG, LOG, LOG.reversed());
    }

    @Test
    void rejectsAcknowledgementWithoutOffset() {
        assertRejected(ClientOutput.parseRecords("0 0 k a\n0 -1 k b"), LOG, LOG);
    }

    private static void assertRejected(
            List<LogRecord> acknowledgements, List<LogRecord> deliveries, List<LogRecord> log) {
        assertThatThrownBy(() -> ClientOutput.checkHistory(INPUT_LINES, acknowledgements, deliveries, log))
                .isInstanceOf(AssertionError.class);
    }
}
