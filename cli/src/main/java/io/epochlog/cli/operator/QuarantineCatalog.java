package io.epochlog.cli.operator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.cli.CommandException;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.QuarantineReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Finds the partitions that have quarantined files or had a forced election, and collects why a result is incomplete. */
final class QuarantineCatalog {
    private final ClusterView cluster;
    private final Selection selection;
    private final Map<PartitionId, List<QuarantineFile>> filesByPartition = new HashMap<>();
    private final List<String> problems = new ArrayList<>();

    /** The options that select partitions and files. */
    static final class Selection {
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

    QuarantineCatalog(ClusterView cluster, Selection selection) {
        this.cluster = cluster;
        this.selection = selection;
        for (Path path : selection.localFiles) {
            if (!Files.isRegularFile(path) || !addFile(new QuarantineFile.Local(path))) {
                throw new CommandException(
                        "--file " + path + " is not a .batches or .segment file with TOPIC_ID-INDEX in its name");
            }
        }
        cluster.getBrokers().forEach(broker -> addBrokerFiles(broker.identity().brokerId()));
    }

    List<String> getProblems() {
        return problems;
    }

    void visitPartitions(Visitor visitor) {
        for (Topic topic : selection.topicName == null
                ? cluster.fetchAllTopics()
                : List.of(cluster.fetchTopic(selection.topicName))) {
            List<Integer> indexes = ClusterView.selectPartitions(topic, selection.partitionIndex).stream()
                    .filter(index -> topic.partitions().get(index).lastForcedEpoch() >= 0
                            || !listFiles(topic, index).isEmpty())
                    .toList();
            for (int index : indexes) {
                String prefix = topic.name() + "-" + index + ": ";
                try {
                    PartitionQuarantine quarantine = new PartitionQuarantine(
                            fetchLeaderLog(topic, index),
                            topic.partitions().get(index).getGaps(),
                            listFiles(topic, index));
                    quarantine.getProblems().forEach(problem -> problems.add(prefix + problem));
                    visitor.visitPartition(topic, index, quarantine);
                } catch (CommandException | IOException e) {
                    problems.add(prefix + e.getMessage());
                }
            }
        }
    }

    /** Until its epoch starts, the leader of a forced election can still hold records that it will remove. */
    private ReplicaState fetchLeaderLog(Topic topic, int index) {
        PartitionState state = topic.partitions().get(index);
        ReplicaState log = state.leader() == null
                ? null
                : cluster.fetchReplicas(topic, List.of(index))
                        .getOrDefault(index, Map.of())
                        .get(state.leader().brokerId());
        if (log == null || log.history().isEmpty() || log.history().getLast().epoch() < state.lastForcedEpoch()) {
            throw new CommandException("no leader serves the partition");
        }
        return log;
    }

    private List<QuarantineFile> listFiles(Topic topic, int index) {
        return filesByPartition.getOrDefault(new PartitionId(topic.id(), index), List.of());
    }

    private void addBrokerFiles(int brokerId) {
        OperatorResponse response = cluster.askBroker(brokerId, new OperatorRequest.ListQuarantineFiles());
        if (response instanceof OperatorResponse.QuarantineFiles(List<String> fileNames)) {
            fileNames.forEach(name -> addFile(new QuarantineFile.Remote(cluster, brokerId, name)));
        } else if (response instanceof OperatorResponse.Failure(String message)) {
            throw new CommandException("broker " + brokerId + ": " + message);
        } else {
            problems.add("cannot read a quarantine: " + cluster.getFailure(brokerId));
        }
    }

    /** Returns false for a file that does not hold the records of one partition. */
    @CanIgnoreReturnValue
    private boolean addFile(QuarantineFile file) {
        PartitionId partitionId = QuarantineReader.findPartitionId(file.getName());
        return partitionId != null
                && file.getName().matches(".*\\.(batches|segment)")
                && filesByPartition
                        .computeIfAbsent(partitionId, _ -> new ArrayList<>())
                        .add(file);
    }
}
