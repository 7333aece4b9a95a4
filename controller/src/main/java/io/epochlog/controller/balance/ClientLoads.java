package io.epochlog.controller.balance;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.control.ClientLoadReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The latest {@link ClientLoadReport} of each broker, and which brokers they show as overloaded. Confined to the state thread. */
final class ClientLoads {
    private static final long REPORT_EXPIRY_MS = 5 * ClientLoadReport.INTERVAL_MS / 2;
    private static final long MIN_SLOW_WAIT_MS = 250;
    private static final long MAX_UNDERLOADED_WAIT_MS = 50;

    /** A broker is compared with the median, so a uniform overload makes none slow. */
    private static final int MIN_SLOW_WAIT_FACTOR = 3;

    /** A new JVM is slow until it has compiled its code. */
    private static final long WARM_UP_MS = 45_000;

    private record ReceivedReport(ClientLoadReport report, long timeMs) {}

    private final Map<BrokerIncarnation, ReceivedReport> reports = new HashMap<>();
    private long medianWaitMs;

    void putReport(BrokerIncarnation broker, ClientLoadReport report, long nowMs) {
        reports.put(broker, new ReceivedReport(report, nowMs));
    }

    void reviewReports(List<BrokerState> liveBrokers, long nowMs) {
        reports.values().removeIf(received -> nowMs - received.timeMs() > REPORT_EXPIRY_MS);
        long[] waitsMs = liveBrokers.stream()
                .filter(broker -> broker.acceptsLeadership() && !broker.shedding())
                .mapToLong(broker -> getReport(broker.identity()).responseWaitMs())
                .sorted()
                .toArray();
        // The upper median: if half of the brokers are slow, the others cannot take their load.
        medianWaitMs = waitsMs.length == 0 ? 0 : waitsMs[waitsMs.length / 2];
    }

    ClientLoadReport getReport(BrokerIncarnation broker) {
        ReceivedReport received = reports.get(broker);
        return received == null ? ClientLoadReport.NONE : received.report();
    }

    long getMedianWaitMs() {
        return medianWaitMs;
    }

    boolean isOverloaded(BrokerIncarnation broker) {
        ClientLoadReport report = getReport(broker);
        return report.connectionsRefused()
                || (report.uptimeMs() >= WARM_UP_MS
                        && report.responseWaitMs() >= Math.max(MIN_SLOW_WAIT_MS, MIN_SLOW_WAIT_FACTOR * medianWaitMs));
    }

    /** Returns whether the typical broker has CPU time to spare. */
    boolean isClusterUnderloaded() {
        return medianWaitMs < MAX_UNDERLOADED_WAIT_MS;
    }

    /** Returns whether the typical broker is slow itself, so that moving load would only move the overload. */
    boolean isClusterOverloaded() {
        return medianWaitMs >= MIN_SLOW_WAIT_MS;
    }

    boolean isFasterThanMedian(BrokerIncarnation broker) {
        return getReport(broker).responseWaitMs() <= Math.max(MAX_UNDERLOADED_WAIT_MS, medianWaitMs);
    }

    /** Returns whether the broker is far enough from an overload to take more partitions. */
    boolean hasCapacity(BrokerIncarnation broker) {
        ClientLoadReport report = getReport(broker);
        return !report.connectionsRefused() && report.responseWaitMs() < Math.max(MIN_SLOW_WAIT_MS, 2 * medianWaitMs);
    }
}
