package io.epochlog.kafka.sasl;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.security.ScramVerifier;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.util.Map;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of one SASL authentication, with SCRAM or PLAIN. Both check the stored SCRAM verifiers. Confined to
 * a SASL thread. Messages of parser exceptions quote the client's token, so none is passed on.
 */
public final class SaslDialog {
    /** Also bounds the recursion of the regular expressions that parse SCRAM messages. */
    public static final int MAX_TOKEN_BYTES = 1024;

    private static final int PLAIN_FIELD_COUNT = 3;

    /** The outcome of one token. */
    public sealed interface Step {}

    public record Challenge(ByteBuffer token) implements Step {}

    /** Counts only if {@code verifier}, which the client has matched, is still in effect. */
    public record Success(ByteBuffer token, String userName, ScramVerifier verifier) implements Step {}

    /** {@code reason} is for the broker's log only. */
    public record Failure(String reason) implements Step {}

    private record ScramState(
            String userName, ScramVerifier verifier, ClientFirstMessage clientFirst, ServerFirstMessage serverFirst) {}

    private final String mechanismName;
    private final SecuritySettings settings;
    private MetadataImage image = MetadataImage.EMPTY;
    private @Nullable ScramState scramState;

    public SaslDialog(String mechanismName, SecuritySettings settings) {
        this.mechanismName = mechanismName;
        this.settings = settings;
    }

    /** Safe to call on any thread. */
    public String getMechanismName() {
        return mechanismName;
    }

    public Step evaluateToken(byte[] token, MetadataImage currentImage) {
        image = currentImage;
        if (token.length > MAX_TOKEN_BYTES) {
            return new Failure("tokenBytes=" + token.length + " exceeds " + MAX_TOKEN_BYTES);
        }
        try {
            if (mechanismName.equals(SecuritySettings.PLAIN)) {
                return verifyPassword(token);
            }
            ScramMechanism mechanism = ScramMechanism.forMechanismName(mechanismName);
            return scramState == null ? createChallenge(mechanism, token) : verifyProof(mechanism, scramState, token);
        } catch (SaslException | InvalidKeyException | IllegalArgumentException _) {
            return new Failure("malformed token");
        }
    }

    private Step verifyPassword(byte[] token) throws InvalidKeyException {
        String[] fields = new String(token, StandardCharsets.UTF_8).split("\0", -1);
        if (fields.length != PLAIN_FIELD_COUNT || !isOwnIdentity(fields[0], fields[1])) {
            return new Failure("malformed token, or an authorization ID other than the user");
        }
        String userName = fields[1];
        ScramMechanism mechanism =
                settings.findVerifiers(image, userName).containsKey(ScramMechanism.SCRAM_SHA_256.mechanismName())
                        ? ScramMechanism.SCRAM_SHA_256
                        : ScramMechanism.SCRAM_SHA_512;
        ScramVerifier verifier = findVerifier(mechanism, userName);
        ScramFormatter formatter = ScramKeys.createFormatter(mechanism);
        byte[] saltedPassword =
                formatter.saltedPassword(fields[2], ScramKeys.decodeBytes(verifier.salt()), verifier.iterationCount());
        return matchesStoredKey(verifier, formatter.storedKey(formatter.clientKey(saltedPassword)))
                ? new Success(ByteBuffer.allocate(0), userName, verifier)
                : describeMismatch(mechanism, userName);
    }

    private Step createChallenge(ScramMechanism mechanism, byte[] token) throws SaslException {
        ClientFirstMessage clientFirst = new ClientFirstMessage(token);
        String userName = ScramFormatter.username(clientFirst.saslName());
        if (!isOwnIdentity(clientFirst.authorizationId(), userName)) {
            return new Failure("an authorization ID other than the user");
        }
        ScramVerifier verifier = findVerifier(mechanism, userName);
        ServerFirstMessage serverFirst = new ServerFirstMessage(
                clientFirst.nonce(),
                ScramKeys.createFormatter(mechanism).secureRandomString(),
                ScramKeys.decodeBytes(verifier.salt()),
                verifier.iterationCount());
        scramState = new ScramState(userName, verifier, clientFirst, serverFirst);
        return new Challenge(ByteBuffer.wrap(serverFirst.toBytes()));
    }

    private Step verifyProof(ScramMechanism mechanism, ScramState state, byte[] token)
            throws SaslException, InvalidKeyException {
        ClientFinalMessage clientFinal = new ClientFinalMessage(token);
        // librdkafka 2.0.2 repeats its own nonce in front. The proof covers the server's message, so this permits no
        // replay.
        if (!clientFinal.nonce().endsWith(state.serverFirst().nonce())) {
            return new Failure("the nonce does not match");
        }
        ScramFormatter formatter = ScramKeys.createFormatter(mechanism);
        byte[] clientSignature = formatter.clientSignature(
                ScramKeys.decodeBytes(state.verifier().storedKey()),
                state.clientFirst(),
                state.serverFirst(),
                clientFinal);
        if (!matchesStoredKey(state.verifier(), formatter.storedKey(clientSignature, clientFinal.proof()))) {
            return describeMismatch(mechanism, state.userName());
        }
        byte[] serverSignature = formatter.serverSignature(
                ScramKeys.decodeBytes(state.verifier().serverKey()),
                state.clientFirst(),
                state.serverFirst(),
                clientFinal);
        return new Success(
                ByteBuffer.wrap(new ServerFinalMessage(null, serverSignature).toBytes()),
                state.userName(),
                state.verifier());
    }

    private ScramVerifier findVerifier(ScramMechanism mechanism, String userName) {
        return settings.findVerifiers(image, userName)
                .getOrDefault(mechanism.mechanismName(), ScramKeys.createDecoy(mechanism, image, userName));
    }

    /** An unknown name is not logged, since it can be a password in the wrong field. */
    private Failure describeMismatch(ScramMechanism mechanism, String userName) {
        Map<String, ScramVerifier> verifiers = settings.findVerifiers(image, userName);
        if (verifiers.isEmpty()) {
            return new Failure("unknown user");
        }
        return new Failure("user=" + userName
                + (verifiers.containsKey(mechanism.mechanismName())
                        ? " sent a wrong password"
                        : " has no credential for this mechanism"));
    }

    private static boolean matchesStoredKey(ScramVerifier verifier, byte[] storedKey) {
        return MessageDigest.isEqual(storedKey, ScramKeys.decodeBytes(verifier.storedKey()));
    }

    private static boolean isOwnIdentity(String authorizationId, String userName) {
        return authorizationId.isEmpty() || authorizationId.equals(userName);
    }
}
