package io.epochlog.kafka.session;

import io.epochlog.kafka.operator.ClientUsage;
import io.epochlog.kafka.operator.OperatorResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports the busiest clients. Connections count their own traffic, so this costs nothing until it is asked. Confined to the state thread. */
public final class UsageSampler {
    /** A report visits every connection, so it is reused for this long. */
    private static final long MIN_WINDOW_MS = 1_000;

    private static final int MAX_REPORTED_CLIENTS = 50;
    private static final int MAX_CLOSED_ENTRIES = 1_000;

    private final BrokerContext context;
    private final Collection<Session> sessions;
    private List<ClientUsage> closedUsages = new ArrayList<>();
    private long windowStartMs;
    private OperatorResponse.@Nullable Usage report;

    UsageSampler(BrokerContext context, Collection<Session> sessions) {
        this.context = context;
        this.sessions = sessions;
        windowStartMs = context.getLoop().getMonotonicMs();
    }

    public OperatorResponse.Usage createReport() {
        long windowMs = Math.max(1, context.getLoop().getMonotonicMs() - windowStartMs);
        if (report == null || windowMs >= MIN_WINDOW_MS) {
            List<ClientUsage> busiest = ClientUsage.selectBusiest(
                    Stream.concat(
                            closedUsages.stream(),
                            sessions.stream().map(Session::takeUsage).filter(Objects::nonNull)),
                    MAX_REPORTED_CLIENTS);
            report = new OperatorResponse.Usage(
                    context.store().getUsableDiskBytes(),
                    context.latencies().takeProduceP99Ms(),
                    busiest.stream()
                            .map(usage -> usage.convertToRates(windowMs))
                            .toList());
            closedUsages.clear();
            windowStartMs += windowMs;
        }
        return report;
    }

    /** Combines the reports of a broker's shards. Each store reports its share of its file system, and the worst percentile counts. */
    public static OperatorResponse.Usage mergeReports(List<OperatorResponse.Usage> reports) {
        return new OperatorResponse.Usage(
                reports.stream()
                        .mapToLong(OperatorResponse.Usage::usableDiskBytes)
                        .sum(),
                reports.stream()
                        .mapToLong(OperatorResponse.Usage::produceP99Ms)
                        .max()
                        .orElseThrow(),
                ClientUsage.selectBusiest(
                        reports.stream().flatMap(report -> report.busiestClients().stream()), MAX_REPORTED_CLIENTS));
    }

    /** Keeps the traffic of a closed connection, so that a client which reconnects for each request is seen too. */
    void addClosedSession(Session session) {
        ClientUsage usage = session.takeUsage();
        if (usage != null) {
            closedUsages.add(usage);
        }
        if (closedUsages.size() >= MAX_CLOSED_ENTRIES) {
            closedUsages = new ArrayList<>(ClientUsage.selectBusiest(closedUsages.stream(), MAX_REPORTED_CLIENTS));
        }
    }
}
