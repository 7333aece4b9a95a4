package io.epochlog.kafka.security;

import io.epochlog.groups.api.TopicFilter;
import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.kafka.session.Authentication;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.kafka.session.RequestDecoder;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.TopicGrants;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.SecurityImage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Stands in front of every decoder while authentication is required. Runs on network threads, against the image that the
 * state thread last published. It parses the request separately, so handlers hold no authorization logic.
 */
public final class AccessGate {
    /** Above the time for which KafkaJS retries a refused connection, and below the clients' default request timeouts. */
    private static final long ADMISSION_TIMEOUT_MS = 15_000;

    private static final long ADMISSION_RETRY_INTERVAL_MS = 1_000;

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
        return Objects.requireNonNullElse(findPermissions(context, session), TopicFilter.ALLOW_ALL);
    }

    /** Returns whether the client of {@code session} may create a topic with {@code name} now. Called on the state thread. */
    public static boolean mayCreateTopic(BrokerContext context, Session session, String name) {
        Permissions permissions = findPermissions(context, session);
        return permissions == null
                || permissions.isAllowedOnCluster(AclOperation.CREATE)
                || permissions.isAllowed(AclOperation.CREATE, ResourceType.TOPIC, name);
    }

    /** Called on the state thread. */
    public static boolean mayAlterCluster(BrokerContext context, Session session) {
        Permissions permissions = findPermissions(context, session);
        return permissions == null || permissions.isAllowedOnCluster(AclOperation.ALTER);
    }

    /** Returns null if the client may do everything. */
    static @Nullable Permissions findPermissions(BrokerContext context, Session session) {
        SecuritySettings settings = context.settings().security();
        if (!settings.authenticationRequired()) {
            return null;
        }
        String principal = Objects.requireNonNull(session.getAuthentication().findPrincipal());
        return settings.superUsers().contains(principal)
                ? null
                : new Permissions(
                        context.getImage().getSecurity(),
                        principal,
                        session.getClientAddress().getHostAddress());
    }

    /** Returns null unless the client is authenticated as an existing user. Called on the state thread. */
    public @Nullable TopicGrants findGrants(Session session) {
        Authentication authentication = session.getAuthentication();
        if (!authentication.isAdmitted()
                || authentication.isRawTokenExpected()
                || authentication.isCredentialRevoked()) {
            return null;
        }
        TopicGrants grants = authentication.findGrants();
        if (grants == null || !grants.isCurrent()) {
            String principal = authentication.findPrincipal();
            if (principal == null) {
                return null;
            }
            grants = new CachedTopicGrants(
                    context,
                    this,
                    new Permissions(
                            context.getImage().getSecurity(),
                            principal,
                            session.getClientAddress().getHostAddress()));
            authentication.setGrants(grants);
        }
        return grants;
    }

    /** Returns the task that handles what the client may do of the request, and refuses the rest. */
    public Consumer<Exchange> decodeAuthorized(
            Session session, RequestHeaderData header, ByteBuffer body, RequestDecoder decoder) {
        Consumer<Exchange> handler = decodeForPrincipal(session, header, body, decoder);
        if (session.getAuthentication().isAdmitted()) {
            return handler;
        }
        boolean isMetadata = header.requestApiKey() == ApiKeys.METADATA.id;
        return exchange -> startIfAdmitted(exchange, handler, isMetadata);
    }

    /**
     * Closes a connection beyond its principal's share. Some clients give up after a disconnect during the authentication or their first
     * Metadata request, so that request waits for a slot.
     */
    private void startIfAdmitted(Exchange exchange, Consumer<Exchange> handler, boolean isMetadata) {
        Session session = exchange.getSession();
        if (session.isClosed()) {
            return;
        }
        if (session.getAuthentication().tryAdmitPrincipal()) {
            handler.accept(exchange);
        } else if (!isMetadata
                || session.getProfile().hasBehavior(ClientBehavior.REPEATS_AFTER_DISCONNECT)
                || context.getLoop().getEventMs() - exchange.getStartMs() >= ADMISSION_TIMEOUT_MS) {
            session.closeConnection();
        } else {
            context.getLoop().scheduleMs(ADMISSION_RETRY_INTERVAL_MS, () -> {
                try {
                    startIfAdmitted(exchange, handler, true);
                } catch (RuntimeException e) {
                    context.failConnection(session, e);
                }
            });
        }
    }

    private Consumer<Exchange> decodeForPrincipal(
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
        if (session.getAuthentication().isCredentialRevoked()) {
            return createRejection("user=" + session.getAuthentication().findSaslUserName()
                    + " was deleted, or its password has changed");
        }
        if (settings.superUsers().contains(principal)) {
            return guardDelayedRequest(header, image, _ -> true, decoder.decodeBody(header, body));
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
            AbstractRequest denied =
                    AbstractRequest.parseRequest(apiKey, version, new ByteBufferAccessor(body)).request;
            if (denied.data() instanceof DescribeUserScramCredentialsRequestData describe && describe.users() == null) {
                describe.setUsers(List.of()); // Kafka's error response iterates over them.
            }
            ApiMessage response = denied.getErrorResponse(0, error.error().exception(error.message()))
                    .data();
            return exchange -> exchange.sendResponse(response);
        }
        Consumer<Exchange> handler = decoder.decodeBody(
                header,
                check.isRequestChanged()
                        ? MessageUtil.toByteBufferAccessor(request, version).buffer()
                        : body);
        List<Consumer<ApiMessage>> edits = check.getResponseEdits();
        Consumer<Exchange> guarded = guardDelayedRequest(
                header, check.getImage(), image -> isAllowed(request, check.createRecheck(image)), exchange -> {
                    if (!edits.isEmpty()) {
                        exchange.addResponseEditor(response -> {
                            check.updatePermissions(context.getImage());
                            edits.forEach(edit -> edit.accept(response));
                        });
                    }
                    handler.accept(exchange);
                });
        DeniedTransaction denied = apiKey == ApiKeys.PRODUCE && check.findDenial() != null
                ? DeniedTransaction.findIn(body, version)
                : null;
        return denied == null ? guarded : exchange -> denied.reportBeforeHandling(exchange, guarded);
    }

    /** {@code request} has only the entries that an earlier check allowed. */
    private boolean isAllowed(ApiMessage request, AccessCheck<ApiMessage> check) {
        try {
            rules.getRule(ApiKeys.forId(request.apiKey())).checkRequest(request, check);
            return check.findDenial() == null;
        } catch (InvalidRequestException _) {
            return false;
        }
    }

    /**
     * A client chooses how long a request waits behind earlier ones, and how long a Fetch waits for records. If it has lost
     * its access meanwhile, the connection is closed, and its retry gets the denial.
     */
    private Consumer<Exchange> guardDelayedRequest(
            RequestHeaderData header,
            MetadataImage checkedImage,
            Predicate<MetadataImage> recheck,
            Consumer<Exchange> handler) {
        return exchange -> {
            if (closeIfRevoked(exchange, checkedImage.getSecurity(), recheck)) {
                return;
            }
            if (header.requestApiKey() == ApiKeys.FETCH.id) {
                exchange.setResponseGuard(_ -> closeIfRevoked(exchange, checkedImage.getSecurity(), recheck));
            }
            handler.accept(exchange);
        };
    }

    boolean closeIfRevoked(Exchange exchange, SecurityImage checkedSecurity, Predicate<MetadataImage> recheck) {
        MetadataImage image = context.getImage();
        if (image.getSecurity().equals(checkedSecurity)
                || (!exchange.getSession().getAuthentication().isCredentialRevoked() && recheck.test(image))) {
            return false;
        }

        createRejection("its access was revoked while a request waited").accept(exchange);
        return true;
    }

    private Consumer<Exchange> decodeOperatorRequest(
            AccessCheck<?> check, RequestHeaderData header, ByteBuffer body, RequestDecoder decoder) {
        AclOperation operation = AccessRules.getOperation(OperatorProtocol.REQUEST_CODEC.decode(body.duplicate()));
        ApiError error = check.findClusterError(operation);
        check.denyRequest(error);
        return error == null
                ? guardDelayedRequest(
                        header,
                        check.getImage(),
                        image -> check.createRecheck(image).findClusterError(operation) == null,
                        decoder.decodeBody(header, body))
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
