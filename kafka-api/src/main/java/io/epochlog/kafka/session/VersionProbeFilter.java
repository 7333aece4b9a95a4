package io.epochlog.kafka.session;

import io.epochlog.runtime.EventLoop;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Recognizes kafka-python's version probes. After two unanswered ApiVersions requests, it opens each connection with version 0
 * of another API, and any answer makes it use protocol versions that are not served, for good. Without an answer its
 * constructor fails after 2 s. Confined to the state thread.
 */
final class VersionProbeFilter {
    private static final Set<ApiKeys> PROBED_APIS =
            EnumSet.of(ApiKeys.LIST_GROUPS, ApiKeys.FIND_COORDINATOR, ApiKeys.METADATA);

    /** The default IDs of related clients that do not probe, and send these versions as ordinary requests. */
    private static final Pattern EXEMPT_CLIENT_IDS = Pattern.compile("aiokafka-|kafka-python-(1\\.|2\\.0\\.)");

    /** For this long after an outage, such a request counts as a probe also with an application's own client ID. */
    private static final long PROBE_WINDOW_MS = 3_000;

    /** Just below the sum of kafka-python's two ApiVersions timeouts, and the watchdog's timeout. */
    private static final long MIN_STALL_MS = 1_400;

    private final EventLoop loop;

    private long progressMs;
    private long windowEndMs = Long.MIN_VALUE;

    VersionProbeFilter(EventLoop loop) {
        this.loop = loop;
        progressMs = loop.getMonotonicMs();
    }

    /** Call several times a second. */
    void recordProgress() {
        long nowMs = loop.getMonotonicMs();
        if (nowMs - progressMs >= MIN_STALL_MS) {
            windowEndMs = nowMs + PROBE_WINDOW_MS;
        }
        progressMs = nowMs;
    }

    void recordUnansweredRequest(Exchange exchange) {
        if (exchange.hasApiKey(ApiKeys.API_VERSIONS) && exchange.getVersion() == 0) {
            windowEndMs = loop.getMonotonicMs() + PROBE_WINDOW_MS;
        }
    }

    boolean isProbe(Exchange firstExchange) {
        String clientId = String.valueOf(firstExchange.getClientId());
        recordProgress();
        return firstExchange.getVersion() == 0
                && PROBED_APIS.stream().anyMatch(firstExchange::hasApiKey)
                && !EXEMPT_CLIENT_IDS.matcher(clientId).lookingAt()
                && (progressMs < windowEndMs || clientId.startsWith("kafka-python"));
    }
}
