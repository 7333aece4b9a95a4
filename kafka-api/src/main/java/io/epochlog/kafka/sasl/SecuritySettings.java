package io.epochlog.kafka.sasl;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.security.ScramVerifier;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Who may connect. While {@code authenticationRequired}, whatever no ACL allows is denied.
 *
 * @param saslMechanisms the enabled ones of {@link #SASL_MECHANISMS}; empty if only certificates authenticate
 * @param superUsers principals to which no ACL applies
 * @param bootstrapUsers verifiers by user and mechanism, which count only while the metadata has no user of that name
 */
public record SecuritySettings(
        boolean authenticationRequired,
        List<String> saslMechanisms,
        Set<String> superUsers,
        Map<String, Map<String, ScramVerifier>> bootstrapUsers) {
    public static final String PLAIN = "PLAIN";
    public static final List<String> SASL_MECHANISMS = List.of("SCRAM-SHA-256", "SCRAM-SHA-512", PLAIN);
    public static final SecuritySettings DISABLED = new SecuritySettings(false, List.of(), Set.of(), Map.of());

    /** Returns a verifier of {@code password} for each SCRAM mechanism, with random salts. */
    public static Map<String, ScramVerifier> createVerifiers(String password) {
        return ScramKeys.createVerifiers(password);
    }

    /** Returns the verifiers in effect by mechanism; the map is empty for an unknown user. */
    public Map<String, ScramVerifier> findVerifiers(MetadataImage image, String userName) {
        Map<String, ScramVerifier> verifiers = image.getSecurity().getVerifiers(userName);
        return verifiers.isEmpty() ? bootstrapUsers.getOrDefault(userName, Map.of()) : verifiers;
    }
}
