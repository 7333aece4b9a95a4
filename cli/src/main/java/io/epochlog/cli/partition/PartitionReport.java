package io.epochlog.cli.partition;

import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.epoch.EpochEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A partition's metadata and what each replica holds.
 *
 * @param leader null while the partition has no live leader
 */
public record PartitionReport(
        String topic,
        int partition,
        @Nullable Integer leader,
        int epoch,
        int lastForcedEpoch,
        int lastRecoveryEpoch,
        List<Replica> replicas) {
    /** A replica's part in the partition. {@code STALE_ISR} is a recorded ISR member that has died or restarted. */
    enum Role {
        LEADER,
        IN_SYNC,
        STALE_ISR,
        OUT_OF_SYNC
    }

    /** {@code log} is null if the broker did not report one, and {@code error} then says why. */
    record Replica(
            int brokerId,
            int shard,
            Role role,
            @Nullable Log log,
            @Nullable String error) {}

    record Log(
            List<EpochEntry> history,
            long logStartOffset,
            long highWatermark,
            long logEndOffset,
            LogPosition durablePosition,
            long sizeBytes) {}

    static List<PartitionReport> fetchReports(ClusterView cluster, Topic topic, List<Integer> partitionIndexes) {
        List<PartitionReport> reports = new ArrayList<>();
        cluster.fetchReplicas(topic, partitionIndexes).forEach((index, statesByBrokerId) -> {
            PartitionState state = topic.partitions().get(index);
            Integer leaderId = state.leader() != null && cluster.isLive(state.leader())
                    ? state.leader().brokerId()
                    : null;
            List<Replica> replicas = new ArrayList<>();
            for (int brokerId : state.replicas()) {
                Role role =
                        Objects.equals(leaderId, brokerId) ? Role.LEADER : findFollowerRole(cluster, state, brokerId);
                ReplicaState log = statesByBrokerId.get(brokerId);
                replicas.add(
                        log == null
                                ? new Replica(
                                        brokerId,
                                        state.getShardIndex(brokerId),
                                        role,
                                        null,
                                        Objects.requireNonNullElse(
                                                cluster.getFailure(brokerId),
                                                cluster.getBroker(brokerId)
                                                                .profile()
                                                                .isShardOnline(state.getShardIndex(brokerId))
                                                        ? "broker " + brokerId + " holds no replica"
                                                        : "shard " + state.getShardIndex(brokerId) + " of broker "
                                                                + brokerId + " is offline"))
                                : new Replica(
                                        brokerId,
                                        state.getShardIndex(brokerId),
                                        role,
                                        new Log(
                                                log.history(),
                                                log.logStartOffset(),
                                                log.highWatermark(),
                                                log.logEndOffset(),
                                                log.durablePosition(),
                                                log.sizeBytes()),
                                        null));
            }
            reports.add(new PartitionReport(
                    topic.name(),
                    index,
                    leaderId,
                    state.epoch(),
                    state.lastForcedEpoch(),
                    state.lastRecoveryEpoch(),
                    replicas));
        });
        return reports;
    }

    /** Shows one column per replica, and one row for each of the last {@code maxEpochCount} epochs. */
    String formatText(int maxEpochCount) {
        List<String> headers = new ArrayList<>(List.of("BROKER"));
        replicas.forEach(replica -> headers.add(Integer.toString(replica.brokerId())));
        Table table = new Table(headers.toArray(String[]::new));
        addRow(
                table,
                "role",
                replica ->
                        replica.role().name().toLowerCase(java.util.Locale.ROOT).replace('_', ' '));
        if (replicas.stream().anyMatch(replica -> replica.shard() > 0)) {
            addRow(table, "shard", Replica::shard);
        }
        List<Integer> epochs = replicas.stream()
                .map(Replica::log)
                .filter(Objects::nonNull)
                .flatMap(log -> log.history().stream())
                .map(EpochEntry::epoch)
                .distinct()
                .sorted()
                .toList();
        int hiddenCount = Math.max(0, epochs.size() - Math.max(0, maxEpochCount));
        for (int shownEpoch : epochs.subList(hiddenCount, epochs.size())) {
            addLogRow(table, "epoch " + shownEpoch, log -> formatEpochRange(log, shownEpoch));
        }
        addLogRow(table, "log start", Log::logStartOffset);
        addLogRow(table, "high watermark", Log::highWatermark);
        addLogRow(table, "log end", Log::logEndOffset);
        addLogRow(table, "durable epoch:offset", Log::durablePosition);
        addLogRow(table, "size in bytes", Log::sizeBytes);
        StringBuilder text = new StringBuilder("%s-%d: epoch %d, %s"
                .formatted(topic, partition, epoch, leader == null ? "no leader" : "leader " + leader));
        text.append(lastForcedEpoch < 0 ? "" : ", last forced election in epoch " + lastForcedEpoch)
                .append('\n')
                .append(table);
        text.append(hiddenCount == 0 ? "" : "\n" + hiddenCount + " earlier epochs are not shown (see --epochs)");
        replicas.stream()
                .map(Replica::error)
                .filter(Objects::nonNull)
                .forEach(error -> text.append('\n').append(error));
        return text.toString();
    }

    private static Role findFollowerRole(ClusterView cluster, PartitionState state, int brokerId) {
        return state.isr().stream()
                .filter(member -> member.brokerId() == brokerId)
                .findFirst()
                .map(member -> cluster.isLive(member) ? Role.IN_SYNC : Role.STALE_ISR)
                .orElse(Role.OUT_OF_SYNC);
    }

    private static String formatEpochRange(Log log, int epoch) {
        List<EpochEntry> history = log.history();
        for (int index = 0; index < history.size(); index++) {
            if (history.get(index).epoch() == epoch) {
                long endOffset =
                        index + 1 < history.size() ? history.get(index + 1).startOffset() : log.logEndOffset();
                return "[" + history.get(index).startOffset() + "," + endOffset + ")";
            }
        }
        return "";
    }

    private void addLogRow(Table table, String label, Function<Log, Object> value) {
        addRow(table, label, replica -> replica.log() == null ? "?" : value.apply(replica.log()));
    }

    private void addRow(Table table, String label, Function<Replica, Object> value) {
        List<Object> cells = new ArrayList<>(List.of(label));
        replicas.forEach(replica -> cells.add(value.apply(replica)));
        table.addRow(cells.toArray());
    }
}
