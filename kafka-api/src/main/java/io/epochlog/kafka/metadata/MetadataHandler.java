package io.epochlog.kafka.metadata;

import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.security.AuthorizedOperations;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.ResponseFrame;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.network.Endpoint;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopicCollection;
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

    private final BrokerContext context;
    private final TopicMetadataCache cache = new TopicMetadataCache();
    private final MetadataThrottle throttle;
    private final RecentFailures recentFailures;
    private final Metrics.Counter responseCounter;
    private final Metrics.Counter byteCounter;
    private final Metrics.Counter refusalCounter;

    public MetadataHandler(BrokerContext context) {
        this.context = context;
        throttle = new MetadataThrottle(context.getLoop());
        Metrics metrics = context.runtime().metrics();
        responseCounter = metrics.createCounter("kafka_metadata_responses_total", "Metadata responses.");
        byteCounter = metrics.createCounter("kafka_metadata_bytes_total", "Bytes of Metadata responses.");
        refusalCounter = metrics.createCounter(
                "kafka_metadata_refusals_total", "Connections closed because of a backlog of Metadata requests.");
        context.controller().addMetadataListener(cache::handleMetadataUpdate);
        recentFailures = new RecentFailures(context.getLoop());
        context.controller().addMetadataListener(recentFailures::handleMetadataUpdate);
    }

    /**
     * A client asks as soon as a broker's connection closes, which is before the elections. A response that still named
     * that broker would make it back off exponentially, so the request waits for them.
     */
    public void handleMetadata(Exchange exchange, MetadataRequestData request) {
        context.leaders().awaitElections(() -> answerMetadata(exchange, request));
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
                || request.topics().stream()
                        .anyMatch(topic -> KafkaIds.findTopic(image, topic.name(), topic.topicId()) == null)) {
            context.refresher().refreshImage(imageCurrent -> {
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

    public void handleDescribeCluster(Exchange exchange, DescribeClusterRequestData request) {
        MetadataImage image = context.getImage();
        DescribeClusterResponseData response = new DescribeClusterResponseData()
                .setClusterId(KafkaIds.formatClusterId(image))
                .setControllerId(chooseAdminBroker(image));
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

    /**
     * Lists the live brokers, or all of them while none is live, as after a pause of the whole cluster. librdkafka forgets
     * every broker that a response omits, and would have none left to ask.
     */
    private MetadataResponseData describeBrokers(
            MetadataImage image, String listenerName, boolean listsRecentFailures) {
        MetadataResponseData response = new MetadataResponseData()
                .setClusterId(KafkaIds.formatClusterId(image))
                .setControllerId(chooseAdminBroker(image));
        boolean noneLive = image.getBrokers().stream().noneMatch(BrokerState::live);
        for (BrokerState broker : image.getBrokers()) {
            Endpoint endpoint = broker.profile().findKafkaEndpoint(listenerName);
            boolean isListed = broker.live()
                    || noneLive
                    || (listsRecentFailures
                            && recentFailures.containsBroker(broker.identity().brokerId()));
            if (endpoint != null && isListed) {
                response.brokers()
                        .add(new MetadataResponseBroker()
                                .setNodeId(broker.identity().brokerId())
                                .setHost(endpoint.host())
                                .setPort(endpoint.port())
                                .setRack(KafkaIds.findRack(broker)));
            }
        }
        return response;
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

    /** Clients send admin requests to the broker that is named as controller. Every live broker forwards them. */
    private int chooseAdminBroker(MetadataImage image) {
        BrokerState self = image.findBroker(context.runtime().nodeId());
        if (self != null && self.live()) {
            return self.identity().brokerId();
        }
        return image.getBrokers().stream()
                .filter(BrokerState::live)
                .mapToInt(broker -> broker.identity().brokerId())
                .findFirst()
                .orElse(context.runtime().nodeId());
    }

    private final class ThrottledRequest implements MetadataThrottle.Request {
        private final Exchange exchange;
        private final MetadataRequestData request;
        /** Null for all topics. */
        private final @Nullable List<MetadataRequestTopic> requestedTopics;

        private final boolean imageCurrent;

        ThrottledRequest(
                Exchange exchange,
                MetadataRequestData request,
                @Nullable List<MetadataRequestTopic> requestedTopics,
                boolean imageCurrent) {
            this.exchange = exchange;
            this.request = request;
            this.requestedTopics = requestedTopics;
            this.imageCurrent = imageCurrent;
        }

        long estimateResponseBytes() {
            MetadataImage image = context.getImage();
            Stream<Topic> topics = requestedTopics == null
                    ? image.getTopics().stream()
                    : requestedTopics.stream()
                            .distinct()
                            .flatMap(topic ->
                                    Stream.ofNullable(KafkaIds.findTopic(image, topic.name(), topic.topicId())));
            return BYTES_PER_PARTITION
                    * topics.mapToLong(topic -> topic.partitions().size()).sum();
        }

        @Override
        public int sendResponse() {
            if (exchange.getSession().isClosed()) {
                exchange.completeWithoutResponse();
                return 0;
            }
            sendTopics();
            ResponseFrame response = exchange.getResponse();
            int sizeBytes = response == null ? 0 : response.getMaxSizeBytes();
            responseCounter.increment();
            byteCounter.add(sizeBytes);
            return sizeBytes;
        }

        @Override
        public boolean isTransportCongested() {
            return exchange.getSession().isTransportCongested();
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

        private void sendTopics() {
            MetadataImage image = context.getImage();
            MetadataResponseData response = describeBrokers(
                    image,
                    exchange.getSession().getListener().name(),
                    exchange.getSession().isLibrdkafka());
            MetadataFormat format = MetadataFormat.selectFormat(exchange);
            if (requestedTopics == null) {
                image.getTopics().forEach(topic -> response.topics().add(cache.getResponseTopic(image, topic, format)));
            } else {
                response.setTopics(
                        new MetadataResponseTopicCollection(KafkaIds.computeTopicCapacity(exchange.getSizeBytes())));
                Set<UUID> describedIds = new HashSet<>();
                for (MetadataRequestTopic requested : new LinkedHashSet<>(requestedTopics)) {
                    Topic topic = KafkaIds.findTopic(image, requested.name(), requested.topicId());
                    if (topic == null) {
                        response.topics().add(describeMissingTopic(requested, exchange.getVersion(), imageCurrent));
                    } else if (describedIds.add(topic.id())) {
                        response.topics().add(cache.getResponseTopic(image, topic, format));
                    }
                }
            }
            if (request.includeClusterAuthorizedOperations()) {
                response.setClusterAuthorizedOperations(
                        new AuthorizedOperations(context, exchange.getSession()).computeClusterBits());
            }
            if (request.includeTopicAuthorizedOperations()) {
                AuthorizedOperations operations = new AuthorizedOperations(context, exchange.getSession());
                response.topics().stream()
                        .filter(topic -> topic.name() != null)
                        .forEach(
                                topic -> topic.setTopicAuthorizedOperations(operations.computeTopicBits(topic.name())));
            }
            exchange.sendResponse(response);
        }
    }
}
