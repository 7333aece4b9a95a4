package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.api.DeletedOffset;
import io.epochlog.groups.api.GroupClient;
import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.api.TopicFilter;
import io.epochlog.groups.api.TransactionService;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.UndeleteState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.call.ShardCalls;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.replication.retention.RetentionRequest;
import io.epochlog.replication.transaction.Participants;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.runtime.order.RequestSender;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;

/**
 * A coordinator of one offsets partition in a simulation, with a fake controller. Requests and responses pass through the
 * wire codec, which rejects fields that their version lacks.
 */
public final class CoordinatorFixture {
    public static final GroupSettings SETTINGS = GroupSettings.DEFAULTS.withOffsetsLog(1, 1_000_000, 4 << 20);
    public static final GroupSettings SMALL_LOG_SETTINGS = GroupSettings.DEFAULTS.withOffsetsLog(1, 200, 1_000);
    private static final BrokerIncarnation BROKER = new BrokerIncarnation(1, 1);
    private static final PartitionState PARTITION = createPartition(BROKER);

    public final Simulation simulation;

    /** Sends all requests. */
    KafkaPrincipal principal = KafkaPrincipal.ANONYMOUS;

    public final SimulatedNode node;
    public final InMemoryLog log;
    public final Map<String, TopicFilter> filtersByMemberId = new HashMap<>();
    public final Map<PartitionId, Long> highWatermarks = new HashMap<>();
    public InMemoryLeader leader;
    public boolean controllerAvailable = true;
    boolean clientMergesListings = true;
    boolean clientRepeatsOffsetsWithoutEpoch = true;

    /** The connection of the following requests. */
    FakeRequestSource connection = FakeRequestSource.NEVER_LATE;

    /** Committed metadata that the broker applies only when it asks for a refresh. */
    final List<MetadataRecord> unappliedRecords = new ArrayList<>();

    /** A change applies from the next {@link #restartBroker}. */
    GroupSettings settings;

    private final GroupClient groupClient = PartialFakes.adaptTo(GroupClient.class, this);
    private long lastConnectionId = 1;
    private MetadataImage image = MetadataImage.EMPTY;
    private NodeRuntime runtime;
    private GroupCoordinator coordinator;
    private RetentionChannel retentionChannel;
    private Consumer<MetadataUpdate> metadataListener;
    private Consumer<PartitionLeader> leadershipListener;

    CoordinatorFixture(long seed, GroupSettings settings) {
        this.settings = settings;
        simulation = new Simulation(seed);
        node = simulation.getNode(1);
        log = new InMemoryLog(simulation);
        startBroker();
        Endpoint endpoint = new Endpoint("broker-1", 9092);
        applyRecords(List.of(new MetadataRecord.PutBroker(
                new BrokerState(BROKER, new BrokerProfile(endpoint, endpoint, "", ""), true, false))));
    }

    /** Returns a fixture whose offsets topic exists. */
    public static CoordinatorFixture startCoordinator(long seed, GroupSettings settings) {
        CoordinatorFixture fixture = new CoordinatorFixture(seed, settings);
        fixture.call(new FindCoordinatorRequestData().setKey("group"), 3);
        return fixture;
    }

    public Uuid createTopic(String name, int partitionCount) {
        UUID topicId = new UUID(
                simulation.getRandom().nextLong(), simulation.getRandom().nextLong());
        applyRecords(describeTopic(topicId, name, partitionCount));
        return new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
    }

    public void deleteTopic(String name) {
        applyRecords(
                List.of(new MetadataRecord.RemoveTopic(image.findTopic(name).id())));
    }

    /** Deletes a topic as a controller does from feature version 4. */
    public void deleteTopicAndRecordName(String name, long endOffset) {
        applyRecords(List.of(
                new MetadataRecord.SetFeatureVersion(FeatureVersion.V4),
                new MetadataRecord.PutDeletedName(name, endOffset, image.getIndex() + 1),
                new MetadataRecord.RemoveTopic(image.findTopic(name).id())));
    }

    /** Hides a topic as a controller does, and returns it. */
    public Topic hideTopic(String name, long endOffset) {
        Topic topic = image.findTopic(name);
        long index = image.getIndex() + 1;
        applyRecords(List.of(
                new MetadataRecord.SetFeatureVersion(FeatureVersion.V4),
                new MetadataRecord.PutDeletedName(
                        name, endOffset, index, image.getDeletedNames().getDeletionIndex(name) + 1),
                new MetadataRecord.PutTopic(
                        topic.id(),
                        name,
                        topic.config(),
                        0,
                        topic.getUndeleteState().withDeletion(index, 1))));
        return topic;
    }

    /** Takes the result of {@link #hideTopic}. */
    public void undeleteTopic(Topic topic, String name) {
        UndeleteState state =
                topic.getUndeleteState().withUndeletion(image.getHistory().lastBarrier());
        applyRecords(List.of(new MetadataRecord.PutTopic(
                topic.id(),
                name,
                topic.config(),
                0,
                name.equals(topic.name()) ? state : state.withAlias(new UUID(6, image.getIndex())))));
    }

    /** Makes the following changes unstable, and returns the image that precedes them. */
    public MetadataImage addBarrier() {
        MetadataImage stableImage = image;
        long barrier = image.getHistory().lastBarrier();
        applyRecords(List.of(new MetadataRecord.SetBarriers(barrier + 1, barrier)));
        return stableImage;
    }

    public void stabilizeBarrier() {
        long barrier = image.getHistory().lastBarrier();
        applyRecords(List.of(new MetadataRecord.SetBarriers(barrier, barrier)));
    }

    /** Lets the coordinator act on the current image, and then undoes the changes since {@code stableImage}. */
    public void recoverMetadata(MetadataImage stableImage) {
        simulation.runForMs(1_000);
        image = stableImage.applyRecords(image.getIndex() + 1, List.of());
        restartBroker();
    }

    /** Continues with the same metadata in generation 1, as after {@code cluster recover}. */
    void beginGeneration() {
        image = image.applyRecords(Generations.getFirstIndex(1), List.of());
    }

    public List<DeletedOffset> listDeletedOffsets(String groupId) {
        CompletableFuture<Optional<List<DeletedOffset>>> result = new CompletableFuture<>();
        runtime.loop().execute(() -> coordinator.listDeletedOffsets(groupId, result::complete));
        return awaitResponse(result).orElseThrow();
    }

    /** Creates a topic as a controller does after a deletion. Before release 0.4.0, {@code firstOffset} was 0. */
    public void createSuccessor(String name, int partitionCount, int firstEpoch, long firstOffset, TopicConfig config) {
        UUID topicId = new UUID(5, image.getIndex());
        List<OffsetGap> gaps =
                firstOffset == 0 ? List.of() : List.of(OffsetGap.createInitialGap(firstEpoch, firstOffset));
        List<MetadataRecord> records =
                new ArrayList<>(List.of(new MetadataRecord.PutTopic(topicId, name, config, firstEpoch)));
        for (int index = 0; index < partitionCount; index++) {
            records.add(new MetadataRecord.PutPartition(
                    new PartitionId(topicId, index),
                    new PartitionState(
                            List.of(1), List.of(), BROKER, firstEpoch, 0, List.of(BROKER), null, -1, -1, 0, gaps)));
        }
        applyRecords(records);
    }

    static PartitionState createPartition(BrokerIncarnation leader) {
        return new PartitionState(
                List.of(leader.brokerId()), List.of(), leader, 0, 0, List.of(leader), null, -1, -1, 0, List.of());
    }

    static List<MetadataRecord> describeTopic(UUID topicId, String name, int partitionCount) {
        List<MetadataRecord> records = new ArrayList<>();
        records.add(new MetadataRecord.PutTopic(topicId, name, TopicConfig.DEFAULTS));
        for (int index = 0; index < partitionCount; index++) {
            records.add(new MetadataRecord.PutPartition(new PartitionId(topicId, index), PARTITION));
        }
        return records;
    }

    public void applyRecords(List<MetadataRecord> records) {
        MetadataImage previousImage = image;
        image = image.applyRecords(image.getIndex() + 1, records);
        metadataListener.accept(new MetadataUpdate(previousImage, image, records));
    }

    /** Starts a new leadership whose high watermark is as stale as it can be. */
    public void electLeader() {
        log.highWatermark = log.startOffset;
        leader = new InMemoryLeader(
                runtime.loop(),
                new PartitionId(image.findTopic(Topic.OFFSETS_TOPIC_NAME).id(), 0),
                log);
        leadershipListener.accept(leader.adapter);
    }

    public void failOver() {
        leader.endLeadership();
        electLeader();
    }

    void moveLeadershipToOtherBroker() {
        BrokerIncarnation successor = new BrokerIncarnation(2, 1);
        leader.endLeadership();
        applyRecords(List.of(
                new MetadataRecord.PutBroker(
                        new BrokerState(successor, image.findBroker(1).profile(), true, false)),
                new MetadataRecord.PutPartition(
                        new PartitionId(
                                image.findTopic(Topic.OFFSETS_TOPIC_NAME).id(), 0),
                        new PartitionState(
                                List.of(2, 1),
                                List.of(),
                                successor,
                                0,
                                0,
                                List.of(successor, BROKER),
                                null,
                                -1,
                                -1,
                                0,
                                List.of()))));
    }

    /** Replaces the process. No request may be pending. */
    public void restartBroker() {
        node.kill();
        startBroker();
        electLeader();
    }

    void finalizeUpgrade() {
        applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V2)));
    }

    public List<ListedGroup> listGroups() {
        return this.<ListGroupsResponseData>call(new ListGroupsRequestData(), 5).groups();
    }

    public static ConsumerGroupHeartbeatRequestData createJoin(String groupId, String memberId) {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(groupId)
                .setMemberId(memberId)
                .setRebalanceTimeoutMs(300_000)
                .setSubscribedTopicNames(List.of("events"))
                .setTopicPartitions(List.of());
    }

    public ConsumerGroupHeartbeatResponseData callHeartbeat(ConsumerGroupHeartbeatRequestData request) {
        return call(request, 1);
    }

    public Errors getHeartbeatError(ConsumerGroupHeartbeatRequestData request) {
        return Errors.forCode(callHeartbeat(request).errorCode());
    }

    public long getCount(String metricName) {
        return node.getMetrics().getCount(metricName);
    }

    @SuppressWarnings("unchecked")
    public <T extends ApiMessage> void send(ApiMessage request, int requestVersion, Consumer<T> callback) {
        ApiKeys api = ApiKeys.forId(request.apiKey());
        short version = (short) requestVersion;
        RequestContext context = createContext(api, version);
        ApiMessage decodedRequest = copyMessage(request, api.messageType.newRequest(), version);
        TopicFilter filter = request instanceof ConsumerGroupHeartbeatRequestData heartbeat
                ? filtersByMemberId.getOrDefault(heartbeat.memberId(), TopicFilter.ALLOW_ALL)
                : TopicFilter.ALLOW_ALL;
        int[] responseCount = {0};
        FakeRequestSource source = connection;
        runtime.loop()
                .execute(() ->
                        coordinator.handleRequest(context, decodedRequest, filter, groupClient, source, response -> {
                            assertThat(++responseCount[0]).isOne();
                            callback.accept((T) copyMessage(response, api.messageType.newResponse(), version));
                        }));
    }

    <T extends ApiMessage> CompletableFuture<T> send(ApiMessage request, int version) {
        CompletableFuture<T> response = new CompletableFuture<>();
        this.<T>send(request, version, response::complete);
        return response;
    }

    public <T extends ApiMessage> T call(ApiMessage request, int version) {
        return awaitResponse(this.<T>send(request, version));
    }

    public ApiMessage callTransactionApi(ApiMessage request, int version) {
        return awaitResponse(sendTransactionRequest(request, version));
    }

    CompletableFuture<ApiMessage> sendTransactionRequest(ApiMessage request, int version) {
        TransactionConnection connection = new TransactionConnection(
                createContext(ApiKeys.forId(request.apiKey()), (short) version), new CompletableFuture<>());
        runtime.loop()
                .execute(() -> coordinator
                        .getTransactionService()
                        .handleRequest(request, PartialFakes.adaptTo(TransactionService.Client.class, connection)));
        return connection.response();
    }

    public <T> T awaitResponse(CompletableFuture<T> response) {
        simulation.runUntil(response::isDone, 60_000);
        return response.join();
    }

    /** Sends the following requests on a new connection, and returns it. */
    FakeRequestSource openConnection() {
        simulation.runForMs(1);
        connection = new FakeRequestSource(
                new RequestSender(++lastConnectionId, runtime.loop().getMonotonicNanos()));
        return connection;
    }

    public boolean followsCoordinator() {
        return true;
    }

    public String getClientKey() {
        return "client";
    }

    public boolean repeatsOffsetsWithoutEpoch() {
        return clientRepeatsOffsetsWithoutEpoch;
    }

    public boolean listsConcurrently() {
        return false;
    }

    public boolean acceptsClusterListing() {
        return clientMergesListings;
    }

    public boolean mergesListings() {
        return clientMergesListings;
    }

    public BrokerIncarnation getIdentity() {
        return BROKER;
    }

    public MetadataImage getImage() {
        return image;
    }

    public void awaitStableMetadata(Runnable task) {
        task.run();
    }

    public void addMetadataListener(Consumer<MetadataUpdate> listener) {
        metadataListener = metadataListener.andThen(listener);
    }

    public void addLeadershipListener(Consumer<PartitionLeader> listener) {
        leadershipListener = listener;
    }

    public void sendRequest(ControllerRequest request, long timeoutMs, Consumer<ControllerReply> callback) {
        if (!controllerAvailable) {
            runtime.loop()
                    .scheduleMs(
                            timeoutMs,
                            () -> callback.accept(
                                    new ControllerReply.Failure(ControllerError.TIMED_OUT, "No controller.")));
            return;
        }
        runtime.loop().scheduleMs(1, () -> {
            if (request instanceof ControllerRequest.CreateTopic create) {
                applyRecords(describeTopic(create.topicId(), create.name(), create.partitionCount()));
                electLeader();
            } else if (!unappliedRecords.isEmpty()) {
                applyRecords(List.copyOf(unappliedRecords));
                unappliedRecords.clear();
            }
            callback.accept(new ControllerReply.Success());
        });
    }

    public RetentionChannel getRetentionChannel() {
        return retentionChannel;
    }

    public Participants getTransactionParticipants() {
        return new Participants(
                runtime, PartialFakes.adaptTo(ControllerChannel.class, this), new ShardCalls<>(), _ -> null);
    }

    private void startBroker() {
        runtime = node.start();
        metadataListener = _ -> {};
        retentionChannel = new RetentionChannel(
                runtime,
                PartialFakes.adaptTo(ControllerChannel.class, this),
                new ShardCalls<>(),
                bound -> bound == RetentionRequest.Bound.HIGH_WATERMARK ? Map.copyOf(highWatermarks) : Map.of());
        coordinator = new GroupCoordinator(
                runtime,
                settings,
                PartialFakes.adaptTo(ControllerChannel.class, this),
                PartialFakes.adaptTo(LocalReplicas.class, this));
    }

    private RequestContext createContext(ApiKeys api, short version) {
        return new RequestContext(
                new RequestHeader(api, version, "client", 0),
                "connection",
                InetAddress.getLoopbackAddress(),
                principal,
                new ListenerName(BrokerProfile.DEFAULT_LISTENER),
                SecurityProtocol.PLAINTEXT,
                ClientInformation.EMPTY,
                false);
    }

    private static ApiMessage copyMessage(ApiMessage source, ApiMessage target, short version) {
        target.read(MessageUtil.toByteBufferAccessor(source, version), version);
        return target;
    }
}
