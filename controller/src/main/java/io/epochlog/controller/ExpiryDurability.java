package io.epochlog.controller;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.control.ControllerError;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * R11: tells leaders when a recovery can no longer undo an expiry. Expiries are too frequent for barriers, and must continue while
 * most brokers are down. An image is <i>durable</i> once a majority of brokers has persisted it, or else all live ones and at least
 * two, which include every replica that is needed for a write. Confined to the state thread, for one activation.
 */
final class ExpiryDurability {
    /** Stands for a broker before 0.4.0, which reports no index. While one is live, expiries have barriers too. */
    static final BrokerMessage.ReportPersistence OLD_RELEASE_REPORT =
            new BrokerMessage.ReportPersistence(Long.MAX_VALUE, 0);

    private static final int MIN_COPY_COUNT = 2;

    private final Map<BrokerSession, Progress> progressBySession = new LinkedHashMap<>();
    private long durableIndex;

    /** A sole live broker accepts no write, so it needs no free space. */
    static void requireSecondLiveBroker(MetadataImage image) {
        List<Integer> liveIds = listLiveIds(image);
        if (liveIds.size() < MIN_COPY_COUNT) {
            throw new RequestException(
                    ControllerError.TIMED_OUT,
                    "a second broker must persist an expiry, but only brokers " + liveIds + " are live");
        }
    }

    void putReport(BrokerSession session, BrokerMessage.ReportPersistence report) {
        Progress progress = progressBySession.computeIfAbsent(session, _ -> new Progress());
        progress.persistedIndex = report.persistedIndex();
        progress.awaitedIndex = report.awaitedIndex();
    }

    void removeSession(BrokerSession session) {
        progressBySession.remove(session);
    }

    void notifyWaitingBrokers(MetadataImage image) {
        if (progressBySession.values().stream().anyMatch(progress -> progress.awaitedIndex > durableIndex)) {
            raiseDurableIndex(image);
        }
        progressBySession.forEach((session, progress) -> {
            if (progress.sentIndex < Math.min(progress.awaitedIndex, durableIndex)) {
                progress.sentIndex = durableIndex;
                session.sendMessage(new ControllerMessage.ImageDurable(durableIndex));
            }
        });
    }

    private void raiseDurableIndex(MetadataImage image) {
        Map<Integer, Long> indexesByBrokerId = new HashMap<>();
        progressBySession.forEach((session, progress) -> {
            BrokerIncarnation identity = session.findLiveIdentity();
            if (identity != null) {
                indexesByBrokerId.put(identity.brokerId(), Math.min(progress.persistedIndex, image.getIndex()));
            }
        });
        durableIndex = indexesByBrokerId.values().stream()
                .filter(index -> index > durableIndex)
                .distinct()
                .sorted(Comparator.reverseOrder())
                .filter(index -> isDurable(image, brokerId -> indexesByBrokerId.getOrDefault(brokerId, 0L) >= index))
                .findFirst()
                .orElse(durableIndex);
    }

    /** After a forced election one broker can be a majority, and its leaders must start. */
    private static boolean isDurable(MetadataImage image, IntPredicate hasPersisted) {
        List<Integer> liveIds = listLiveIds(image);
        long copyCount = liveIds.stream().filter(hasPersisted::test).count();
        boolean onAllLiveBrokers = copyCount == liveIds.size();
        boolean onMajority = image.getHistory()
                .quorum()
                .withDefaultMembers(image.getBrokers().stream()
                        .map(broker -> broker.identity().brokerId())
                        .toList())
                .hasMajority(hasPersisted);
        return copyCount >= MIN_COPY_COUNT ? onMajority || onAllLiveBrokers : onMajority && onAllLiveBrokers;
    }

    private static List<Integer> listLiveIds(MetadataImage image) {
        return image.getBrokers().stream()
                .filter(BrokerState::live)
                .map(broker -> broker.identity().brokerId())
                .toList();
    }

    private static final class Progress {
        private long persistedIndex;
        private long awaitedIndex;
        private long sentIndex;
    }
}
