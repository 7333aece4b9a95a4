package io.epochlog.systemtests.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks positions, commits and end offsets in real-time order: no answer may predate an earlier acknowledgement. */
final class OffsetChecker {
    private final Findings findings;
    private final Map<Integer, Long> knownEndOffsets = new HashMap<>();
    private final Map<ClientPartition, Long> acknowledgedCommits = new HashMap<>();
    private final Map<ClientPartition, Set<Long>> sentCommits = new HashMap<>();
    private final Map<ClientPartition, Long> groupFetchedEndOffsets = new HashMap<>();
    private final Map<ClientPartition, Long> nextOffsets = new HashMap<>();
    /** The acknowledged commit at each assignment whose first fetch is outstanding. */
    private final Map<ClientPartition, Long> minResumeOffsets = new HashMap<>();

    private final Map<String, QueryStart> queryStarts = new HashMap<>();

    private record QueryStart(Map<Integer, Long> endOffsets, Map<ClientPartition, Long> commits) {}

    OffsetChecker(Findings findings) {
        this.findings = findings;
    }

    void checkEvent(Event event) {
        switch (event.type()) {
            case ACKNOWLEDGE -> knownEndOffsets.merge(event.partition(), event.offset() + 1, Math::max);
            case ASSIGN ->
                minResumeOffsets.put(
                        ClientPartition.fromClient(event),
                        acknowledgedCommits.getOrDefault(ClientPartition.fromGroup(event), 0L));
            case FETCH -> checkFetch(event);
            case COMMIT ->
                sentCommits
                        .computeIfAbsent(ClientPartition.fromGroup(event), _ -> new HashSet<>())
                        .add(event.offset());
            case COMMIT_ACKNOWLEDGE ->
                acknowledgedCommits.merge(ClientPartition.fromGroup(event), event.offset(), Math::max);
            case QUERY ->
                queryStarts.put(
                        event.client(),
                        new QueryStart(new HashMap<>(knownEndOffsets), new HashMap<>(acknowledgedCommits)));
            case COMMITTED_OFFSET -> checkCommittedOffset(event);
            case END_OFFSET -> checkEndOffset(event);
            default -> {}
        }
    }

    private void checkFetch(Event fetch) {
        Long minResumeOffset = minResumeOffsets.remove(ClientPartition.fromClient(fetch));
        long groupEndOffset = groupFetchedEndOffsets.getOrDefault(ClientPartition.fromGroup(fetch), 0L);
        long nextOffset = nextOffsets.getOrDefault(ClientPartition.fromClient(fetch), 0L);
        if (minResumeOffset == null ? fetch.offset() != nextOffset : fetch.offset() > groupEndOffset) {
            findings.addViolation(
                    Violation.OFFSET_DISCONTINUITY,
                    fetch,
                    "nextOffset=" + nextOffset + " groupEndOffset=" + groupEndOffset);
        }
        if (minResumeOffset != null && fetch.offset() < minResumeOffset) {
            findings.addViolation(Violation.LOST_COMMIT, fetch, "acknowledgedCommit=" + minResumeOffset);
        }
        nextOffsets.put(ClientPartition.fromClient(fetch), fetch.offset() + 1);
        groupFetchedEndOffsets.merge(ClientPartition.fromGroup(fetch), fetch.offset() + 1, Math::max);
        knownEndOffsets.merge(fetch.partition(), fetch.offset() + 1, Math::max);
    }

    private void checkCommittedOffset(Event result) {
        ClientPartition key = ClientPartition.fromGroup(result);
        long minOffset = getQueryStart(result).commits().getOrDefault(key, 0L);
        if (result.offset() < minOffset) {
            findings.addViolation(Violation.LOST_COMMIT, result, "acknowledgedCommit=" + minOffset);
        }
        if (result.offset() != 0 && !sentCommits.getOrDefault(key, Set.of()).contains(result.offset())) {
            findings.addViolation(Violation.UNKNOWN_COMMIT, result, "no member sent this offset");
        }
    }

    private void checkEndOffset(Event result) {
        long minOffset = getQueryStart(result).endOffsets().getOrDefault(result.partition(), 0L);
        if (result.offset() < minOffset) {
            findings.addViolation(Violation.STALE_END_OFFSET, result, "knownEndOffset=" + minOffset);
        }
        knownEndOffsets.merge(result.partition(), result.offset(), Math::max);
    }

    private QueryStart getQueryStart(Event result) {
        return Objects.requireNonNull(queryStarts.get(result.client()), () -> "no QUERY precedes " + result);
    }
}
