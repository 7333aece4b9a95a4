package io.epochlog.kafka.security;

import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.kafka.sasl.SaslDialog;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.kafka.sasl.UserAccounts;
import io.epochlog.kafka.session.Authentication;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * SaslHandshake and SaslAuthenticate. Confined to the state thread. Tokens are evaluated on separate threads for SCRAM
 * and PLAIN, because PLAIN hashes for milliseconds, and unauthenticated clients must not delay other work.
 */
public final class SaslHandler {
    /** Limits the rate at which one connection after another can try passwords. */
    private static final long FAILURE_DELAY_MS = 100;

    private static final int MAX_QUEUED_TOKENS = 2_000;

    private final BrokerContext context;
    private final SecuritySettings settings;
    private final UserAccounts accounts = new UserAccounts();
    private final Map<Boolean, Worker> workersByPlain = new TreeMap<>();

    /** Another broker, which lacks the bootstrap keys, can still delete the stored credentials of these bootstrap users. */
    private final Set<String> replacedUserNames = new HashSet<>();

    private static final class Worker {
        final EventLoop loop;
        int queuedTokenCount;

        Worker(EventLoop loop) {
            this.loop = loop;
        }
    }

    public SaslHandler(BrokerContext context) {
        this.context = context;
        settings = context.settings().security();
        context.controller().addMetadataListener(accounts::handleMetadata);
        context.controller()
                .addMetadataListener(update -> settings.bootstrapUsers().keySet().stream()
                        .filter(name -> !update.previousImage()
                                .getSecurity()
                                .getVerifiers(name)
                                .isEmpty())
                        .forEach(replacedUserNames::add));
    }

    public void handleHandshake(Exchange exchange, SaslHandshakeRequestData request) {
        Authentication authentication = exchange.getSession().getAuthentication();
        List<String> mechanisms = exchange.getSession().getListener().saslMechanisms();
        SaslHandshakeResponseData response = new SaslHandshakeResponseData().setMechanisms(mechanisms);
        if (authentication.findDialog() != null || authentication.findSaslUserName() != null) {
            rejectClient(exchange, "a second SaslHandshake", response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code()));
        } else if (!mechanisms.contains(request.mechanism())) {
            rejectClient(
                    exchange,
                    "mechanism=" + request.mechanism() + " is not in client.sasl.mechanisms=" + mechanisms,
                    response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code()));
        } else {
            authentication.beginDialog(new SaslDialog(request.mechanism(), settings), exchange.getVersion() == 0);
            exchange.sendResponse(response);
        }
    }

    public void handleAuthenticate(Exchange exchange, SaslAuthenticateRequestData request) {
        handleToken(exchange, request.authBytes(), false);
    }

    public void handleRawToken(Exchange exchange, byte[] token) {
        handleToken(exchange, token, true);
    }

    private void handleToken(Exchange exchange, byte[] token, boolean raw) {
        SaslDialog dialog = exchange.getSession().getAuthentication().findDialog();
        if (dialog == null) {
            String reason = "a SASL token without a preceding SaslHandshake";
            rejectClient(exchange, reason, raw ? null : createError(Errors.ILLEGAL_SASL_STATE, reason));
            return;
        }
        Worker worker = workersByPlain.computeIfAbsent(
                dialog.getMechanismName().equals(SecuritySettings.PLAIN),
                plain -> new Worker(context.runtime().threads().startLoop(plain ? "sasl-plain" : "sasl-scram")));
        if (worker.queuedTokenCount >= MAX_QUEUED_TOKENS) {
            // Clients retry after a disconnect, but not after an authentication error.
            rejectClient(exchange, MAX_QUEUED_TOKENS + " authentications are queued", null);
            return;
        }
        worker.queuedTokenCount++;
        MetadataImage image = context.getImage();
        worker.loop.execute(() -> {
            SaslDialog.Step step = dialog.evaluateToken(token, image);
            context.getLoop().execute(() -> {
                worker.queuedTokenCount--;
                completeStep(exchange, dialog.getMechanismName(), step, raw);
            });
        });
    }

    private void completeStep(Exchange exchange, String mechanismName, SaslDialog.Step step, boolean raw) {
        switch (step) {
            case SaslDialog.Challenge(ByteBuffer token) -> sendToken(exchange, token, raw);
            case SaslDialog.Success success
            when !isInEffect(success) ->
                completeStep(
                        exchange,
                        mechanismName,
                        new SaslDialog.Failure(
                                "the credential of user=" + success.userName() + " changed during the authentication"),
                        raw);
            case SaslDialog.Success success -> {
                exchange.getSession().getAuthentication().completeDialog(accounts.getAccount(success.userName()));
                sendToken(exchange, success.token(), raw);
            }
            case SaslDialog.Failure(String reason) ->
                rejectClient(
                        exchange,
                        "mechanism=" + mechanismName + ": " + reason,
                        raw
                                ? null
                                : createError(
                                        Errors.SASL_AUTHENTICATION_FAILED,
                                        "Authentication failed: invalid user or password for mechanism="
                                                + mechanismName));
        }
    }

    private boolean isInEffect(SaslDialog.Success success) {
        MetadataImage image = context.getImage();
        String userName = success.userName();
        return (replacedUserNames.contains(userName)
                        ? image.getSecurity().getVerifiers(userName)
                        : settings.findVerifiers(image, userName))
                .containsValue(success.verifier());
    }

    private void rejectClient(Exchange exchange, String reason, @Nullable ApiMessage response) {
        context.refusals()
                .recordRefusal(
                        RefusalLog.Kind.AUTHENTICATION,
                        () -> "authentication of " + exchange.describeClient() + " failed: " + reason);
        context.getLoop().scheduleMs(FAILURE_DELAY_MS, () -> {
            if (response == null) {
                exchange.completeWithoutResponse();
            } else {
                exchange.sendResponse(response);
            }
            exchange.getSession().closeConnection();
        });
    }

    private static void sendToken(Exchange exchange, ByteBuffer token, boolean raw) {
        if (raw) {
            exchange.completeWith(new TokenFrame(token));
        } else {
            exchange.sendResponse(
                    new SaslAuthenticateResponseData().setErrorMessage(null).setAuthBytes(Utils.toArray(token)));
        }
    }

    private static ApiMessage createError(Errors error, String message) {
        return new SaslAuthenticateResponseData().setErrorCode(error.code()).setErrorMessage(message);
    }

    private record TokenFrame(ByteBuffer token) implements ResponseFrame {
        @Override
        public int getMaxSizeBytes() {
            return Integer.BYTES + token.remaining();
        }

        @Override
        public void writeTo(ByteBuffer target) {
            target.putInt(token.remaining()).put(token.duplicate());
        }
    }
}
