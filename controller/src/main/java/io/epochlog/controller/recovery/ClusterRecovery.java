package io.epochlog.controller.recovery;

import io.epochlog.controller.protocol.RecordList;
import io.epochlog.controller.protocol.RecoveryMessage;
import io.epochlog.controller.protocol.RecoveryMessage.StoredImage;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.LogEntry;
import io.epochlog.metadata.BrokerQuorum;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataHistory;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.raft.OfflineLog;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * R16: rebuilds a stopped controller's log from the brokers' copies of the metadata. It finds the brokers, has a majority
 * promise a new generation, and installs their newest image. Each run takes a new generation, so an interrupted one is
 * simply repeated. Confined to the state thread, which it blocks for disk access: nothing else runs on the node.
 */
public final class ClusterRecovery {
    /** Images of one history are ordered by index alone. Of two branches, the one with acknowledged changes wins. */
    private static final Comparator<StoredImage> IMAGE_ORDER = Comparator.<StoredImage>comparingInt(
                    stored -> Generations.extractFromIndex(stored.imageIndex()))
            .thenComparingLong(StoredImage::stableBarrier)
            .thenComparingLong(StoredImage::imageIndex);

    private final NodeRuntime runtime;
    private final Options options;
    private final OfflineLog log;
    private final MetadataImage localImage;
    /** Includes the last entry, because a majority of brokers persists a barrier before any entry marks it stable. */
    private final long localStableBarrier;

    private final CompletableFuture<Result> result;
    private final Set<Map.Entry<Integer, Endpoint>> queriedNodes = new HashSet<>();
    /** The brokers that answered with an image. */
    private final Map<Integer, Endpoint> endpoints = new TreeMap<>();

    private final Map<Integer, StoredImage> storedImages = new TreeMap<>();
    /** The brokers that answered without an image. */
    private final Set<Integer> emptyBrokerIds = new HashSet<>();

    private ClusterRecovery(NodeRuntime runtime, Options options, CompletableFuture<Result> result) throws IOException {
        this.result = result;
        this.runtime = runtime;
        this.options = options;
        log = new OfflineLog(runtime.disk(), runtime.nodeId(), options.controllers(), options.raft());
        ControllerState state = log.getSnapshot().hasRemaining()
                ? ControllerState.restoreFrom(log.getSnapshot())
                : new ControllerState();
        NavigableMap<Long, ByteBuffer> entries = log.listEntries();
        // A controller appends an entry only after the previous one has committed, so only the last can be uncommitted.
        Map.Entry<Long, ByteBuffer> lastEntry = entries.pollLastEntry();
        entries.entrySet().forEach(entry -> replayEntry(state, entry));
        localImage = state.getImage();
        if (lastEntry != null) {
            replayEntry(state, lastEntry);
        }
        localStableBarrier = state.getImage().getHistory().stableBarrier();
    }

    private static void replayEntry(ControllerState state, Map.Entry<Long, ByteBuffer> entry) {
        state.replayRecords(
                entry.getKey(), LogEntry.decodeEntry(entry.getValue()).records());
    }

    /** Any thread may call this. The result fails with {@link OperatorException} if the recovery is not possible now. */
    public static CompletableFuture<Result> recoverMetadata(NodeRuntime runtime, Options options) {
        CompletableFuture<Result> result = new CompletableFuture<>();
        runtime.loop().execute(() -> {
            try {
                ClusterRecovery recovery = new ClusterRecovery(runtime, options, result);
                recovery.discoverBrokers(recovery.listKnownNodes());
            } catch (IOException e) {
                result.completeExceptionally(describeDiskFailure(e));
            } catch (OperatorException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private static OperatorException describeDiskFailure(IOException cause) {
        return new OperatorException("cannot access the controller's data directory: " + cause.getMessage(), cause);
    }

    private Map<Integer, Endpoint> listKnownNodes() {
        Map<Integer, Endpoint> nodes = new TreeMap<>(options.controllers());
        nodes.remove(runtime.nodeId());
        localImage
                .getBrokers()
                .forEach(broker ->
                        nodes.put(broker.identity().brokerId(), broker.profile().peerEndpoint()));
        nodes.putAll(options.brokers());
        return nodes;
    }

    /** Repeats until the newest image names no further broker. */
    private void discoverBrokers(Map<Integer, Endpoint> nodes) {
        nodes.forEach((nodeId, endpoint) -> queriedNodes.add(Map.entry(nodeId, endpoint)));
        queryNodes(nodes, new RecoveryMessage.Query(0, false), answers -> {
            storedImages.putAll(answers);
            answers.keySet().forEach(brokerId -> endpoints.put(brokerId, Objects.requireNonNull(nodes.get(brokerId))));
            if (storedImages.isEmpty() && areAllBrokersLost()) {
                installImage(selectGeneration(), runtime.nodeId(), localImage);
                return;
            }
            checkAnswers();
            Map<Integer, Endpoint> remainingNodes =
                    new TreeMap<>(selectNewest().getValue().brokerEndpoints());
            remainingNodes
                    .entrySet()
                    .removeIf(node -> endpoints.containsKey(node.getKey()) || queriedNodes.contains(node));
            if (remainingNodes.isEmpty()) {
                checkMajority(storedImages.keySet(), "answered with a copy of the metadata");
                persistPreviousGeneration(selectGeneration());
            } else {
                discoverBrokers(remainingNodes);
            }
        });
    }

    private boolean areAllBrokersLost() {
        return localImage.getFeatureVersion() >= FeatureVersion.V2
                && !localImage.getBrokers().isEmpty()
                && localImage.getBrokers().stream()
                        .allMatch(broker -> options.lostBrokerIds()
                                .contains(broker.identity().brokerId()));
    }

    private int selectGeneration() {
        int generation = 1
                + storedImages.values().stream()
                        .mapToInt(StoredImage::highestGeneration)
                        .reduce(localImage.getGeneration(), Math::max);
        if (generation > Generations.MAX_GENERATION) {
            throw new OperatorException(
                    "generation=" + generation + " exceeds the limit of " + Generations.MAX_GENERATION);
        }
        return generation;
    }

    /**
     * A majority must know {@code generation - 1} before any broker promises {@code generation}. Otherwise interrupted runs
     * could raise one broker above the generation of a later run without it, and that broker would halt the controllers.
     */
    private void persistPreviousGeneration(int generation) {
        queryNodes(endpoints, new RecoveryMessage.Query(generation - 1, false), answers -> {
            checkMajority(answers.keySet(), "persisted generation=" + (generation - 1));
            collectPromises(generation);
        });
    }

    /** A broker that has promised takes no further change from the old controllers, so none can become stable unseen. */
    private void collectPromises(int generation) {
        queryNodes(endpoints, new RecoveryMessage.Query(generation, false), answers -> {
            answers.values().removeIf(answer -> !answer.promised());
            if (answers.isEmpty()) {
                throw new OperatorException("no broker persisted generation=" + generation
                        + "; run the command again, on one controller only");
            }
            storedImages.clear();
            storedImages.putAll(answers);
            checkMajority(storedImages.keySet(), "persisted generation=" + generation);
            fetchImage(
                    generation,
                    selectNewest().getKey(),
                    selectNewest().getValue().imageIndex());
        });
    }

    private void fetchImage(int generation, int brokerId, long imageIndex) {
        queryNodes(
                Map.of(brokerId, Objects.requireNonNull(endpoints.get(brokerId))),
                new RecoveryMessage.Query(0, true),
                answers -> {
                    StoredImage answer = answers.get(brokerId);
                    if (answer == null || answer.imageIndex() != imageIndex) {
                        throw new OperatorException(
                                "brokerId=" + brokerId + " did not send its metadata; run the command again");
                    }
                    MetadataImage image = MetadataImage.EMPTY;
                    for (ByteBuffer payload : answer.recordLists()) {
                        image = image.applyRecords(
                                imageIndex, RecordList.decodePayload(payload).records());
                    }
                    installNewestImage(generation, brokerId, image);
                });
    }

    /** If brokers or their copies are lost, the others can lack acknowledged changes that this controller still has. */
    private void installNewestImage(int generation, int brokerId, MetadataImage image) {
        boolean localImageNewer = localImage.getGeneration() == image.getGeneration() && localImage.descendsFrom(image);
        if (localImageNewer && !options.lostBrokerIds().isEmpty()) {
            installImage(generation, runtime.nodeId(), localImage);
        } else if (localImageNewer && localStableBarrier > image.getHistory().lastBarrier()) {
            // The members of the local image have no copies left, so those that promised the generation replace them.
            installImage(
                    generation,
                    runtime.nodeId(),
                    localImage.applyRecords(
                            localImage.getIndex(),
                            List.of(new MetadataRecord.SetBrokerQuorum(
                                    image.getHistory().quorum()))));
        } else {
            installImage(generation, brokerId, image);
        }
    }

    private void installImage(int generation, int sourceNodeId, MetadataImage image) {
        try {
            log.installSnapshot(
                    generation,
                    Generations.getFirstIndex(generation),
                    RecoverySnapshot.encodeSnapshot(
                            image,
                            RecoverySnapshot.Counters.selectFor(
                                    generation,
                                    runtime.loop().getWallClockMs(),
                                    runtime.random().nextInt()),
                            options.lostBrokerIds(),
                            getHighestRecoveryBarrier()));
        } catch (IOException e) {
            throw describeDiskFailure(e);
        }
        List<Integer> absentIds = image.getBrokers().stream()
                .map(broker -> broker.identity().brokerId())
                .filter(brokerId -> !storedImages.containsKey(brokerId))
                .toList();
        result.complete(new Result(generation, sourceNodeId, image, absentIds));
    }

    private void checkAnswers() {
        if (storedImages.isEmpty()) {
            throw new OperatorException(
                    "no broker answered with a copy of the metadata. Start the brokers, and name at least one with --brokers ID@HOST:PEER_PORT."
                            + " They must list node.id=" + runtime.nodeId()
                            + " in their setting controllers, and they keep a copy only from feature version 2 on");
        }
        UUID clusterId = Objects.requireNonNullElse(
                localImage.getClusterId(), selectNewest().getValue().clusterId());
        storedImages.forEach((brokerId, stored) -> {
            if (!stored.clusterId().equals(clusterId)) {
                throw new OperatorException(
                        "brokerId=" + brokerId + " belongs to clusterId=" + stored.clusterId() + ", but "
                                + (localImage.getClusterId() != null
                                        ? "this controller's data directory"
                                        : "brokerId=" + selectNewest().getKey())
                                + " belongs to clusterId=" + clusterId
                                + ". Stop the nodes of the cluster that is not to be recovered, move their data directories away, and run the command again");
            }
            if (options.lostBrokerIds().contains(brokerId)) {
                throw new OperatorException(
                        "brokerId=" + brokerId + " is named in --lost-brokers, but it runs and has its metadata");
            }
        });
    }

    private void checkMajority(Set<Integer> answeredIds, String action) {
        Set<Integer> brokerIds = selectNewest().getValue().brokerEndpoints().keySet();
        if (!brokerIds.containsAll(options.lostBrokerIds())) {
            throw new OperatorException(
                    "--lost-brokers=" + options.lostBrokerIds() + " are not all among brokers " + brokerIds);
        }
        BrokerQuorum quorum = selectNewest()
                .getValue()
                .quorum()
                .withDefaultMembers(List.copyOf(brokerIds))
                .removeMembers(options.lostBrokerIds()::contains);
        if (!quorum.hasMajority(answeredIds::contains)) {
            throw new OperatorException(
                    "a recovery needs a majority of brokers " + quorum.listBrokerIds() + ", but only "
                            + answeredIds + " " + action
                            + ". Start the others or, if their disks are lost, name them with --lost-brokers; then run the command again");
        }
        // Two brokers can have acknowledged records on their own, after the others were declared lost.
        List<Integer> silentIds = quorum.listBrokerIds().stream()
                .filter(brokerId -> !answeredIds.contains(brokerId) && !emptyBrokerIds.contains(brokerId))
                .toList();
        if (silentIds.size() >= 2) {
            throw new OperatorException(
                    "brokers " + silentIds + " did not answer, and may have newer metadata than brokers "
                            + answeredIds
                            + ". Start them or, if their disks are lost, name them with --lost-brokers; then run the command again");
        }
    }

    private Map.Entry<Integer, StoredImage> selectNewest() {
        long recoveryBarrier = getHighestRecoveryBarrier();
        Comparator<StoredImage> completeImageOrder = Comparator.comparing(stored -> !MetadataHistory.lacksBarrier(
                Generations.extractFromIndex(stored.imageIndex()), stored.stableBarrier(), recoveryBarrier));
        return Collections.max(
                storedImages.entrySet(), Map.Entry.comparingByValue(completeImageOrder.thenComparing(IMAGE_ORDER)));
    }

    private long getHighestRecoveryBarrier() {
        return storedImages.values().stream()
                .mapToLong(StoredImage::recoveryBarrier)
                .max()
                .orElse(0);
    }

    private void queryNodes(
            Map<Integer, Endpoint> nodes, RecoveryMessage.Query query, Consumer<Map<Integer, StoredImage>> nextStep) {
        QueryRound.queryNodes(runtime, nodes, query, options.timeoutMs(), answers -> {
            try {
                answers.forEach((nodeId, answer) -> {
                    if (answer instanceof RecoveryMessage.NoImage) {
                        emptyBrokerIds.add(nodeId);
                    }
                });
                nextStep.accept(selectStoredImages(answers));
            } catch (OperatorException e) {
                result.completeExceptionally(e);
            }
        });
    }

    private static Map<Integer, StoredImage> selectStoredImages(Map<Integer, RecoveryMessage> answers) {
        Map<Integer, StoredImage> images = new TreeMap<>();
        answers.forEach((nodeId, answer) -> {
            if (answer instanceof StoredImage stored) {
                images.put(nodeId, stored);
            } else if (answer instanceof RecoveryMessage.ControllerRunning) {
                throw new OperatorException("controller " + nodeId + " is running; stop all controllers first");
            }
        });
        return images;
    }

    /**
     * The operator's input.
     *
     * @param brokers peer endpoints by node ID; one suffices, and none if the controller's own log names a running broker
     * @param lostBrokerIds brokers whose disks are gone, and that therefore leave the majority
     * @param timeoutMs how long each step waits for the nodes to answer
     */
    public record Options(
            Map<Integer, Endpoint> controllers,
            RaftSettings raft,
            Map<Integer, Endpoint> brokers,
            Set<Integer> lostBrokerIds,
            long timeoutMs) {}

    /** {@code image} came from {@code sourceNodeId}, and {@code absentBrokerIds} took no part. */
    public record Result(int generation, int sourceNodeId, MetadataImage image, List<Integer> absentBrokerIds) {}
}
