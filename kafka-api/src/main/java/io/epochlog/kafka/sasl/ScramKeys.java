package io.epochlog.kafka.sasl;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.security.ScramVerifier;
import java.math.BigInteger;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/** Creates {@link ScramVerifier}s with the SCRAM functions of kafka-clients. */
public final class ScramKeys {
    private static final int DECOY_SALT_BITS = 130;
    private static final int VERSION_3_DECOY_SALT_BITS = 128;

    private ScramKeys() {}

    static ScramFormatter createFormatter(ScramMechanism mechanism) {
        try {
            return new ScramFormatter(mechanism);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks the algorithms of mechanism=" + mechanism, e);
        }
    }

    static Map<String, ScramVerifier> createVerifiers(String password) {
        Map<String, ScramVerifier> verifiers = new TreeMap<>();
        for (ScramMechanism mechanism : ScramMechanism.values()) {
            verifiers.put(
                    mechanism.mechanismName(),
                    convertCredential(
                            createFormatter(mechanism).generateCredential(password, mechanism.minIterations())));
        }
        return verifiers;
    }

    public static ScramVerifier createVerifier(
            ScramMechanism mechanism, byte[] salt, byte[] saltedPassword, int iterationCount) {
        return convertCredential(createFormatter(mechanism).generateCredential(salt, saltedPassword, iterationCount));
    }

    /**
     * Returns a verifier that no password matches, so that an unknown user fails at the same step as a wrong password.
     * Its salt has the form that Kafka's tools generate, and is the same on all brokers. Like a real salt, it differs between mechanisms.
     */
    static ScramVerifier createDecoy(ScramMechanism mechanism, MetadataImage image, String userName) {
        UUID secret = image.getSecurity().findDecoySecret();
        byte[] digest = createFormatter(mechanism)
                .hash(ScramFormatter.toBytes((secret == null ? findVersion3Key(image) : secret) + userName));
        int saltBits = secret == null ? VERSION_3_DECOY_SALT_BITS : DECOY_SALT_BITS;
        String salt = new BigInteger(1, digest)
                .shiftRight(digest.length * Byte.SIZE - saltBits)
                .toString(Character.MAX_RADIX);
        return new ScramVerifier(
                mechanism.minIterations(),
                encodeBytes(ScramFormatter.toBytes(salt)),
                encodeBytes(new byte[digest.length]),
                "");
    }

    static byte[] decodeBytes(String text) {
        return Base64.getDecoder().decode(text);
    }

    /** Until an upgrade is finalized, the salts must equal those of the brokers of the previous release. */
    private static @Nullable UUID findVersion3Key(MetadataImage image) {
        Topic offsetsTopic = image.findTopic(Topic.OFFSETS_TOPIC_NAME);
        return offsetsTopic == null ? image.getClusterId() : offsetsTopic.id();
    }

    private static ScramVerifier convertCredential(ScramCredential credential) {
        return new ScramVerifier(
                credential.iterations(),
                encodeBytes(credential.salt()),
                encodeBytes(credential.storedKey()),
                encodeBytes(credential.serverKey()));
    }

    private static String encodeBytes(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
