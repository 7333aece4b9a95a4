package io.epochlog.kafka;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.Timer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Ends a hang of librdkafka's {@code send_offsets_to_transaction}. It keeps a broker that Metadata has omitted as the group's
 * coordinator, and looks the coordinator up again only when one of its connections changes state. So after a broker's failure, the
 * transaction coordinator disconnects a producer that makes no progress after AddOffsetsToTxn. Confined to the state thread.
 */
final class OffsetCommitStalls {
    private static final long STALL_TIMEOUT_MS = 1_500;

    /** The default {@code metadata.max.age.ms}, for which librdkafka keeps an unused coordinator. */
    static final long COORDINATOR_CACHE_TIME_MS = 900_000;

    private final BrokerContext context;
    private final Map<Session, Timer> timersBySession = new HashMap<>();

    /** Initially the start of this process, which has seen neither its own failure nor any earlier one. */
    private long lastReturnMs;

    OffsetCommitStalls(BrokerContext context) {
        this.context = context;
        lastReturnMs = context.getLoop().getMonotonicMs();
        context.controller().addMetadataListener(update -> {
            if (update.records().stream()
                            .anyMatch(record -> record instanceof MetadataRecord.PutBroker
                                    || record instanceof MetadataRecord.RemoveBroker)
                    && hasFailedBroker(update.previousImage())) {
                lastReturnMs = context.getLoop().getMonotonicMs();
            }
        });
    }

    void recordRequest(Session session, ApiMessage request) {
        if (request instanceof AddOffsetsToTxnRequestData
                && !session.getProfile().hasBehavior(ClientBehavior.TOLERATES_OMITTED_BROKERS)) {
            cancelTimer(session);
            startTimer(session);
        } else if (request instanceof EndTxnRequestData) {
            cancelTimer(session);
        }
    }

    private void cancelTimer(Session session) {
        Timer timer = timersBySession.remove(session);
        if (timer != null) {
            timer.cancel();
        }
    }

    private void startTimer(Session session) {
        timersBySession.put(session, context.getLoop().scheduleMs(STALL_TIMEOUT_MS, () -> {
            timersBySession.remove(session);
            if (session.isClosed()) {
                return;
            }
            if (hasFailedBroker(context.getImage())
                    || context.getLoop().getMonotonicMs() - lastReturnMs < COORDINATOR_CACHE_TIME_MS) {
                session.closeAfterRequests();
            } else {
                startTimer(session);
            }
        }));
    }

    private static boolean hasFailedBroker(MetadataImage image) {
        return !image.getBrokers().stream().allMatch(BrokerState::live);
    }
}
