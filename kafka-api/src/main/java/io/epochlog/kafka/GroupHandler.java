package io.epochlog.kafka;

import io.epochlog.groups.GroupService;
import io.epochlog.kafka.audit.AuditedDecoder;
import io.epochlog.kafka.security.AccessGate;
import io.epochlog.kafka.security.AuthorizedOperations;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RequestDecoder;
import io.epochlog.kafka.session.Session;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;

/** Decodes the consumer group APIs and delegates them to the {@link GroupService}. */
final class GroupHandler implements RequestDecoder {
    /** An offset reset is a commit without a member, like those of a consumer that assigns itself partitions but commits regularly. */
    private static final int MAX_AUDITED_COMMITS = 10;

    private final GroupService groups;
    private final BrokerContext broker;

    GroupHandler(GroupService groups, BrokerContext broker) {
        this.broker = broker;
        this.groups = groups;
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
        groups.handleRequest(
                context, request, AccessGate.createTopicFilter(broker, exchange.getSession()), response -> {
                    if (request instanceof OffsetFetchRequestData fetch
                            && response instanceof OffsetFetchResponseData offsets) {
                        new CommittedEpochCheck(broker).sendCheckedResponse(exchange, fetch, offsets);
                    } else {
                        addAuthorizedOperations(exchange.getSession(), request, response);
                        exchange.sendResponse(response);
                    }
                });
    }

    private void addAuthorizedOperations(Session session, ApiMessage request, ApiMessage response) {
        if (request instanceof DescribeGroupsRequestData describe
                && describe.includeAuthorizedOperations()
                && response instanceof DescribeGroupsResponseData result) {
            AuthorizedOperations operations = new AuthorizedOperations(broker, session);
            result.groups().stream()
                    .filter(group -> group.errorCode() == Errors.NONE.code())
                    .forEach(group -> group.setAuthorizedOperations(operations.computeGroupBits(group.groupId())));
        } else if (request instanceof ConsumerGroupDescribeRequestData describe
                && describe.includeAuthorizedOperations()
                && response instanceof ConsumerGroupDescribeResponseData result) {
            AuthorizedOperations operations = new AuthorizedOperations(broker, session);
            result.groups().stream()
                    .filter(group -> group.errorCode() == Errors.NONE.code())
                    .forEach(group -> group.setAuthorizedOperations(operations.computeGroupBits(group.groupId())));
        }
    }
}
