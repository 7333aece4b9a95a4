package io.epochlog.cli.quarantine;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.quarantine.QuarantineReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Finds the partitions that have quarantined files or had a forced election, and collects why a result is incomplete. */
public final class QuarantineCatalog {
    private final ClusterView cluster;
    private final Selection selection;
    private final Map<PartitionId, List<QuarantineFile>> filesByPartition = new HashMap<>();
    /** WAL files and extents that are not split by partition yet. */
    private final List<QuarantineFile.Stored> sharedFiles = new ArrayList<>();

    private final Map<Integer, Set<String>> fileNamesByBrokerId = new HashMap<>();
    private final List<String> problems = new ArrayList<>();

    /** The options that select partitions and files. */
    public static final class Selection {
        @Parameters(index = "0", arity = "0..1", paramLabel = "TOPIC", description = "Topic name. Default: all topics.")
        @Nullable
        String topicName;

        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "PARTITION",
                description = "Partition index. Default: all.")
        @Nullable
        Integer partitionIndex;

        @Option(
                names = "--file",
                paramLabel = "FILE",
                description =
                        "Also read this copy of a quarantined file, which must have its original name. Repeatable.")
        List<Path> localFiles = new ArrayList<>();
    }

    /** Receives one partition. A {@code CommandException} becomes a problem, and the other partitions are still visited. */
    interface Visitor {
        void visitPartition(Topic topic, int partitionIndex, PartitionQuarantine quarantine) throws IOException;
    }

    public QuarantineCatalog(ClusterView cluster, Selection selection) {
        cluster.requireCurrentMetadata();
        this.cluster = cluster;
        this.selection = selection;
        for (Path path : selection.localFiles) {
            if (!Files.isRegularFile(path) || !addFile(new QuarantineFile.Local(path))) {
                throw new CommandException(
                        "--file " + path
                                + " is not a .batches or .segment file with TOPIC_ID-INDEX in its name, nor a .wal or .extent file");
            }
        }
        for (BrokerState broker : cluster.getBrokers()) {
            int brokerId = broker.identity().brokerId();
            addBrokerFiles(brokerId);
            for (int shardIndex : broker.profile().offlineShardIndexes()) {
                problems.add(
                        "cannot read a quarantine: shard " + shardIndex + " of broker " + brokerId + " is offline");
            }
        }
    }

    List<String> getProblems() {
        return problems;
    }

    void visitPartitions(Visitor visitor) {
        try (SharedFileSplitter splitter = new SharedFileSplitter()) {
            visitSelectedPartitions(visitor, splitter);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (selection.topicName == null) {
            cluster.visitHiddenTopics(this::reportHiddenTopic);
        }
        fileNamesByBrokerId.forEach((brokerId, fileNames) -> {
            if (!fileNames.containsAll(fetchFileNames(brokerId))) {
                problems.add("broker " + brokerId + " has quarantined further records meanwhile");
            }
        });
        filesByPartition.values().stream()
                .flatMap(List::stream)
                .filter(QuarantineFile.Local.class::isInstance)
                .forEach(file -> problems.add(
                        "--file " + file.getLocation() + " belongs to no selected partition of this cluster"));
    }

    /** R17: an operator who removed its files would lose records that an undeletion needs. */
    private void reportHiddenTopic(Topic topic) {
        if (ClusterView.selectPartitions(topic, null).stream()
                .anyMatch(index -> topic.partitions().get(index).lastForcedEpoch() >= 0
                        || !listFiles(topic, index).isEmpty())) {
            problems.add("the deleted topic " + topic.name()
                    + " can have quarantined records; undelete or purge it, and repeat this command");
        }
    }

    private void visitSelectedPartitions(Visitor visitor, SharedFileSplitter splitter) {
        cluster.visitTopics(selection.topicName == null ? List.of() : List.of(selection.topicName), topic -> {
            List<Integer> indexes = ClusterView.selectPartitions(topic, selection.partitionIndex).stream()
                    .filter(index -> topic.partitions().get(index).lastForcedEpoch() >= 0
                            || !listFiles(topic, index).isEmpty())
                    .toList();
            if (indexes.isEmpty()) {
                return;
            }
            IntFunction<OffsetGaps> gaps = cluster.fetchGaps(topic.name());
            for (int index : indexes) {
                if (topic.partitions().get(index).lastForcedEpoch() >= 0) {
                    splitSharedFiles(splitter);
                }
                String prefix = topic.name() + "-" + index + ": ";
                try {
                    PartitionState state = topic.partitions().get(index);
                    Map<Integer, ReplicaState> replicas =
                            cluster.fetchReplicas(topic, List.of(index)).getOrDefault(index, Map.of());
                    PartitionQuarantine quarantine = new PartitionQuarantine(
                            selectLeaderLog(topic, state, replicas), gaps.apply(index), listFiles(topic, index));
                    replicas.forEach((brokerId, replica) ->
                            quarantine.checkTruncation(brokerId, replica, state.lastForcedEpoch()));
                    state.replicas().stream()
                            .filter(brokerId -> !replicas.containsKey(brokerId))
                            .forEach(brokerId ->
                                    problems.add(prefix + "broker " + brokerId + " did not report its log"));
                    quarantine.getProblems().forEach(problem -> problems.add(prefix + problem));
                    visitor.visitPartition(topic, index, quarantine);
                } catch (CommandException | IOException e) {
                    problems.add(prefix + e.getMessage());
                }
                filesByPartition.remove(new PartitionId(topic.id(), index));
            }
        });
    }

    private void splitSharedFiles(SharedFileSplitter splitter) {
        for (QuarantineFile.Stored file : sharedFiles) {
            try {
                int unusableCount = splitter.splitFile(file, this::addPartitionFile);
                if (unusableCount > 0) {
                    problems.add(file.getLocation() + " has " + unusableCount
                            + " batches that are damaged or name no partition");
                }
            } catch (IOException e) {
                problems.add("cannot read " + file.getLocation() + ": " + e.getMessage());
            }
        }
        sharedFiles.clear();
    }

    /** Until its epoch starts, the leader of a forced election can still hold records that it will remove. */
    private static ReplicaState selectLeaderLog(
            Topic topic, PartitionState state, Map<Integer, ReplicaState> replicas) {
        ReplicaState log =
                state.leader() == null ? null : replicas.get(state.leader().brokerId());
        if (log == null || log.history().isEmpty() || log.history().getLast().epoch() < state.lastForcedEpoch()) {
            throw new CommandException("no leader serves the partition");
        }
        // R17: no Fetch returns hidden records. With remote storage, a Fetch also returns those below the local start.
        long startOffset = Math.max(
                topic.config().isRemoteStorageEnabled() ? 0 : log.logStartOffset(),
                Math.min(state.getVisibleStartOffset(), log.highWatermark()));
        return new ReplicaState(
                log.partitionId(),
                log.history(),
                startOffset,
                log.highWatermark(),
                log.logEndOffset(),
                log.durablePosition(),
                log.sizeBytes());
    }

    private List<QuarantineFile> listFiles(Topic topic, int index) {
        return filesByPartition.getOrDefault(new PartitionId(topic.id(), index), List.of());
    }

    private void addBrokerFiles(int brokerId) {
        List<String> fileNames = fetchFileNames(brokerId);
        fileNames.forEach(name -> addFile(new QuarantineFile.Remote(cluster, brokerId, name)));
        if (cluster.getFailure(brokerId) == null) {
            fileNamesByBrokerId.put(brokerId, Set.copyOf(fileNames));
        }
    }

    private List<String> fetchFileNames(int brokerId) {
        OperatorResponse response = cluster.askBroker(brokerId, new OperatorRequest.ListQuarantineFiles());
        if (response instanceof OperatorResponse.QuarantineFiles(List<String> fileNames)) {
            return fileNames;
        } else if (response instanceof OperatorResponse.Failure(String message)) {
            throw new CommandException("broker " + brokerId + ": " + message);
        }
        problems.add("cannot read a quarantine: " + cluster.getFailure(brokerId));
        return List.of();
    }

    /** Returns false for a file that holds no records. */
    @CanIgnoreReturnValue
    private boolean addFile(QuarantineFile.Stored file) {
        PartitionId partitionId = QuarantineReader.findPartitionId(file.getName());
        if (partitionId != null && file.getName().matches(".*\\.(batches|segment)")) {
            addPartitionFile(partitionId, file);
            return true;
        }
        return file.getName().matches(".*\\.(wal|extent)") && sharedFiles.add(file);
    }

    private void addPartitionFile(PartitionId partitionId, QuarantineFile file) {
        filesByPartition.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(file);
    }
}
