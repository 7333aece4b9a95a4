package io.epochlog.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LineageEntry;
import org.junit.jupiter.api.Test;

final class EpochLineageTest {
    /** Release 0.3.3 has pruned the epochs up to 9, and retained epoch 2 for an absent replica. */
    @Test
    void listsAncestorsThatAnEarlierReleaseRetained() {
        LineageEntry prunedRange = new LineageEntry(-1, 9, -1);
        LineageEntry retained = new LineageEntry(2, 5, 1);
        EpochLineage lineage = EpochLineage.EMPTY.addEntry(prunedRange).addEntry(retained);

        assertThat(lineage.addEntry(new LineageEntry(10, 20, 9)).listRetainedAncestors())
                .containsExactly(retained);
        assertThat(lineage.addEntry(new LineageEntry(10, 20, 8)).listRetainedAncestors())
                .isEmpty();
    }
}
