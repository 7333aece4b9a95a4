package io.epochlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class OffsetGapsTest {
    private static final int OFFSET_LIMIT = 60;

    @Test
    void agreesWithTheSetOfUnusedOffsets() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            List<OffsetGap> gapList = new ArrayList<>();
            BitSet unusedOffsets = new BitSet();
            int startOffset = 0;
            for (int endOffset = 10; endOffset < OFFSET_LIMIT; endOffset += random.nextInt(1, 30)) {
                startOffset = random.nextInt(startOffset, endOffset);
                gapList.add(new OffsetGap(gapList.size(), startOffset, endOffset, 0));
                unusedOffsets.set(startOffset, endOffset);
            }
            gapList.add(new OffsetGap(gapList.size(), OFFSET_LIMIT, OFFSET_LIMIT, 0));
            OffsetGaps gaps = new OffsetGaps(gapList);

            for (int offset = 1; offset <= OFFSET_LIMIT + 1; offset++) {
                assertThat(gaps.skipForward(offset)).isEqualTo(unusedOffsets.nextClearBit(offset));
                assertThat(gaps.skipBackward(offset)).isEqualTo(unusedOffsets.previousClearBit(offset - 1) + 1L);
                assertThat(gaps.findRecordOffset(gaps.countRecordsBelow(offset)))
                        .isEqualTo(unusedOffsets.nextClearBit(offset));
                assertThat(gaps.isDiverged(offset))
                        .isEqualTo(unusedOffsets.get(offset - 1) && unusedOffsets.get(offset));
                assertThat(gaps.countRecords(1, offset))
                        .isEqualTo(offset - 1L - unusedOffsets.get(1, offset).cardinality());
            }
        }
    }
}
