package io.epochlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

final class ReadRetrierTest {
    private static final String MEDIA_ERROR = "Input/output error";

    private final ReadRetrier retrier = new ReadRetrier();
    private int attemptCount;

    @Test
    void burstsOfMediaErrorsDoNotFailTheRead() throws IOException {
        assertThat(countAttempts(5, MEDIA_ERROR)).isEqualTo(6);
        assertThat(countAttempts(5, MEDIA_ERROR)).isEqualTo(6);
    }

    @Test
    void readsAfterAPermanentMediaErrorFailAtOnce() {
        assertThatIOException().isThrownBy(() -> countAttempts(Integer.MAX_VALUE, MEDIA_ERROR));
        assertThatIOException().isThrownBy(() -> countAttempts(1, MEDIA_ERROR));
    }

    @Test
    void otherErrorsAreNotRetried() {
        assertThatIOException().isThrownBy(() -> countAttempts(1, "Too many open files"));
    }

    @Test
    void onlyAReadInProgressCountsAsStalled() throws IOException {
        long delayNanos = 3_000_000_000L;
        assertThat(retrier.<Long>runWithRetries(() -> retrier.getStallMs(System.nanoTime() + delayNanos)))
                .isGreaterThanOrEqualTo(3_000);
        assertThat(retrier.getStallMs(System.nanoTime() + delayNanos)).isZero();
    }

    private int countAttempts(int failureCount, String message) throws IOException {
        attemptCount = 0;
        return retrier.runWithRetries(() -> {
            if (++attemptCount <= failureCount) {
                throw new IOException(message);
            }
            return attemptCount;
        });
    }
}
