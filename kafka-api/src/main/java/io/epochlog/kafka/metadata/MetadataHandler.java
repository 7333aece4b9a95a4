package io.epochlog.kafka.metadata;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.client.ConsumerState;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.kafka.security.AuthorizedOperations;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.SessionRegistry;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.network.Endpoint;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Metadata and DescribeCluster. A topic is reported as unknown only from an image
 * that the controller confirmed after the request arrived. Confined to the state thread.
 */
public final class MetadataHandler {
    private static final short FIRST_VERSION_WITH_NULL_NAMES = 12;
    /** With three replicas. */
    private static final long BYTES_PER_PARTITION = 42;

    /** A topic takes about 1 microsecond whatever its size, and the throttle allows twice that for these bytes. */
    private static final int COST_BYTES_PER_TOPIC = 400;

    /** A hash set of these entries would take quadratic time for names with equal hash codes. */
    private static final Comparator<MetadataRequestTopic> TOPIC_ORDER = Comparator.comparing(
                    MetadataRequestTopic::topicId)
            .thenComparing(MetadataRequestTopic::name, Comparator.nullsFirst(Comparator.naturalOrder()));

    private final BrokerContext context;
    private final BrokerListing brokerListing;
    private final TopicMetadataCache cache = new TopicMetadataCache();
    private final Map<BrokerListKey, EncodedBrokerList> brokerLists = new HashMap<>();
    private final MetadataThrottle throttle;
    private final Metrics.Counter responseCounter;
    private final Metrics.Counter byteCounter;
    private final Metrics.Counter refusalCounter;

    /** The index of the image for which {@code allTopicsCostBytes} was computed. */
    private long costImageIndex = -1;

    private long allTopicsCostBytes;

    private record BrokerListKey(String listenerName, short version) {}

    public MetadataHandler(BrokerContext context, SessionRegistry sessions) {
        this.context = context;
        brokerListing = new BrokerListing(context.getLoop(), sessions);
        throttle = new MetadataThrottle(context.getLoop());
        Metrics metrics = context.runtime().metrics();
        responseCounter = metrics.createCounter("kafka_metadata_responses_total", "Metadata responses.");
        byteCounter = metrics.createCounter("kafka_metadata_bytes_total", "Bytes of Metadata responses.");
        refusalCounter = metrics.createCounter(
                "kafka_metadata_refusals_total", "Connections closed because of a backlog of Metadata requests.");
        context.controller().addMetadataListener(cache::handleMetadataUpdate);
        context.controller().addMetadataListener(brokerListing::handleMetadataUpdate);
    }

    /** {@code handlers} are those of all online shards. */
    public void linkShards(List<MetadataHandler> handlers) {
        brokerListing.linkShards(
                handlers.stream().map(handler -> handler.brokerListing).toList());
    }

    /**
     * A client asks as soon as a broker's connection closes, which is before the elections. A response that still named
     * that broker would make it back off exponentially, so the request waits for them.
     */
    public void handleMetadata(Exchange exchange, MetadataRequestData request) {
        BrokerState self = context.getImage().findBroker(context.runtime().nodeId());
        if (self != null && !hasListener(self, exchange.getSession())) {
            refuseUnregisteredListener(exchange.getSession());
            return;
        }
        if (request.topics() != null) {

            Set<MetadataRequestTopic> distinctTopics = new TreeSet<>(TOPIC_ORDER);
            request.topics().removeIf(topic -> !distinctTopics.add(topic));
        }
        context.leaders().awaitElections(() -> answerMetadata(exchange, request));
    }

    /** Below feature version 4, a registration holds only the default listener, so the response would list no broker. */
    private void refuseUnregisteredListener(Session session) {
        context.refusals()
                .recordClose(
                        session,
                        RefusalLog.Kind.BAD_REQUEST,
                        "listener=" + session.getListener().name()
                                + " needs featureVersion=4; run `epochlog cluster finalize-upgrade`, and restart this broker");
        session.closeConnection();
    }

    private void answerMetadata(Exchange exchange, MetadataRequestData request) {
        boolean allTopics = request.topics() == null
                || (exchange.getVersion() == 0 && request.topics().isEmpty());
        Consumer<Boolean> responder = imageCurrent -> {
            ThrottledRequest throttled =
                    new ThrottledRequest(exchange, request, allTopics ? null : request.topics(), imageCurrent);
            throttle.submitRequest(throttled, throttled.estimateResponseBytes());
        };
        MetadataImage image = context.getImage();
        if (allTopics
                || requiresConfirmedIds(request)
                || request.topics().stream()
                        .anyMatch(topic -> KafkaIds.findTopic(image, topic.name(), topic.topicId()) == null)) {
            context.refresher().refreshImageWithTimeout(imageCurrent -> {
                if (imageCurrent) {
                    new AutomaticTopicCreator(context)
                            .createMissingTopics(exchange, request, () -> responder.accept(true));
                } else {
                    responder.accept(false);
                }
            });
        } else {
            responder.accept(false);
        }
    }

    /** Only admin clients ask for authorized operations. They use an ID to learn whether that topic still exists. */
    private static boolean requiresConfirmedIds(MetadataRequestData request) {
        return request.includeTopicAuthorizedOperations()
                && request.topics() != null
                && request.topics().stream().anyMatch(topic -> !topic.topicId().equals(Uuid.ZERO_UUID));
    }

    public void handleDescribeCluster(Exchange exchange, DescribeClusterRequestData request) {
        MetadataImage image = context.getImage();
        DescribeClusterResponseData response = new DescribeClusterResponseData()
                .setClusterId(KafkaIds.formatClusterId(image))
                .setControllerId(chooseAdminBroker(image, exchange.getSession()));
        if (request.endpointType() != EndpointType.BROKER.id()) {
            Errors error = request.endpointType() == EndpointType.CONTROLLER.id()
                    ? Errors.MISMATCHED_ENDPOINT_TYPE
                    : Errors.UNSUPPORTED_ENDPOINT_TYPE;
            exchange.sendResponse(new DescribeClusterResponseData()
                    .setErrorCode(error.code())
                    .setErrorMessage("only brokers speak the Kafka protocol; use bootstrap.servers"));
            return;
        }
        if (request.includeClusterAuthorizedOperations()) {
            response.setClusterAuthorizedOperations(
                    new AuthorizedOperations(context, exchange.getSession()).computeClusterBits());
        }
        for (BrokerState broker : image.getBrokers()) {
            Endpoint endpoint = broker.profile()
                    .findKafkaEndpoint(exchange.getSession().getListener().name());
            if (endpoint != null && (broker.live() || request.includeFencedBrokers())) {
                response.brokers()
                        .add(new DescribeClusterBroker()
                                .setBrokerId(broker.identity().brokerId())
                                .setHost(endpoint.host())
                                .setPort(endpoint.port())
                                .setRack(KafkaIds.findRack(broker))
                                .setIsFenced(!broker.live()));
            }
        }
        exchange.sendResponse(response);
    }

    private MetadataResponseData describeBrokers(MetadataImage image, Exchange exchange, boolean namesTopics) {
        Session session = exchange.getSession();
        List<BrokerState> brokers = brokerListing.listBrokers(image, session, namesTopics);
        int controllerId = chooseAdminBroker(image, session);
        BrokerListKey key = new BrokerListKey(session.getListener().name(), exchange.getVersion());
        EncodedBrokerList encoded = brokerLists.get(key);
        if (encoded == null || !encoded.hasContent(brokers, controllerId)) {
            encoded = new EncodedBrokerList(
                    brokers, key.listenerName(), KafkaIds.formatClusterId(image), controllerId, key.version());
            brokerLists.put(key, encoded);
        }
        return encoded.createResponse();
    }

    private static MetadataResponseTopic describeMissingTopic(
            MetadataRequestTopic requested, short version, boolean imageCurrent) {
        Errors error;
        if (!requested.topicId().equals(Uuid.ZERO_UUID)) {
            error = imageCurrent ? Errors.UNKNOWN_TOPIC_ID : Errors.LEADER_NOT_AVAILABLE;
        } else if (requested.name() == null || !org.apache.kafka.common.internals.Topic.isValid(requested.name())) {
            error = Errors.INVALID_TOPIC_EXCEPTION;
        } else {
            error = imageCurrent ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.LEADER_NOT_AVAILABLE;
        }
        String name = requested.topicId().equals(Uuid.ZERO_UUID) ? requested.name() : null;
        return new MetadataResponseTopic()
                .setName(name == null && version < FIRST_VERSION_WITH_NULL_NAMES ? "" : name)
                .setTopicId(requested.topicId())
                .setErrorCode(error.code());
    }

    /**
     * Clients send admin requests to the broker that is named as controller. Every live broker forwards them. All brokers name
     * the same one to non-Java clients, which keeps their requests on one connection: the controller refuses a change that conflicts
     * with one from another connection, and they do not retry it. kafka-python asks only once, and then needs no second connection.
     */
    private int chooseAdminBroker(MetadataImage image, Session session) {
        BrokerState self = image.findBroker(context.runtime().nodeId());
        if (self != null
                && self.live()
                && (session.getProfile().hasBehavior(ClientBehavior.REPEATS_AFTER_DISCONNECT)
                        || session.getProfile().hasBehavior(ClientBehavior.SENDS_CHANGES_SYNCHRONOUSLY))) {
            return self.identity().brokerId();
        }
        return image.getBrokers().stream()
                .filter(broker -> broker.live() && hasListener(broker, session))
                .mapToInt(broker -> broker.identity().brokerId())
                .findFirst()
                .orElse(context.runtime().nodeId());
    }

    private static long estimateCostBytes(@Nullable Topic topic) {
        return COST_BYTES_PER_TOPIC
                + (topic == null ? 0 : BYTES_PER_PARTITION * topic.partitions().size());
    }

    private static boolean hasListener(BrokerState broker, Session session) {
        return broker.profile().findKafkaEndpoint(session.getListener().name()) != null;
    }

    private final class ThrottledRequest implements MetadataThrottle.Request {
        private final Exchange exchange;
        private final MetadataRequestData request;
        /** Null for all topics. */
        private final @Nullable List<MetadataRequestTopic> requestedTopics;

        private final boolean imageCurrent;
        private final boolean topicsWithheld;

        ThrottledRequest(
                Exchange exchange,
                MetadataRequestData request,
                @Nullable List<MetadataRequestTopic> requestedTopics,
                boolean imageCurrent) {
            this.exchange = exchange;
            this.requestedTopics = requestedTopics;
            this.imageCurrent = imageCurrent;
            this.request = request;
            topicsWithheld = !imageCurrent && requiresConfirmedIds(request);
        }

        long estimateResponseBytes() {
            MetadataImage image = context.getImage();
            if (requestedTopics != null) {
                return requestedTopics.stream()
                        .mapToLong(requested ->
                                estimateCostBytes(KafkaIds.findTopic(image, requested.name(), requested.topicId())))
                        .sum();
            }
            if (costImageIndex != image.getIndex()) {
                costImageIndex = image.getIndex();
                allTopicsCostBytes = image.listVisibleTopics().stream()
                        .mapToLong(MetadataHandler::estimateCostBytes)
                        .sum();
            }
            return allTopicsCostBytes;
        }

        @Override
        public int sendResponse() {
            if (exchange.getSession().isClosed()) {
                exchange.completeWithoutResponse();
                return 0;
            }

            int topicCount = sendTopics();
            ResponseFrame response = exchange.getResponse();
            int sizeBytes = response == null ? 0 : response.getMaxSizeBytes();
            responseCounter.increment();
            byteCounter.add(sizeBytes);
            return sizeBytes + COST_BYTES_PER_TOPIC * topicCount;
        }

        /**
         * No response can stand in for the real one: clients replace their cache with it, and a group whose topic seems to
         * have no partitions assigns none. After a disconnect they keep the cache, and ask another broker.
         */
        @Override
        public void sendRefusal() {
            refusalCounter.increment();
            exchange.getSession().closeConnection();
            exchange.completeWithoutResponse();
        }

        /** Returns the number of topics. */
        private int sendTopics() {
            MetadataImage image = context.getImage();
            MetadataResponseData response =
                    describeBrokers(image, exchange, requestedTopics != null && !requestedTopics.isEmpty());
            short version = exchange.getVersion();
            if (requestedTopics == null) {
                image.listVisibleTopics()
                        .forEach(topic -> response.topics().add(cache.getResponseTopic(image, topic, version)));
            } else {

                Set<UUID> describedIds = new HashSet<>();
                for (MetadataRequestTopic requested : requestedTopics) {
                    Topic topic = KafkaIds.findTopic(image, requested.name(), requested.topicId());
                    if (topic == null || topicsWithheld) {
                        response.topics().add(describeMissingTopic(requested, version, imageCurrent));
                    } else if (describedIds.add(topic.id())) {
                        response.topics().add(cache.getResponseTopic(image, topic, version));
                    }
                }
            }
            addAuthorizedOperations(response);
            ConsumerState consumer = exchange.getSession().getConsumerState();
            if (consumer.getFetchState() != null) {
                consumer.recordLookup(context.getLoop().getMonotonicMs());
            }
            exchange.sendResponse(response);
            return response.topics().size();
        }

        private void addAuthorizedOperations(MetadataResponseData response) {
            AuthorizedOperations operations = new AuthorizedOperations(context, exchange.getSession());
            if (request.includeClusterAuthorizedOperations()) {
                response.setClusterAuthorizedOperations(operations.computeClusterBits());
            }
            if (request.includeTopicAuthorizedOperations()) {
                response.topics()
                        .forEach(topic -> topic.setTopicAuthorizedOperations(
                                topic.name() == null ? 0 : operations.computeTopicBits(topic.name())));
            }
        }
    }
}
