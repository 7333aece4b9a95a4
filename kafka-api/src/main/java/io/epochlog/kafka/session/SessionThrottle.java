package io.epochlog.kafka.session;

import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.metadata.security.QuotaType;
import io.epochlog.runtime.EventLoop;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Applies quotas to one connection, as Kafka does: a response names a pause, during which no request is read. A client could avoid that
 * by reconnecting, so a new connection is <i>queued</i> while its byte quota is overdrawn: each Produce or Fetch waits before it starts.
 * It is read meanwhile, so that a disconnect discards the waiting requests. Confined to the state thread.
 */
final class SessionThrottle {
    /** Bounds the time until a change of the quotas ends a pause. */
    private static final long REVIEW_INTERVAL_MS = 1_000;

    /** As in Kafka. Every kind of client is subject to this quota, and none may time out because of it. */
    private static final int MAX_REQUEST_PAUSE_MS = 1_000;

    /** Below the clients' default request timeouts. */
    private static final long MAX_REQUEST_AGE_MS = 20_000;

    /** How long the transport may take to deliver the requests that waited during a pause. */
    private static final long QUEUE_DRAIN_MS = 1_000;

    /** An admission starts all waiting requests, so it needs this much unused quota, which a client above its rate never leaves. */
    private static final long BACKLOG_ADMISSION_MARGIN_MS = QuotaMeters.BURST_MS / 2;

    /** The changes that can undo what was written after their timeout. */
    private static final List<ApiKeys> CHANGE_APIS = List.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.DELETE_RECORDS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.DELETE_GROUPS,
            ApiKeys.OFFSET_DELETE,
            ApiKeys.CREATE_ACLS,
            ApiKeys.DELETE_ACLS);

    private final Session session;
    private final QuotaMeters meters;
    private final Map<QuotaType, QuotaMeters.Quota> quotas = new EnumMap<>(QuotaType.class);
    private @Nullable Object resolvedDefinitions;
    private @Nullable String resolvedUserName;
    private Admission admission = Admission.NEW;

    /** What the first waiting request waits for, until {@code startMs}. */
    private QuotaMeters.@Nullable Quota awaitedQuota;

    private long startMs;
    private boolean startReviewScheduled;
    private long resumeMs = Long.MIN_VALUE;
    private long pauseStartMs;
    private long longPauseEndMs = Long.MIN_VALUE / 2;
    private boolean paused;
    private boolean heldAfterLongPause;

    enum Admission {
        /** The connection has sent no Produce or Fetch. */
        NEW,
        QUEUED,
        /** Only pauses limit the connection. */
        ADMITTED
    }

    /**
     * What a connection takes to another shard.
     *
     * @param remainingMs of the current pause, which began at {@code startMs}
     * @param followsLongPause whether requests that waited during a long pause can still arrive
     */
    record Pause(long startMs, long remainingMs, boolean followsLongPause, Admission admission) {}

    SessionThrottle(Session session, QuotaMeters meters) {
        this.session = session;
        this.meters = meters;
    }

    boolean isPaused() {
        return paused;
    }

    /**
     * Returns whether {@code exchange} is an administrative change that may have waited in the transport beyond its timeout. Some
     * clients send those over the connections of their producer or consumer.
     */
    boolean mayHaveExpired(Exchange exchange) {
        return followsLongPause() && CHANGE_APIS.stream().anyMatch(exchange::hasApiKey);
    }

    /** Returns false while Produce and Fetch requests have to pass {@link #tryStart}. */
    boolean isAdmitted() {
        return admission == Admission.ADMITTED;
    }

    /**
     * Returns whether the connection's first waiting request starts now.
     *
     * @param earlierCharged whether all earlier requests are answered
     */
    boolean tryStart(Exchange exchange, boolean earlierCharged) {
        // A producer with acks=0 can close right after sending, and repeats nothing.
        if (isAdmitted() || !(exchange.isFetch() || (exchange.isProduce() && exchange.isResponseExpected()))) {
            return true;
        }
        resolveQuotas();
        QuotaMeters.Quota quota =
                quotas.get(exchange.isFetch() ? QuotaType.CONSUMER_BYTE_RATE : QuotaType.PRODUCER_BYTE_RATE);
        long nowMs = session.getContext().getLoop().getEventMs();
        if (quota == null) {
            awaitedQuota = null;
            admission = Admission.ADMITTED;
            return true;
        }
        if (!quota.equals(awaitedQuota)) {
            if (admission == Admission.QUEUED && !earlierCharged) {
                return false;
            }
            startMs = meters.scheduleStart(quota, admission == Admission.NEW);
            long marginMs = exchange.getNext() == null ? 0 : BACKLOG_ADMISSION_MARGIN_MS;
            admission = startMs + marginMs <= nowMs ? Admission.ADMITTED : Admission.QUEUED;
        }
        awaitedQuota = startMs > nowMs ? quota : null;
        if (awaitedQuota != null && !startReviewScheduled) {
            startReviewScheduled = true;
            session.getContext().getLoop().scheduleMs(Math.min(REVIEW_INTERVAL_MS, startMs - nowMs), () -> {
                startReviewScheduled = false;
                session.startWaitingExchanges();
            });
        }
        return awaitedQuota == null;
    }

    void handleClose() {
        if (awaitedQuota != null) {
            meters.abandonStart(awaitedQuota, startMs);
            awaitedQuota = null;
        }
    }

    boolean hasProducerQuota() {
        return quotas.containsKey(QuotaType.PRODUCER_BYTE_RATE);
    }

    Pause exportPause() {
        long nowMs = session.getContext().getLoop().getEventMs();
        return new Pause(
                pauseStartMs,
                paused ? Math.max(1, resumeMs - nowMs) : 0,
                heldAfterLongPause || followsLongPause(),
                admission);
    }

    void importPause(Pause pause) {
        long nowMs = session.getContext().getLoop().getEventMs();
        resolveQuotas();
        admission = pause.admission();
        longPauseEndMs = pause.followsLongPause() ? nowMs : longPauseEndMs;
        if (pause.remainingMs() > 0) {
            pauseStartMs = pause.startMs();
            resumeMs = nowMs + pause.remainingMs();
            reviewPause();
        }
    }

    /** Notes a request that {@link #mayHaveExpired} will examine only after a move. */
    void recordHeldRequest() {
        heldAfterLongPause |= followsLongPause();
    }

    private boolean followsLongPause() {
        return session.getContext().getLoop().getEventMs() - longPauseEndMs < QUEUE_DRAIN_MS;
    }

    /** Keeps the pause after one response short. */
    int limitFetchBytes(int requestedBytes) {
        resolveQuotas();
        QuotaMeters.Quota quota = quotas.get(QuotaType.CONSUMER_BYTE_RATE);
        return quota == null
                ? requestedBytes
                : (int) Math.min(requestedBytes, 1 + quota.rate() * QuotaMeters.BURST_MS / 1e3);
    }

    /** Charges a completed request, and returns what to send in place of {@code response}. */
    @Nullable
    ResponseFrame chargeExchange(Exchange exchange, @Nullable ResponseFrame response) {
        resolveQuotas();
        int requestPauseMs = Math.min(
                MAX_REQUEST_PAUSE_MS, chargeQuota(QuotaType.REQUEST_PERCENTAGE, 1, /* pauseEnforced= */ false));
        int bytePauseMs = 0;
        if (exchange.isProduce()) {
            bytePauseMs = chargeQuota(
                    QuotaType.PRODUCER_BYTE_RATE, exchange.getFrameBytes(), /* pauseEnforced= */ response != null);
        } else if (exchange.isFetch() && response != null) {
            bytePauseMs =
                    chargeQuota(QuotaType.CONSUMER_BYTE_RATE, response.getMaxSizeBytes(), /* pauseEnforced= */ true);
        }
        int pauseMs = Math.max(requestPauseMs, bytePauseMs);
        pauseReading(admission == Admission.QUEUED && response != null ? requestPauseMs : pauseMs);
        return response == null || pauseMs == 0 ? response : exchange.addThrottleTime(response, pauseMs);
    }

    private void pauseReading(int pauseMs) {
        if (pauseMs == 0) {
            return;
        }
        resumeMs = Math.max(resumeMs, session.getContext().getLoop().getEventMs() + pauseMs);
        if (!paused) {
            pauseStartMs = session.getContext().getLoop().getEventMs();
            reviewPause();
        }
    }

    private int chargeQuota(QuotaType type, long amount, boolean pauseEnforced) {
        QuotaMeters.Quota quota = quotas.get(type);
        return quota == null ? 0 : meters.chargeQuota(quota, amount, pauseEnforced);
    }

    private void reviewPause() {
        EventLoop loop = session.getContext().getLoop();
        resolveQuotas();
        paused = !session.isClosed() && resumeMs > loop.getEventMs();
        if (paused) {
            loop.scheduleMs(Math.min(REVIEW_INTERVAL_MS, resumeMs - loop.getEventMs()), this::reviewPause);
        } else if (loop.getEventMs() - pauseStartMs > MAX_REQUEST_AGE_MS) {
            longPauseEndMs = loop.getEventMs();
        }
        session.updateReadingPaused();
    }

    @SuppressWarnings("ReferenceEquality")
    private void resolveQuotas() {
        // A SASL user replaces the principal of a certificate.
        String userName = session.getAuthentication().findSaslUserName();
        if ((resolvedDefinitions != meters.getDefinitions() || !Objects.equals(userName, resolvedUserName))
                && session.isAuthenticated()) {
            resolvedUserName = userName;
            resolvedDefinitions = meters.getDefinitions();
            for (QuotaType type : QuotaType.values()) {
                QuotaMeters.Quota previous = quotas.get(type);
                if (!Objects.equals(
                        previous, quotas.compute(type, (_, _) -> meters.findQuota(session.getClientName(), type)))) {
                    resumeMs = Long.MIN_VALUE;
                }
            }
        }
    }
}
