package io.epochlog.cli.operator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.HiddenTopic;
import io.epochlog.runtime.network.Endpoint;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Typed operator requests to a cluster, whose brokers are listed once, when the view is created. */
public final class ClusterView {
    public static final String STALE_METADATA_MESSAGE =
            "no controller answered the bootstrap broker, so its metadata may be stale";

    private static final int MAX_PARTITIONS_PER_REQUEST = 500;
    private static final int MAX_TOPICS_PER_REQUEST = 500;

    /** Fewer topics are requested singly, which every release supports. */
    private static final int MIN_TOPICS_PER_REQUEST = 20;

    private final OperatorTransport transport;
    private Endpoint bootstrapBroker;
    private @Nullable Endpoint brokerWithoutBatches;
    private final OperatorResponse.Cluster cluster;
    /** Why a broker is no longer asked, so that its timeout is paid once. */
    private final Map<Integer, String> failuresByBrokerId = new TreeMap<>();

    private ClusterView(OperatorTransport transport, Endpoint bootstrapBroker, OperatorResponse.Cluster cluster) {
        this.transport = transport;
        this.bootstrapBroker = bootstrapBroker;
        this.cluster = cluster;
    }

    /** Connects, runs {@code action} and disconnects. */
    public static <T> T queryCluster(ConnectionOptions connection, Function<ClusterView, T> action) {
        List<Endpoint> bootstrapBrokers = connection.checkReachable().stream()
                .map(ClusterView::parseEndpoint)
                .toList();
        try (OperatorClient client = new OperatorClient(connection.getClientProperties(), connection.getTimeout())) {
            return action.apply(connect(client, bootstrapBrokers));
        }
    }

    /** Uses the first of {@code bootstrapBrokers} that answers. */
    public static ClusterView connect(OperatorTransport transport, List<Endpoint> bootstrapBrokers) {
        Set<String> failures = new LinkedHashSet<>();
        for (Endpoint broker : bootstrapBrokers) {
            try {
                OperatorResponse response = transport.sendRequest(broker, new OperatorRequest.DescribeCluster());
                if (response instanceof OperatorResponse.Failure denial) {
                    // This request has no other failure.
                    throw new ClusterAuthorizationException(denial.message());
                }
                return new ClusterView(transport, broker, (OperatorResponse.Cluster) response);
            } catch (CommandException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
        }
        throw new CommandException(String.join("; ", failures));
    }

    /** Returns false if no controller confirmed the metadata, which may then be stale. */
    public boolean isMetadataCurrent() {
        return cluster.imageCurrent();
    }

    public void requireCurrentMetadata() {
        if (!isMetadataCurrent()) {
            throw new CommandException(STALE_METADATA_MESSAGE);
        }
    }

    public List<BrokerState> getBrokers() {
        return cluster.brokers();
    }

    public List<Integer> fetchSlowBrokerIds() {
        try {
            return castResponse(
                            sendToAnyBroker(new OperatorRequest.ListSlowBrokers()), OperatorResponse.SlowBrokers.class)
                    .brokerIds();
        } catch (CommandException _) {
            // A broker of 0.1.0 closes the connection, and its cluster has no marks. It does answer this request.
            sendToAnyBroker(new OperatorRequest.DescribeCluster());
            return List.of();
        }
    }

    public BrokerState getBroker(int brokerId) {
        return getBrokers().stream()
                .filter(broker -> broker.identity().brokerId() == brokerId)
                .findFirst()
                .orElseThrow(() -> new CommandException("broker " + brokerId + " is not registered"));
    }

    public boolean isLive(BrokerIncarnation member) {
        return getBrokers().stream()
                .anyMatch(broker -> broker.live() && broker.identity().equals(member));
    }

    public Topic fetchTopic(String name) {
        return castResponse(describeTopic(name), OperatorResponse.TopicState.class)
                .topic();
    }

    /** Returns null only if metadata that a controller confirmed lacks the topic. */
    public @Nullable Topic findTopic(String name) {
        OperatorResponse response = describeTopic(name);
        // A failure has no error code.
        return response.equals(new OperatorResponse.Failure(
                        ApiError.reportUnknownTopic(name, true).message()))
                ? null
                : castResponse(response, OperatorResponse.TopicState.class).topic();
    }

    /** Returns whether metadata that a controller confirmed lacks the ID of {@code topic}. */
    public boolean isDeleted(Topic topic) {
        // Stale metadata can hold an earlier topic of that name, so the lookup is repeated after a confirmation.
        return !hasTopicId(topic)
                && castResponse(sendToAnyBroker(new OperatorRequest.DescribeCluster()), OperatorResponse.Cluster.class)
                        .imageCurrent()
                && !hasTopicId(topic);
    }

    private boolean hasTopicId(Topic topic) {
        Topic current = findTopic(topic.name());
        return current != null && current.id().equals(topic.id());
    }

    /**
     * Visits the topics in {@code names}, which must exist. If {@code names} is empty, it visits all topics, and ignores the
     * {@link CommandException} of one that has been deleted.
     */
    public void visitTopics(List<String> names, Consumer<Topic> visitor) {
        if (names.isEmpty()) {
            visitExistingTopics(getTopicNames(), visitor);
        } else {
            new LinkedHashSet<>(names).forEach(name -> visitor.accept(fetchTopic(name)));
        }
    }

    /** Like {@link #visitTopics} without names, for the hidden topics. */
    public void visitHiddenTopics(Consumer<Topic> visitor) {
        visitExistingTopics(cluster.hiddenTopicNames(), visitor);
    }

    private void visitExistingTopics(List<String> names, Consumer<Topic> visitor) {
        for (String name : names) {
            Topic topic = findTopic(name);
            if (topic == null) {
                continue;
            }
            try {
                visitor.accept(topic);
            } catch (CommandException e) {
                if (!isDeleted(topic)) {
                    throw e;
                }
            }
        }
    }

    private OperatorResponse describeTopic(String name) {
        return sendToAnyBroker(new OperatorRequest.DescribeTopic(name));
    }

    /** Any broker can answer, so the failure of one does not end a long command. */
    @CanIgnoreReturnValue
    private OperatorResponse sendToAnyBroker(OperatorRequest request) {
        try {
            return transport.sendRequest(bootstrapBroker, request);
        } catch (CommandException e) {
            return askAnyBroker(request, e);
        }
    }

    /** Returns the offset gaps of each of a topic's partitions. */
    public IntFunction<OffsetGaps> fetchGaps(String topicName) {
        Map<Integer, OffsetGaps> gapsByPartition = castResponse(
                        sendToAnyBroker(new OperatorRequest.DescribeGaps(topicName)), OperatorResponse.TopicGaps.class)
                .gapsByPartition();
        return index -> gapsByPartition.getOrDefault(index, OffsetGaps.NONE);
    }

    /** Fails if no controller is active within {@code timeoutMs}. */
    public OperatorResponse.Controllers fetchControllers(int timeoutMs) {
        return castResponse(
                transport.sendRequest(bootstrapBroker, new OperatorRequest.DescribeControllers(timeoutMs)),
                OperatorResponse.Controllers.class);
    }

    /** Returns the current state of every topic that still exists, the internal one included. */
    public List<Topic> fetchAllTopics() {
        return findTopics(getTopicNames());
    }

    /** Like {@link #findTopic} for each name, without the null results. */
    private List<Topic> findTopics(List<String> names) {
        List<Topic> topics = new ArrayList<>();
        int index = 0;
        while (index < names.size()) {
            List<Topic> batch =
                    fetchTopicBatch(names.subList(index, Math.min(names.size(), index + MAX_TOPICS_PER_REQUEST)));
            if (batch.isEmpty()) {
                Stream.ofNullable(findTopic(names.get(index))).forEach(topics::add);
            }
            topics.addAll(batch);
            index += Math.max(1, batch.size());
        }
        return topics;
    }

    /** Returns the topics of the first {@code names}. An empty result leaves the first name to a request of its own. */
    private List<Topic> fetchTopicBatch(List<String> names) {
        if (names.size() < MIN_TOPICS_PER_REQUEST || bootstrapBroker.equals(brokerWithoutBatches)) {
            return List.of();
        }
        try {
            return castResponse(
                            transport.sendRequest(bootstrapBroker, new OperatorRequest.DescribeTopics(names)),
                            OperatorResponse.TopicStates.class)
                    .topics();
        } catch (CommandException _) {
            // It runs an earlier release, or has failed, which the next request shows.
            brokerWithoutBatches = bootstrapBroker;
            return List.of();
        }
    }

    /** Returns the IDs of those {@code topics} for which {@link #isDeleted} is true. */
    public Set<UUID> selectDeletedIds(List<Topic> topics) {
        Set<UUID> existingIds = findTopics(topics.stream().map(Topic::name).toList()).stream()
                .map(Topic::id)
                .collect(Collectors.toSet());
        return topics.stream()
                .filter(topic -> !existingIds.contains(topic.id()) && isDeleted(topic))
                .map(Topic::id)
                .collect(Collectors.toSet());
    }

    /** R17: returns every topic that has replicas. A hidden one has its {@link Topic#getQualifiedName} as its name. */
    public List<Topic> fetchStoredTopics() {
        List<Topic> topics = fetchAllTopics();
        return Stream.concat(topics.stream(), fetchHiddenTopicsExcept(topics).stream())
                .toList();
    }

    /** Like {@link #fetchStoredTopics}, but fails unless a controller confirmed the metadata. */
    public List<Topic> fetchConfirmedTopics() {
        requireCurrentMetadata();
        return fetchStoredTopics();
    }

    /** Returns the topics that were hidden when the view was created or are now, so that none is missed while it changes its state. */
    public List<Topic> fetchHiddenTopicsExcept(List<Topic> knownTopics) {
        Set<String> names = new LinkedHashSet<>(cluster.hiddenTopicNames());
        if (isMetadataCurrent()) {
            names.addAll(
                    castResponse(sendToAnyBroker(new OperatorRequest.DescribeCluster()), OperatorResponse.Cluster.class)
                            .hiddenTopicNames());
        }
        Set<UUID> knownIds = knownTopics.stream().map(Topic::id).collect(Collectors.toCollection(HashSet::new));
        return findTopics(List.copyOf(names)).stream()
                .filter(topic -> knownIds.add(topic.id()))
                .toList();
    }

    /** Returns the deleted topics that can be undeleted, the oldest deletion first. */
    public List<HiddenTopic> fetchHiddenTopics() {
        return castResponse(
                        sendToAnyBroker(new OperatorRequest.ListHiddenTopics()), OperatorResponse.HiddenTopics.class)
                .topics();
    }

    public int fetchFeatureVersion() {
        return castResponse(
                        transport.sendRequest(bootstrapBroker, new OperatorRequest.DescribeFeatureVersion()),
                        OperatorResponse.ClusterVersion.class)
                .featureVersion();
    }

    private List<String> getTopicNames() {
        return cluster.topicNames();
    }

    /** Sends a request that the controller executes, and throws its error. */
    public void executeRequest(OperatorRequest request) {
        castResponse(transport.sendRequest(bootstrapBroker, request), OperatorResponse.Success.class);
    }

    /** Like {@link #executeRequest}, for a request with several kinds of answer. */
    public OperatorResponse fetchResponse(OperatorRequest request) {
        return castResponse(transport.sendRequest(bootstrapBroker, request), OperatorResponse.class);
    }

    /** Returns null if the broker is down or does not answer; {@link #getFailure} then says why. */
    public @Nullable OperatorResponse askBroker(int brokerId, OperatorRequest request) {
        if (failuresByBrokerId.containsKey(brokerId)) {
            return null;
        }
        try {
            BrokerState broker = getBroker(brokerId);
            if (broker.live()) {
                return transport.sendRequest(broker.profile().kafkaEndpoint(), request);
            }
            failuresByBrokerId.put(brokerId, "broker " + brokerId + " is down");
        } catch (CommandException e) {
            failuresByBrokerId.put(brokerId, String.valueOf(e.getMessage()));
        }
        return null;
    }

    public @Nullable String getFailure(int brokerId) {
        return failuresByBrokerId.get(brokerId);
    }

    /** Returns, for each of {@code partitionIndexes}, the replicas that their brokers reported, by broker ID. */
    public Map<Integer, Map<Integer, ReplicaState>> fetchReplicas(Topic topic, List<Integer> partitionIndexes) {
        Map<Integer, Map<Integer, ReplicaState>> replicasByPartition = new TreeMap<>();
        Map<Integer, List<PartitionId>> partitionsByBrokerId = new TreeMap<>();
        for (int index : partitionIndexes) {
            replicasByPartition.put(index, new TreeMap<>());
            for (int brokerId : topic.partitions().get(index).replicas()) {
                partitionsByBrokerId
                        .computeIfAbsent(brokerId, _ -> new ArrayList<>())
                        .add(new PartitionId(topic.id(), index));
            }
        }
        partitionsByBrokerId.forEach((brokerId, partitionIds) -> {
            for (int start = 0; start < partitionIds.size(); start += MAX_PARTITIONS_PER_REQUEST) {
                List<PartitionId> requestedIds =
                        partitionIds.subList(start, Math.min(start + MAX_PARTITIONS_PER_REQUEST, partitionIds.size()));
                if (askBroker(brokerId, new OperatorRequest.DescribeReplicas(requestedIds))
                        instanceof OperatorResponse.Replicas answer) {
                    answer.replicas()
                            .forEach(replica -> Objects.requireNonNull(replicasByPartition.get(
                                            replica.partitionId().index()))
                                    .put(brokerId, replica));
                }
            }
        });
        return replicasByPartition;
    }

    /** Returns {@code partitionIndex} after checking that it exists, or all indexes if it is null. */
    public static List<Integer> selectPartitions(Topic topic, @Nullable Integer partitionIndex) {
        int partitionCount = topic.partitions().size();
        if (partitionIndex == null) {
            return IntStream.range(0, partitionCount).boxed().toList();
        }
        if (partitionIndex < 0 || partitionIndex >= partitionCount) {
            throw new CommandException("topic " + topic.name() + " has partitions 0 to " + (partitionCount - 1)
                    + ", not " + partitionIndex);
        }
        return List.of(partitionIndex);
    }

    private boolean hasCurrentMetadata(BrokerState broker) {
        return askBroker(broker.identity().brokerId(), new OperatorRequest.DescribeCluster())
                        instanceof OperatorResponse.Cluster state
                && state.imageCurrent();
    }

    /**
     * Replaces the bootstrap broker by the first broker that answers, and that keeps {@link #isMetadataCurrent} true. Throws
     * {@code failure} if there is none.
     */
    private OperatorResponse askAnyBroker(OperatorRequest request, CommandException failure) {
        for (BrokerState broker : getBrokers()) {
            Endpoint endpoint = broker.profile().kafkaEndpoint();
            OperatorResponse response =
                    endpoint.equals(bootstrapBroker) || (isMetadataCurrent() && !hasCurrentMetadata(broker))
                            ? null
                            : askBroker(broker.identity().brokerId(), request);
            if (response != null) {
                bootstrapBroker = endpoint;
                return response;
            }
        }
        throw failure;
    }

    private static Endpoint parseEndpoint(String address) {
        String host = Utils.getHost(address);
        Integer port = Utils.getPort(address);
        if (host == null || port == null) {
            throw new CommandException("bootstrap server '" + address + "' is not HOST:PORT");
        }
        return new Endpoint(host, port);
    }

    private static <T extends OperatorResponse> T castResponse(OperatorResponse response, Class<T> expectedType) {
        if (response instanceof OperatorResponse.Failure failure) {
            throw new CommandException(failure.message());
        }
        return expectedType.cast(response);
    }
}
