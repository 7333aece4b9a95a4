package io.epochlog.kafka.client;

import io.epochlog.storage.producer.TimestampEvidence;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The evidence of one connection that its client reuses sequences, and keeps the timestamps of every retry. docs/producers.md
 * has the rules. Confined to the state thread.
 */
public final class RetryTimestamps {
    private static final Set<String> SOFTWARE_NAMES = Set.of("kafka-python", "platformatic-kafka");

    /** kafka-python states its software name only on its first connection. This is its default client ID. */
    private static final Pattern CLIENT_ID = Pattern.compile("kafka-python-producer-\\d+");

    private boolean knownSoftware;
    private boolean knownClientId;

    void setSoftwareName(String name) {
        knownSoftware |= SOFTWARE_NAMES.contains(name);
    }

    void setClientId(@Nullable String clientId) {
        knownClientId = clientId != null && CLIENT_ID.matcher(clientId).matches();
    }

    public TimestampEvidence getEvidence() {
        if (knownSoftware) {
            return TimestampEvidence.DECLARED;
        }
        return knownClientId ? TimestampEvidence.PRESUMED : TimestampEvidence.NONE;
    }
}
