package io.epochlog.kafka.audit;

import io.epochlog.kafka.session.Exchange;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who asked for an administrative change, and what became of it. Called on the state thread. */
public final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final int ENTRIES_PER_LINE = 100;
    private static final int MAX_TEXT_LENGTH = 2_000;

    private AuditLog() {}

    /** Precedes the change, so that the line exists even if no result follows. */
    public static void logRequest(Exchange exchange, String action, List<String> entries) {
        for (int index = 0; index < entries.size(); index += ENTRIES_PER_LINE) {
            LOG.info(
                    "{} requested: {}",
                    describeSource(exchange, action),
                    entries.subList(index, Math.min(entries.size(), index + ENTRIES_PER_LINE)).stream()
                            .map(AuditLog::abbreviateText)
                            .collect(Collectors.joining("; ")));
        }
    }

    public static void logResult(Exchange exchange, String action, String result) {
        LOG.info("{} result: {}", describeSource(exchange, action), abbreviateText(result));
    }

    private static String describeSource(Exchange exchange, String action) {
        return "action=%s principal=%s address=%s correlationId=%d"
                .formatted(
                        action,
                        exchange.getSession().getAuthentication().findPrincipal(),
                        exchange.getSession().getClientAddress().getHostAddress(),
                        exchange.getCorrelationId());
    }

    private static String abbreviateText(String text) {
        return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
    }
}
