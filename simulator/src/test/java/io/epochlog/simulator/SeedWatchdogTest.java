package io.epochlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SeedWatchdogTest {
    @Test
    void failsSeedThatNeverReturns() {
        CompletableFuture<SeedResult> blockedResult = new CompletableFuture<>();

        SeedResult result = SeedWatchdog.runWithTimeout(7, Duration.ofMillis(50), _ -> blockedResult.join());
        blockedResult.complete(result);

        assertThat(result.seed()).isEqualTo(7);
        assertThat(result.failure()).startsWith("no result within timeoutMs=50");
    }

    @Test
    void failsSeedThatThrowsError() {
        SeedResult result = SeedWatchdog.runWithTimeout(7, Duration.ofMinutes(1), _ -> {
            throw new StackOverflowError();
        });

        assertThat(result.failure()).contains("StackOverflowError", "failsSeedThatThrowsError");
    }
}
