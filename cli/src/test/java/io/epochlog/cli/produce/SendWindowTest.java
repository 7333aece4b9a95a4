package io.epochlog.cli.produce;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class SendWindowTest {
    @Test
    void growsAlthoughRecordsLinger() throws InterruptedException {
        Duration linger = Duration.ofSeconds(2);
        SendWindow window = new SendWindow(Duration.ofSeconds(15), linger);
        window.reserveBytes(4_000);
        window.reserveBytes(4_000);
        window.releaseBytes(4_000, linger.plusMillis(10).toNanos());
        window.reserveBytes(1_000);

        // The initial window would block here.
        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> window.reserveBytes(1_000));
    }
}
