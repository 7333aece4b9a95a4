package io.epochlog.storage.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.OffsetGap;
import io.epochlog.storage.record.TransactionBatches.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionTableTest {
    /** Otherwise this replica, as the next leader, would abort the new transaction together with the old one. */
    @Test
    void batchAfterOffsetGapBeginsNewTransaction() {
        TransactionTable table = new TransactionTable(TransactionImage.createEmpty(0));
        long gapEndOffset = OffsetGap.OFFSET_INCREMENT;
        table.applyEvent(new TransactionEvent(Kind.RECORDS, 1, 0, 20));

        table.applyEvent(new TransactionEvent(Kind.RECORDS, 1, 2, gapEndOffset));
        table.applyEvent(new TransactionEvent(Kind.RECORDS, 1, 2, gapEndOffset + 1));

        assertThat(table.listOpenRanges()).containsExactly(TransactionRange.createOpen(1, 2, gapEndOffset));
        assertThat(table.getStableOffset(gapEndOffset + 2)).isEqualTo(gapEndOffset);
    }

    @Test
    void snapshotOfIncompleteTableTracksNoBatch() {
        TransactionTable table = new TransactionTable(TransactionImage.createEmpty(0));
        table.applyEvent(new TransactionEvent(Kind.RECORDS, 1, 0, 20));
        table.invalidateFrom(20);

        assertThat(OpenTransactions.selectAt(table.copyImage(), 30)).isEqualTo(new OpenTransactions(List.of(), 30));
    }

    @Test
    void snapshotOfTooManyTransactionsTracksNoBatch() {
        TransactionTable table = new TransactionTable(TransactionImage.createEmpty(0));
        int endOffset = OpenTransactions.MAX_RANGE_COUNT + 1;
        for (int offset = 0; offset < endOffset; offset++) {
            table.applyEvent(new TransactionEvent(Kind.RECORDS, offset, 0, offset));
        }

        assertThat(OpenTransactions.selectAt(table.copyImage(), endOffset))
                .isEqualTo(new OpenTransactions(List.of(), endOffset));
    }

    @Test
    void impossibleOpenTransactionsAreMalformed() {
        TransactionRange range = TransactionRange.createOpen(1, 0, 20);
        assertThat(new OpenTransactions(List.of(range), 30).isWellFormed(30)).isTrue();

        assertThat(List.of(
                        new OpenTransactions(List.of(), 31),
                        new OpenTransactions(List.of(), -1),
                        new OpenTransactions(List.of(TransactionRange.createOpen(1, 0, 30)), 0),
                        new OpenTransactions(List.of(range.withMarker(40, false)), 0),
                        new OpenTransactions(List.of(range, TransactionRange.createOpen(1, 0, 21)), 0),
                        new OpenTransactions(List.of(range, TransactionRange.createOpen(2, 0, 20)), 0)))
                .noneMatch(open -> open.isWellFormed(30));
    }
}
