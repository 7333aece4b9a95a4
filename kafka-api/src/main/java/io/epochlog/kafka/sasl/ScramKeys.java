package io.epochlog.kafka.sasl;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.ScramVerifier;
import io.epochlog.metadata.Topic;
import java.math.BigInteger;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** Creates {@link ScramVerifier}s with the SCRAM functions of kafka-clients. */
public final class ScramKeys {
    private static final int DECOY_SALT_BYTES = 16;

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
     * Its salt has the form that Kafka's tools generate, and is the same on all brokers. Every user knows the cluster ID, but the
     * ID of the offsets topic needs a permission.
     */
    static ScramVerifier createDecoy(ScramMechanism mechanism, MetadataImage image, String userName) {
        Topic offsetsTopic = image.findTopic(Topic.OFFSETS_TOPIC_NAME);
        UUID key = offsetsTopic == null ? image.getClusterId() : offsetsTopic.id();
        byte[] digest = createFormatter(mechanism).hash(ScramFormatter.toBytes(key + userName));
        String salt = new BigInteger(1, digest, 0, DECOY_SALT_BYTES).toString(Character.MAX_RADIX);
        return new ScramVerifier(
                mechanism.minIterations(),
                encodeBytes(ScramFormatter.toBytes(salt)),
                encodeBytes(new byte[digest.length]),
                "");
    }

    static byte[] decodeBytes(String text) {
        return Base64.getDecoder().decode(text);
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
