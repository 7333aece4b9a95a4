package io.epochlog.storage.common;

import java.time.Duration;

/**
 * The pace of the background scrub.
 *
 * @param intervalMs time from the start of one pass to the start of the next
 */
public record ScrubSettings(long intervalMs) {
    public static final ScrubSettings DEFAULTS =
            new ScrubSettings(Duration.ofDays(14).toMillis());

    public ScrubSettings {
        StorageSettings.checkRange("intervalMs", intervalMs, 1, Long.MAX_VALUE / 2);
    }
}
