package io.epochlog.kafka.session;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.client.ClientProfile;
import io.epochlog.runtime.EventLoop;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Recognizes kafka-python's version probes. After two unanswered ApiVersions requests, it opens each connection with version 0
 * of another API, and any answer makes it use protocol versions that are not served, for good. Without an answer its
 * constructor fails after 2 s. Confined to the state thread.
 */
final class VersionProbeFilter {
    private static final Set<ApiKeys> PROBED_APIS =
            EnumSet.of(ApiKeys.LIST_GROUPS, ApiKeys.FIND_COORDINATOR, ApiKeys.METADATA);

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
        recordProgress();
        if (firstExchange.getVersion() != 0 || PROBED_APIS.stream().noneMatch(firstExchange::hasApiKey)) {
            return false;
        }
        ClientProfile profile =
                ClientProfile.resolveProfile(ClientProfile.UNNAMED_SOFTWARE, firstExchange.getClientId());
        return !profile.hasBehavior(ClientBehavior.NEVER_PROBES_VERSIONS)
                && (progressMs < windowEndMs || profile.hasBehavior(ClientBehavior.PROBES_VERSIONS));
    }
}
