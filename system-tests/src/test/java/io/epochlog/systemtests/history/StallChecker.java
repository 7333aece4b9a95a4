package io.epochlog.systemtests.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measures P5. A write stall is a time in which one producer has a record outstanding on a partition and gets no
 * acknowledgement from it. A read stall is the same for the tail consumer and an acknowledged record.
 */
final class StallChecker {
    private static final long MIN_REPORTED_STALL_MS = 300;

    private final Findings findings;
    private final long maxStallMs;
    private final Map<Long, Long> sendTimesMs = new HashMap<>();
    private final Map<Long, Long> acknowledgementTimesMs = new HashMap<>();
    private final Map<ClientPartition, Long> progressTimesMs = new HashMap<>();
    private final List<Stall> stalls = new ArrayList<>();

    private record Stall(long startMs, long endMs, long writeStallMs, long readStallMs) {
        Stall mergeWith(Stall later) {
            return new Stall(
                    startMs,
                    Math.max(endMs, later.endMs),
                    Math.max(writeStallMs, later.writeStallMs),
                    Math.max(readStallMs, later.readStallMs));
        }
    }

    StallChecker(Findings findings, long maxStallMs) {
        this.findings = findings;
        this.maxStallMs = maxStallMs;
    }

    void checkEvent(Event event) {
        if (event.type() == Event.Type.SEND) {
            sendTimesMs.put(event.recordId(), event.timeMs());
        } else if (event.type() == Event.Type.ACKNOWLEDGE) {
            acknowledgementTimesMs.put(event.recordId(), event.timeMs());
            checkProgress(event, sendTimesMs.remove(event.recordId()));
        } else if (event.type() == Event.Type.FETCH && event.client().equals(HistoryRecorder.TAIL_CLIENT)) {
            checkProgress(event, acknowledgementTimesMs.remove(event.recordId()));
        }
    }

    /** Returns one line for each set of overlapping stalls, with the longest of each kind. */
    String formatReport() {
        List<Stall> merged = new ArrayList<>();
        stalls.sort(Comparator.comparingLong(Stall::startMs));
        for (Stall stall : stalls) {
            boolean overlaps =
                    !merged.isEmpty() && stall.startMs() <= merged.getLast().endMs();
            merged.add(overlaps ? merged.removeLast().mergeWith(stall) : stall);
        }
        StringBuilder report = new StringBuilder();
        merged.forEach(stall -> report.append("stall at %s: spanMs=%d writeMs=%d readMs=%d%n"
                .formatted(
                        Instant.ofEpochMilli(stall.startMs()),
                        stall.endMs() - stall.startMs(),
                        stall.writeStallMs(),
                        stall.readStallMs())));
        return report.toString();
    }

    private void checkProgress(Event event, @Nullable Long pendingSinceMs) {
        Long previousMs = progressTimesMs.put(ClientPartition.fromClient(event), event.timeMs());
        if (pendingSinceMs == null) {
            return;
        }
        long startMs = previousMs == null ? pendingSinceMs : Math.max(previousMs, pendingSinceMs);
        long stallMs = event.timeMs() - startMs;
        if (stallMs >= MIN_REPORTED_STALL_MS) {
            boolean isWrite = event.type() == Event.Type.ACKNOWLEDGE;
            stalls.add(new Stall(startMs, event.timeMs(), isWrite ? stallMs : 0, isWrite ? 0 : stallMs));
        }
        if (stallMs > maxStallMs) {
            findings.addViolation(Violation.STALL, event, "stallMs=" + stallMs + " exceeds maxStallMs=" + maxStallMs);
        }
    }
}
