package io.epochlog.replication.retention;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ObservedAgesTest {
    private static final long RETENTION_MS = 10_000;
    private static final long JUMP_MS = 86_400_000;

    @Test
    void recordsObservedDuringAClockJumpExpireAfterItsCorrection() {
        ObservedAges ages = new ObservedAges();
        assertThat(ages.updateDueOffset(10, 0, 0, JUMP_MS, RETENTION_MS)).isZero();
        assertThat(ages.updateDueOffset(10, 0, 4_000, 4_000, RETENTION_MS)).isZero();

        assertThat(ages.updateDueOffset(10, 0, 10_000, 10_000, RETENTION_MS)).isZero();
        assertThat(ages.updateDueOffset(10, 0, 14_001, 14_001, RETENTION_MS)).isEqualTo(10);
    }

    @Test
    void observationFromBeforeAClockJumpDoesNotHideItsCorrection() {
        ObservedAges ages = new ObservedAges();
        assertThat(ages.updateDueOffset(10, 0, 0, 0, RETENTION_MS)).isZero();
        assertThat(ages.updateDueOffset(20, 0, 1_000, JUMP_MS, RETENTION_MS)).isZero();
        assertThat(ages.updateDueOffset(20, 0, 4_000, 4_000, RETENTION_MS)).isZero();

        assertThat(ages.updateDueOffset(20, 0, 10_001, 10_001, RETENTION_MS)).isEqualTo(10);
        assertThat(ages.updateDueOffset(20, 0, 14_001, 14_001, RETENTION_MS)).isEqualTo(20);
    }
}
