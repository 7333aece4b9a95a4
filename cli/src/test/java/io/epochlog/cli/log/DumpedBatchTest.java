package io.epochlog.cli.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DumpedBatchTest {
    @ParameterizedTest
    @CsvSource({"true, commit", "false, abort"})
    void printsMarkerAsItsOutcomeWithoutRecords(boolean committed, String expectedOutcome) {
        ByteBuffer marker = TransactionBatches.createMarker(7, 0, committed, 0);

        assertThat(DumpedBatch.createFrom(null, marker, true).formatText()).endsWith(" transaction=" + expectedOutcome);
    }
}
