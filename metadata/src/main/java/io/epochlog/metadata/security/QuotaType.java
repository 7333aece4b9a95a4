package io.epochlog.metadata.security;

import java.util.Locale;

/** What a quota limits on each broker. */
public enum QuotaType {
    PRODUCER_BYTE_RATE,
    CONSUMER_BYTE_RATE,
    REQUEST_PERCENTAGE;

    /** Requests are not timed one by one. Each counts as 25 microseconds, about the cost of a small Produce request. */
    private static final int REQUESTS_PER_PERCENT = 400;

    /** Returns the key in Kafka's API. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Converts a quota's value to bytes or requests per second. */
    public double convertToRate(double value) {
        return this == REQUEST_PERCENTAGE ? value * REQUESTS_PER_PERCENT : value;
    }
}
