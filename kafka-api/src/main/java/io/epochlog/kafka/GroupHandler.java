package io.epochlog.kafka;

import io.epochlog.groups.api.GroupService;
import io.epochlog.groups.api.LargeListing;
import io.epochlog.kafka.audit.AuditedDecoder;
import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.client.ClientProfile;
import io.epochlog.kafka.client.OffsetFetchRetries;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.security.AccessGate;
import io.epochlog.kafka.security.AuthorizedOperations;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.OrderedRequest;
import io.epochlog.kafka.session.RequestDecoder;
import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.StepQueue;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;

/** Decodes the consumer group APIs and delegates them to the {@link GroupService}. */
final class GroupHandler implements RequestDecoder {
    /** An offset reset is a commit without a member, like those of a consumer that assigns itself partitions but commits regularly. */
    private static final int MAX_AUDITED_COMMITS = 10;

    private static final long LISTING_RETRY_BACKOFF_MS = 200;

    private static final Set<ApiKeys> MEMBER_APIS =
            EnumSet.of(ApiKeys.JOIN_GROUP, ApiKeys.HEARTBEAT, ApiKeys.CONSUMER_GROUP_HEARTBEAT);

    private final GroupService groups;
    private final BrokerContext broker;
    private final StepQueue listingSteps;

    GroupHandler(GroupService groups, BrokerContext broker) {
        this.broker = broker;
        this.groups = groups;
        listingSteps = new StepQueue(broker.getLoop(), StepQueue.NO_WINDOW);
    }

    @Override
    public Consumer<Exchange> decodeBody(RequestHeaderData headerData, ByteBuffer body) {
        CoordinatorRequest request = CoordinatorRequest.decodeFrom(headerData, body);
        Consumer<Exchange> handler =
                exchange -> handleRequest(exchange, request.createContext(exchange), request.body());
        if (request.header().apiKey() == ApiKeys.FIND_COORDINATOR) {
            // A client that is sent to a broker that has just failed doubles its metadata backoff with each refused
            // connection.
            return exchange -> broker.leaders().awaitElections(() -> handler.accept(exchange));
        }
        return handler;
    }

    private void handleRequest(Exchange exchange, RequestContext context, ApiMessage request) {
        if (request instanceof OffsetCommitRequestData commit
                && commit.generationIdOrMemberEpoch() < 0
                && exchange.getSession()
                                .getConsumerState()
                                .countStandaloneCommit(broker.getLoop().getMonotonicMs())
                        <= MAX_AUDITED_COMMITS) {
            AuditedDecoder.auditRequest(exchange, request);
        }
        Session session = exchange.getSession();
        if (session.isClosed() && request instanceof LeaveGroupRequestData leave && lacksMemberId(leave)) {
            // Its client has given up, and an instance ID alone can denote a later member.
            exchange.completeWithoutResponse();
            return;
        }
        if (MEMBER_APIS.contains(context.header.apiKey())) {
            session.getMetadataRequestState().markCoordinatorClient();
        }
        clearDefaultEpochs(session, request);
        clearFetchedEpochs(session, request);
        groups.handleRequest(
                context,
                request,
                AccessGate.createTopicFilter(broker, session),
                session.getGroupClient(),
                new OrderedRequest(exchange, context.header.apiKey()),
                response -> {
                    if (!isIgnoredError(exchange, response)) {
                        sendResponse(exchange, request, response);
                    } else if (!session.isClosed()) {
                        broker.getLoop()
                                .scheduleMs(LISTING_RETRY_BACKOFF_MS, () -> handleRequest(exchange, context, request));
                    }
                });
    }

    /**
     * sarama can take a listing with an error for an empty one. librdkafka's deprecated {@code rd_kafka_list_groups}, which sends
     * version 0, reports an error only from the last response. Both therefore wait for a complete one until their own timeout.
     */
    private static boolean isIgnoredError(Exchange exchange, ApiMessage response) {
        ClientProfile profile = exchange.getSession().getProfile();
        return response instanceof ListGroupsResponseData listing
                && Errors.forCode(listing.errorCode()).exception() instanceof RetriableException
                && (profile.hasBehavior(ClientBehavior.IGNORES_LISTING_ERRORS)
                        || (exchange.getVersion() == 0
                                && !profile.hasBehavior(ClientBehavior.KEEPS_ERRORS_OF_LISTING_VERSION_0)));
    }

    /**
     * sarama takes no epochs from records, and sends 0 unless the application sets one. A topic that was created before release
     * 0.4.0 can refuse that as the epoch of a deleted topic.
     */
    static void clearDefaultEpochs(Session session, ApiMessage request) {
        if (!session.getProfile().hasBehavior(ClientBehavior.COMMITS_EPOCH_ZERO_BY_DEFAULT)) {
            return;
        }
        if (request instanceof OffsetCommitRequestData commit) {
            commit.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .filter(partition -> partition.committedLeaderEpoch() == 0)
                    .forEach(partition -> partition.setCommittedLeaderEpoch(LeaderResolver.NO_EPOCH));
        } else if (request instanceof TxnOffsetCommitRequestData commit) {
            commit.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .filter(partition -> partition.committedLeaderEpoch() == 0)
                    .forEach(partition -> partition.setCommittedLeaderEpoch(LeaderResolver.NO_EPOCH));
        }
    }

    /**
     * P3: sarama's offset manager commits every offset with the epoch that it once fetched, so the group's next consumer would find a
     * divergence and repeat records. R12: an epoch from before the topic's creation stays, for the coordinator's check.
     */
    private void clearFetchedEpochs(Session session, ApiMessage request) {
        if (request instanceof OffsetCommitRequestData commit
                && session.getProfile().hasBehavior(ClientBehavior.COMMITS_EPOCH_ZERO_BY_DEFAULT)) {
            for (OffsetCommitRequestTopic requested : commit.topics()) {
                Topic topic = KafkaIds.findTopic(broker.getImage(), requested.name(), requested.topicId());
                requested.partitions().stream()
                        .filter(partition -> topic != null && partition.committedLeaderEpoch() >= topic.firstEpoch())
                        .forEach(partition -> partition.setCommittedLeaderEpoch(LeaderResolver.NO_EPOCH));
            }
        }
    }

    private static boolean lacksMemberId(LeaveGroupRequestData request) {
        return request.members().stream().anyMatch(member -> member.memberId().isEmpty());
    }

    private void addAuthorizedOperations(Session session, ApiMessage request, ApiMessage response) {
        if (request instanceof DescribeGroupsRequestData describe && describe.includeAuthorizedOperations()) {
            AuthorizedOperations operations = new AuthorizedOperations(broker, session);
            ((DescribeGroupsResponseData) response)
                    .groups().stream()
                            .filter(group -> group.errorCode() == Errors.NONE.code())
                            .forEach(group ->
                                    group.setAuthorizedOperations(operations.computeGroupBits(group.groupId())));
        } else if (request instanceof ConsumerGroupDescribeRequestData describe
                && describe.includeAuthorizedOperations()) {
            AuthorizedOperations operations = new AuthorizedOperations(broker, session);
            ((ConsumerGroupDescribeResponseData) response)
                    .groups().stream()
                            .filter(group -> group.errorCode() == Errors.NONE.code())
                            .forEach(group ->
                                    group.setAuthorizedOperations(operations.computeGroupBits(group.groupId())));
        }
    }

    private static void sendListing(Exchange exchange, ListGroupsResponseData listing) {
        exchange.sendResponse(listing);
        if (listing.errorCode() == Errors.NOT_COORDINATOR.code()
                && exchange.getSession().getProfile().hasBehavior(ClientBehavior.LISTS_CONCURRENTLY)) {
            // Its list of brokers can lack a coordinator. It requests Metadata on each new connection.
            exchange.getSession().closeAfterRequests();
        }
    }

    /**
     * After NOT_COORDINATOR alone, librdkafka's consumer would never read those partitions, and its admin client crashes after any
     * such response. A disconnect is retried only while the assignment is unchanged, so a known member gets none.
     */
    private static void ensureRetry(
            Exchange exchange, OffsetFetchRequestData request, OffsetFetchResponseData response) {
        Session session = exchange.getSession();
        boolean isRetryingMember = exchange.getVersion() >= OffsetFetchRetries.MIN_VERSION
                && session.getMetadataRequestState().isCoordinatorClient();
        if (GroupService.reportsOtherCoordinator(response) && !isRetryingMember) {
            session.closeConnection();
        }
        OffsetFetchRetries.adaptResponse(exchange.getVersion(), request, response);
    }

    private void sendResponse(Exchange exchange, ApiMessage request, ApiMessage response) {
        Session session = exchange.getSession();
        if (request instanceof OffsetFetchRequestData fetch && response instanceof OffsetFetchResponseData offsets) {
            if (!session.getProfile().hasBehavior(ClientBehavior.FOLLOWS_COORDINATOR)) {
                ensureRetry(exchange, fetch, offsets);
            }
            new CommittedEpochCheck(broker).sendCheckedResponse(exchange, fetch, offsets);
        } else if (response instanceof LargeListing listing) {
            new ListingEncoder(exchange, listing, listingSteps).scheduleStep();
        } else if (response instanceof ListGroupsResponseData listing) {
            sendListing(exchange, listing);
        } else {
            addAuthorizedOperations(session, request, response);
            exchange.sendResponse(response);
        }
    }
}
