package io.epochlog.cli.cluster;

import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * P2: compares the committed batches of one partition's replicas by checksum. Replicas hold different ranges, since they
 * lag and retention runs, so each offset is compared among all replicas that hold it. Offsets that were committed after
 * the replicas were described are left out.
 */
final class PartitionVerifier {
    private static final int STEP_BYTES = 4 << 20;

    private final ClusterView cluster;
    private final PartitionId partitionId;
    private final OffsetGaps gaps;
    private final Map<Integer, OffsetRange> rangesByBrokerId = new TreeMap<>();
    private final List<String> skippedReplicas = new ArrayList<>();
    private long comparedRecordCount;
    private long comparedBytes;

    /**
     * Replicas disagree first in a batch that starts between {@code firstOffset} and {@code lastOffset}. The two are equal
     * unless a replica became unreadable during the search.
     *
     * @param brokerGroups the brokers, grouped by what they hold there
     */
    record Difference(long firstOffset, long lastOffset, List<List<Integer>> brokerGroups) {}

    /** {@code skippedReplicas} says why a replica could not be compared. */
    record Result(
            long comparedRecordCount,
            long comparedBytes,
            @Nullable Difference difference,
            List<String> skippedReplicas) {}

    /** One replica's answer. {@code pass} is null outside a compacted range. */
    private record Step(@Nullable Pass pass, long endOffset, long recordCount, long sizeBytes, long checksum) {}

    private record Pass(long point, long horizon, boolean complete) {}

    private record OffsetRange(long startOffset, long endOffset) {}

    PartitionVerifier(
            ClusterView cluster,
            PartitionId partitionId,
            OffsetGaps gaps,
            PartitionState state,
            Map<Integer, ReplicaState> replicas) {
        this.cluster = cluster;
        this.gaps = gaps;
        this.partitionId = partitionId;
        long committedOffset = replicas.values().stream()
                .mapToLong(ReplicaState::highWatermark)
                .reduce(0, Math::max);
        for (int brokerId : state.replicas()) {
            ReplicaState replica = replicas.get(brokerId);
            if (replica == null) {
                skipReplica(brokerId, "holds no replica");
            } else {
                rangesByBrokerId.put(brokerId, new OffsetRange(replica.logStartOffset(), replica.highWatermark()));
                // An ISR member can seem behind only because it was described first.
                if (replica.logEndOffset() < committedOffset
                        && state.isr().stream().noneMatch(member -> member.brokerId() == brokerId)) {
                    skippedReplicas.add("broker " + brokerId + " is not in sync, and lacks committed records");
                }
            }
        }
    }

    Result compareReplicas() {
        long offset = 0;
        for (long boundary = findBoundary(offset); boundary != Long.MAX_VALUE; boundary = findBoundary(offset)) {
            List<Integer> brokerIds = findHolders(offset);
            if (brokerIds.size() < 2) {
                offset = boundary;
                continue;
            }
            Map<Step, List<Integer>> groups = fetchChecksums(brokerIds, offset, boundary);
            if (groups == null) {
                continue; // A replica's range has shrunk.
            }
            if (groups.size() > 1) {
                return new Result(
                        comparedRecordCount, comparedBytes, findDifference(brokerIds, offset, groups), skippedReplicas);
            }
            Step checksum = groups.keySet().iterator().next();
            comparedRecordCount += checksum.recordCount();
            comparedBytes += checksum.sizeBytes();
            offset = checksum.endOffset();
        }
        return new Result(comparedRecordCount, comparedBytes, null, skippedReplicas);
    }

    /** Binary search in a step whose checksums differ. */
    private Difference findDifference(List<Integer> brokerIds, long startOffset, Map<Step, List<Integer>> stepGroups) {
        Map<Step, List<Integer>> differingGroups = stepGroups;
        long firstOffset = startOffset;
        long lastOffset =
                stepGroups.keySet().stream().mapToLong(Step::endOffset).min().orElseThrow() - 1;
        while (firstOffset < lastOffset) {
            long middleOffset = firstOffset + (lastOffset - firstOffset) / 2;
            Map<Step, List<Integer>> groups = fetchChecksums(brokerIds, firstOffset, middleOffset + 1);
            if (groups == null) {
                break;
            }
            if (groups.size() > 1) {
                differingGroups = groups;
                lastOffset = middleOffset;
            } else {
                firstOffset = groups.keySet().iterator().next().endOffset();
            }
        }
        return new Difference(firstOffset, Math.max(firstOffset, lastOffset), List.copyOf(differingGroups.values()));
    }

    /** Groups the brokers by checksum. Returns null after shrinking the range of a replica that cannot supply one. */
    private @Nullable Map<Step, List<Integer>> fetchChecksums(
            List<Integer> brokerIds, long startOffset, long endOffset) {
        Map<Step, List<Integer>> groups = new LinkedHashMap<>();
        for (int brokerId : brokerIds) {
            OperatorResponse response = cluster.askBroker(
                    brokerId, new OperatorRequest.ChecksumRange(partitionId, startOffset, endOffset, STEP_BYTES));
            Step checksum = convertResponse(response, startOffset);
            if (checksum != null) {
                groups.computeIfAbsent(checksum, _ -> new ArrayList<>()).add(brokerId);
                continue;
            }
            if (response instanceof OperatorResponse.RangeUnavailable bounds && bounds.logStartOffset() > startOffset) {
                rangesByBrokerId.computeIfPresent(
                        brokerId, (_, range) -> new OffsetRange(bounds.logStartOffset(), range.endOffset()));
            } else {
                skipReplica(brokerId, "cannot read committed offsets from " + startOffset);
            }
            return null;
        }
        return skipIncomparableRange(groups.keySet()) ? null : groups;
    }

    private @Nullable Step convertResponse(@Nullable OperatorResponse response, long startOffset) {
        return switch (response) {
            case OperatorResponse.Checksum(long endOffset, long sizeBytes, long checksum) ->
                new Step(null, endOffset, gaps.countRecords(startOffset, endOffset), sizeBytes, checksum);
            case OperatorResponse.RecordChecksum records ->
                new Step(
                        new Pass(records.point(), records.horizon(), true),
                        records.endOffset(),
                        records.recordCount(),
                        records.sizeBytes(),
                        records.checksum());
            case OperatorResponse.Compacting(long point) -> new Step(new Pass(point, 0, false), point, 0, 0, 0);
            case null, default -> null;
        };
    }

    /** T22: only equal, complete passes give equal records. Returns whether the steps have others. */
    private boolean skipIncomparableRange(Set<Step> steps) {
        List<Pass> passes =
                steps.stream().map(Step::pass).filter(Objects::nonNull).toList();
        if (passes.isEmpty()
                || (passes.size() == steps.size()
                        && passes.stream().allMatch(pass -> pass.complete() && pass.equals(passes.getFirst())))) {
            return false;
        }
        long point = passes.stream().mapToLong(Pass::point).max().orElseThrow();
        rangesByBrokerId.replaceAll(
                (_, range) -> new OffsetRange(Math.max(point, range.startOffset()), range.endOffset()));
        skippedReplicas.add("the compacted range, because a compaction pass is in progress");
        return true;
    }

    private List<Integer> findHolders(long offset) {
        return rangesByBrokerId.entrySet().stream()
                .filter(entry -> entry.getValue().startOffset() <= offset
                        && offset < entry.getValue().endOffset())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the first offset above {@code offset} where the set of holders changes, or the maximum value. */
    private long findBoundary(long offset) {
        long boundary = Long.MAX_VALUE;
        for (OffsetRange range : rangesByBrokerId.values()) {
            if (range.endOffset() > Math.max(offset, range.startOffset())) {
                boundary = Math.min(boundary, range.startOffset() > offset ? range.startOffset() : range.endOffset());
            }
        }
        return boundary;
    }

    private void skipReplica(int brokerId, String problem) {
        rangesByBrokerId.remove(brokerId);
        skippedReplicas.add(
                Objects.requireNonNullElse(cluster.getFailure(brokerId), "broker " + brokerId + " " + problem));
    }
}
