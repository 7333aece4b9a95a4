package io.epochlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExpiryDelayTest {
    private final ExpiryDelay delay = new ExpiryDelay(0);

    @Test
    void delaysFirstExpiryOfLeadership() {
        assertThat(delay.updateDelayed(false, ExpiryDelay.INITIAL_DELAY_MS - 1)).isTrue();
        assertThat(delay.updateDelayed(false, ExpiryDelay.INITIAL_DELAY_MS)).isFalse();
    }

    @Test
    void waitsForEachRepairUntilItsTimeout() {
        assertThat(delay.updateDelayed(true, 10_000)).isTrue();
        assertThat(delay.updateDelayed(false, 10_001)).isFalse();
        assertThat(delay.updateDelayed(true, 20_000)).isTrue();
        assertThat(delay.updateDelayed(true, 20_000 + ExpiryDelay.REPAIR_TIMEOUT_MS))
                .isFalse();
    }
}
