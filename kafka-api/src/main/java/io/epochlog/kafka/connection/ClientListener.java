package io.epochlog.kafka.connection;

import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.metadata.BrokerProfile;
import java.util.List;

/**
 * One of a broker's ports for clients. If another one authenticates, the clients of an {@code anonymous} one are subject to
 * ACLs as {@code User:ANONYMOUS}.
 */
public record ClientListener(String name, boolean anonymous, List<String> saslMechanisms) {
    /** Returns the listener of a broker that has no other. */
    public static ClientListener createDefault(SecuritySettings security) {
        return new ClientListener(
                BrokerProfile.DEFAULT_LISTENER, !security.authenticationRequired(), security.saslMechanisms());
    }
}
