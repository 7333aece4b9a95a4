package io.epochlog.storage.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.OffsetGap;
import io.epochlog.storage.record.TransactionBatches.Kind;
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
}
