package io.epochlog.cli.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.OffsetGap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class QuarantineListCommandTest {
    @ParameterizedTest
    @CsvSource({"9,BEFORE_GAP", "10,AT_GAP", "11,DIVERGED", "1005,AFTER_GAP", "1010,AT_GAP", "2000,AFTER_GAP"})
    void onlyAnOffsetBelowEveryGapShowsThatNoRemovedRecordWasCommitted(
            long offset, QuarantineListCommand.GroupPosition expected) {
        List<OffsetGap> gaps = List.of(new OffsetGap(5, 10, 1_000, 0), new OffsetGap(7, 1_010, 2_000, 0));
        var entry = new QuarantineListCommand.PartitionEntry(
                "events", 0, gaps, List.of(), List.of(), List.of(), new ArrayList<>());
        entry.addGroup("billing", offset);
        assertThat(entry.groups().getFirst().position()).isEqualTo(expected);
    }

    @Test
    void offsetShowsNothingWithoutAGap() {
        var entry = new QuarantineListCommand.PartitionEntry(
                "events", 0, List.of(), List.of(), List.of(), List.of(), new ArrayList<>());
        entry.addGroup("billing", 10);
        assertThat(entry.groups().getFirst().position()).isEqualTo(QuarantineListCommand.GroupPosition.UNKNOWN);
    }
}
