package io.epochlog.kafka.session;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataUpdate;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/**
 * librdkafka repeats no change that the controller refuses because its connection is older than another change. Its idle
 * connections to the admin broker are therefore closed after such a change, so that its next request opens a new one, and a
 * delayed one is never read. Confined to the state thread.
 */
public final class AdminConnectionCloser {
    /** A request that crosses the close fails, so a connection in use stays open. */
    private static final long MIN_IDLE_MS = 1_300;

    /** librdkafka doubles its backoff if it reconnects within its default {@code reconnect.backoff.max.ms}. */
    private static final long MIN_AGE_MS = 10_300;

    private final BrokerContext context;
    private final Set<Session> currentSessions = new LinkedHashSet<>();
    private final Set<Session> outdatedSessions = new LinkedHashSet<>();

    AdminConnectionCloser(BrokerContext context) {
        this.context = context;
        context.controller().addMetadataListener(this::handleUpdate);
    }

    /** Returns the broker to which librdkafka is told to send its admin requests. */
    public static OptionalInt findAdminBrokerId(MetadataImage image) {
        return image.getBrokers().stream()
                .filter(BrokerState::live)
                .mapToInt(broker -> broker.identity().brokerId())
                .findFirst();
    }

    void addSession(Session session) {
        currentSessions.add(session);
    }

    void removeSession(Session session) {
        currentSessions.remove(session);
        outdatedSessions.remove(session);
    }

    void closeOutdatedSessions() {
        long nowMs = context.getLoop().getMonotonicMs();
        for (Session session : List.copyOf(outdatedSessions)) {
            if (session.isProducerOrConsumer()) {
                removeSession(session);
            } else if (session.getUnansweredBytes() == 0
                    && nowMs - session.getLastAnsweredRequestMs() >= MIN_IDLE_MS
                    && nowMs - session.getAcceptedMs() >= MIN_AGE_MS) {
                session.closeConnection();
            }
        }
    }

    /** A session's own change raises the barrier while its request is unanswered. */
    private void handleUpdate(MetadataUpdate update) {
        if (update.image().getHistory().lastBarrier()
                        == update.previousImage().getHistory().lastBarrier()
                || findAdminBrokerId(update.image()).orElse(-1)
                        != context.runtime().nodeId()) {
            return;
        }
        currentSessions.stream()
                .filter(session -> session.getUnansweredBytes() == 0)
                .forEach(outdatedSessions::add);
        currentSessions.removeAll(outdatedSessions);
        closeOutdatedSessions();
    }
}
