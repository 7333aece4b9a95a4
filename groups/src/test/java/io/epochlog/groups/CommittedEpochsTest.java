package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommittedEpochsTest {
    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client =
            new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 1));

    /** The partition has epoch 0. */
    @ParameterizedTest
    @CsvSource({"0, 5, 0", "0, 6, -1", "7, 5, -1"})
    void commitWithoutEpochKeepsOnlyThePartitionsEpochOfTheSameOffset(int storedEpoch, long offset, int expectedEpoch) {
        assertThat(client.commitOffsetWithEpoch(5, storedEpoch)).isEqualTo(Errors.NONE);
        assertThat(client.commitOffsetWithEpoch(offset, -1)).isEqualTo(Errors.NONE);

        assertThat(fetchEpoch()).isEqualTo(expectedEpoch);
    }

    @Test
    void resetToTheSameOffsetRemovesTheEpoch() {
        assertThat(client.commitOffsetWithEpoch(5, 0)).isEqualTo(Errors.NONE);
        fixture.clientRepeatsOffsetsWithoutEpoch = false;

        assertThat(client.commitOffsetWithEpoch(5, -1)).isEqualTo(Errors.NONE);

        assertThat(fetchEpoch()).isEqualTo(-1);
    }

    private int fetchEpoch() {
        return client.fetchGroup(9, 0)
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .committedLeaderEpoch();
    }
}
