package io.epochlog.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import io.epochlog.bench.measure.LatencySummary;
import io.epochlog.bench.verify.Verification;
import java.util.List;
import java.util.Locale;

/** Formats a report for a terminal. */
public final class TextReport {
    private final StringBuilder text = new StringBuilder();

    private TextReport() {}

    public static String format(BenchReport report) {
        TextReport output = new TextReport();
        output.appendWindows(report.windows());
        output.appendSummary(report);
        output.appendVerdict(report);
        return output.text.toString();
    }

    private void appendWindows(List<BenchReport.Window> windows) {
        appendLine(
                "%-13s %10s %9s %9s %9s %11s %9s",
                "window", "msg/s", "p50 ms", "p99 ms", "max ms", "ack p99 ms", "stall ms");
        for (BenchReport.Window window : windows) {
            appendLine(
                    "%-13s %,10d %9.1f %9.1f %9.1f %11.1f %9.0f%s",
                    window.startSecond() + "-" + window.endSecond() + " s",
                    window.acknowledgement().count() / (window.endSecond() - window.startSecond()),
                    window.endToEnd().p50Ms(),
                    window.endToEnd().p99Ms(),
                    window.endToEnd().maxMs(),
                    window.acknowledgement().p99Ms(),
                    window.longestStallMs(),
                    window.hasFault() ? "  fault" : "");
        }
        text.append('\n');
    }

    private void appendSummary(BenchReport report) {
        appendLine("Throughput       %,.0f msg/s, %,.1f MB/s", report.rate(), report.megabytesPerSecond());
        appendLatency("End to end", report.endToEnd());
        if (report.worstWindowP99Ms() != null) {
            appendLine("Worst window     p99 %,.1f ms", report.worstWindowP99Ms());
        }
        appendLatency("Acknowledgement", report.acknowledgement());
        appendLatency("Send delay", report.sendDelay());
        appendLine("Longest stall    %,.0f ms", report.longestStallMs());
        for (BenchReport.FaultEffect fault : report.faults()) {
            appendLine(
                    "Fault            %s at %.1f s: %sstall %,.0f ms, %s%s",
                    fault.description(),
                    fault.atSeconds(),
                    fault.newLeadersMs() == null
                            ? ""
                            : String.format(Locale.ROOT, "new leaders after %,.0f ms, ", fault.newLeadersMs()),
                    fault.longestStallMs(),
                    fault.recoverySeconds() == null
                            ? "p99 not recovered"
                            : String.format(Locale.ROOT, "p99 recovered after %.1f s", fault.recoverySeconds()),
                    fault.unaffectedP99Ms() == null
                            ? ""
                            : String.format(
                                    Locale.ROOT, ", p99 of unaffected partitions %,.1f ms", fault.unaffectedP99Ms()));
        }
        BenchReport.ReplayResult replay = report.replay();
        if (replay != null) {
            appendLine(
                    "Replay           %,.0f MB in %.1f s, %,.1f MB/s per broker, live p99 %,.1f ms",
                    replay.backlogMegabytes(),
                    replay.seconds(),
                    replay.megabytesPerSecondPerBroker(),
                    replay.liveP99Ms());
        }
        BenchReport.CatchUpResult catchUp = report.catchUp();
        if (catchUp != null) {
            appendLine(
                    "Catch-up         %,.0f MB in %d s, %,.1f MB/s, live p99 %,.1f ms",
                    catchUp.megabytes(), catchUp.seconds(), catchUp.megabytesPerSecond(), catchUp.liveP99Ms());
        }
        if (report.scrubMegabytesPerSecondPerBroker() != null) {
            appendLine("Scrub            %,.1f MB/s per broker", report.scrubMegabytesPerSecondPerBroker());
        }
        BenchReport.BrokerUsage brokers = report.brokers();
        if (brokers != null) {
            appendLine(
                    "Brokers          %,.1f us of CPU per message, %.2f cores each, peak RSS %,.0f MiB",
                    brokers.cpuMicrosPerMessage(), brokers.coresPerBroker(), brokers.peakRssMebibytes());
            appendLine(
                    "Per message      %,.1f us of user-space CPU%s",
                    brokers.userCpuMicrosPerMessage(),
                    brokers.allocatedBytesPerMessage() == null
                            ? ""
                            : String.format(
                                    Locale.ROOT, ", %,.0f bytes allocated", brokers.allocatedBytesPerMessage()));
            appendLine("Controllers      %.2f cores in total", brokers.controllerCores());
        }
        appendLine("Clients          %s, %.2f cores", report.clients(), report.clientCpuCores());
    }

    private void appendVerdict(BenchReport report) {
        Verification verification = report.verification();
        appendLine(
                "Verification     %,d acknowledged, %,d delivered, %,d redelivered after a rebalance, %,d violations",
                verification.acknowledgedCount(),
                verification.deliveredCount(),
                verification.redeliveredCount(),
                verification.violationCount());
        verification.examples().forEach(example -> appendLine("  %s", example));
        appendLine("%s", report.isPassed() ? "PASSED" : "FAILED");
        report.failures().forEach(failure -> appendLine("  %s", failure));
    }

    private void appendLatency(String label, LatencySummary latency) {
        appendLine(
                "%-16s p50 %,.1f ms, p99 %,.1f ms, p99.9 %,.1f ms, max %,.1f ms",
                label, latency.p50Ms(), latency.p99Ms(), latency.p999Ms(), latency.maxMs());
    }

    @FormatMethod
    private void appendLine(String format, Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
