package io.epochlog.kafka.security;

import io.epochlog.groups.TopicFilter;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.kafka.session.RequestDecoder;
import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.MetadataImage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;

/**
 * Stands in front of every decoder while authentication is required. Runs on network threads, against the image that the
 * state thread last published. It parses the request separately, so handlers hold no authorization logic.
 */
public final class AccessGate {
    private final BrokerContext context;
    private final SecuritySettings settings;
    private final AccessRules rules;
    private volatile MetadataImage latestImage;

    public AccessGate(BrokerContext context, AccessRules rules) {
        this.context = context;
        this.rules = rules;
        settings = context.settings().security();
        latestImage = context.getImage();
        context.controller().addMetadataListener(update -> latestImage = update.image());
    }

    /** Returns the topics that the client of {@code session} may describe now. Called on the state thread. */
    public static TopicFilter createTopicFilter(BrokerContext context, Session session) {
        SecuritySettings settings = context.settings().security();
        if (!settings.authenticationRequired()) {
            return TopicFilter.ALLOW_ALL;
        }
        String principal = Objects.requireNonNull(session.getAuthentication().findPrincipal());
        return settings.superUsers().contains(principal)
                ? TopicFilter.ALLOW_ALL
                : new Permissions(
                        context.getImage().getSecurity(),
                        principal,
                        session.getClientAddress().getHostAddress());
    }

    /** Returns the task that handles what the client may do of the request, and refuses the rest. */
    public Consumer<Exchange> decodeAuthorized(
            Session session, RequestHeaderData header, ByteBuffer body, RequestDecoder decoder) {
        if (AccessRules.isOpen(header.requestApiKey())) {
            return decoder.decodeBody(header, body);
        }
        MetadataImage image = latestImage;
        String principal = session.getAuthentication().findPrincipal();
        if (principal == null) {
            return createRejection("apiKey=" + header.requestApiKey()
                    + " was sent before authentication; check the client's security.protocol");
        }
        String userName = session.getAuthentication().findSaslUserName();
        if (userName != null && settings.findVerifiers(image, userName).isEmpty()) {
            return createRejection("user=" + userName + " was deleted");
        }
        if (settings.superUsers().contains(principal)) {
            return decoder.decodeBody(header, body);
        }
        AccessCheck<ApiMessage> check = new AccessCheck<>(
                image,
                new Permissions(
                        image.getSecurity(),
                        principal,
                        session.getClientAddress().getHostAddress()),
                header.requestApiVersion());
        Consumer<Exchange> handler = header.requestApiKey() == OperatorProtocol.API_KEY
                ? decodeOperatorRequest(check, header, body, decoder)
                : decodeKafkaRequest(check, header, body, decoder);
        String denial = check.findDenial();
        return denial == null
                ? handler
                : exchange -> {
                    context.refusals()
                            .recordRefusal(
                                    RefusalLog.Kind.AUTHORIZATION,
                                    () -> denial + ", from " + exchange.describeClient());
                    handler.accept(exchange);
                };
    }

    private Consumer<Exchange> decodeKafkaRequest(
            AccessCheck<ApiMessage> check, RequestHeaderData header, ByteBuffer body, RequestDecoder decoder) {
        ApiKeys apiKey = ApiKeys.forId(header.requestApiKey());
        short version = header.requestApiVersion();
        ApiMessage request = apiKey.messageType.newRequest();
        request.read(new ByteBufferAccessor(body.duplicate()), version);
        rules.getRule(apiKey).checkRequest(request, check);
        ApiError error = check.findRequestError();
        if (error != null) {
            ApiMessage response = AbstractRequest.parseRequest(apiKey, version, new ByteBufferAccessor(body))
                    .request
                    .getErrorResponse(0, error.error().exception(error.message()))
                    .data();
            return exchange -> exchange.sendResponse(response);
        }
        Consumer<Exchange> handler = decoder.decodeBody(
                header,
                check.isRequestChanged()
                        ? MessageUtil.toByteBufferAccessor(request, version).buffer()
                        : body);
        List<Consumer<ApiMessage>> edits = check.getResponseEdits();
        return edits.isEmpty()
                ? handler
                : exchange -> {
                    exchange.setResponseEditor(response -> edits.forEach(edit -> edit.accept(response)));
                    handler.accept(exchange);
                };
    }

    private static Consumer<Exchange> decodeOperatorRequest(
            AccessCheck<?> check, RequestHeaderData header, ByteBuffer body, RequestDecoder decoder) {
        ApiError error = check.findClusterError(
                AccessRules.getOperation(OperatorProtocol.REQUEST_CODEC.decode(body.duplicate())));
        check.denyRequest(error);
        return error == null
                ? decoder.decodeBody(header, body)
                : exchange -> exchange.sendBytes(
                        OperatorProtocol.RESPONSE_CODEC.encode(new OperatorResponse.Failure(error.message())));
    }

    private Consumer<Exchange> createRejection(String reason) {
        return exchange -> {
            context.refusals()
                    .recordRefusal(
                            RefusalLog.Kind.AUTHENTICATION,
                            () -> "closing the connection of " + exchange.describeClient() + ": " + reason);
            exchange.getSession().closeConnection();
        };
    }
}
