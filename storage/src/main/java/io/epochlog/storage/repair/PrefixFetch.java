package io.epochlog.storage.repair;

import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.api.SnapshotCopy;
import io.epochlog.storage.checkpoint.ProducerFiles;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.SnapshotCapture;
import io.epochlog.storage.producer.DroppedTimestamps;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains a log's producer state as of its log start, which no retained batch can restore: from the local files, else from
 * another replica, and if every replica has lost it, from what is left of the local files. A snapshot that lacks the evidence
 * of damaged batches is taken only if no replica offers a better one. Confined to the state thread.
 */
final class PrefixFetch {
    private static final Logger LOG = LoggerFactory.getLogger(PrefixFetch.class);

    /** A repair tries to correct the snapshot, the next to fetch the batches below the log start, and a third follows if both failed. */
    static final int ATTEMPTS_UNTIL_UNCORRECTABLE = 3;

    /** A replica that can correct its snapshot does so in its first repair, and the others then copy that one. */
    private static final int ATTEMPTS_BEFORE_OMISSION = 6;

    private final RepairContext context;
    private final LogState log;
    private final LogDamage damage;
    private final Iterator<Integer> remainingBrokerIds;
    private final Consumer<@Nullable LogSnapshot> callback;
    private final long logStartOffset;
    private final long generation;
    private final List<Integer> lostBrokerIds = new ArrayList<>();
    private boolean lostLocally;
    private boolean uncorrectableEverywhere = true;

    /** From a replica that has deleted more, as a former leader can have. */
    private @Nullable Offer laterOffer;

    /** The first that can lack evidence because of damaged batches. */
    private @Nullable Offer fallbackOffer;

    private record Offer(LogSnapshot snapshot, RepairSource source) {}

    PrefixFetch(
            RepairContext context,
            LogState log,
            LogDamage damage,
            List<Integer> brokerIds,
            Consumer<@Nullable LogSnapshot> callback) {
        this.context = context;
        this.log = log;
        this.damage = damage;
        this.callback = callback;
        remainingBrokerIds = brokerIds.iterator();
        logStartOffset = log.getLogStartOffset();
        generation = log.getGeneration();
    }

    void start() {
        context.localSource().readSnapshot(log.getPartitionId(), logStartOffset, copy -> {
            lostLocally = copy != null && copy.lost();
            handleCopy(copy, context.localSource());
        });
    }

    private void handleCopy(@Nullable SnapshotCopy copy, RepairSource source) {
        uncorrectableEverywhere &= copy != null && copy.uncorrectable();
        LogSnapshot snapshot = copy == null ? null : copy.snapshot();
        if (snapshot != null && matchesLog(snapshot)) {
            Offer offer = new Offer(snapshot, source);
            if (snapshot.offset() > logStartOffset) {
                laterOffer = offer;
            } else if (!Objects.requireNonNull(copy).evidenceDamaged() && !hasLessEvidenceThanFallback(snapshot)) {
                acceptOffer(offer);
                return;
            } else if (fallbackOffer == null) {
                fallbackOffer = offer;
            }
        }
        tryNextSource();
    }

    private boolean hasLessEvidenceThanFallback(LogSnapshot snapshot) {
        DroppedTimestamps offered = snapshot.droppedTimestamps();
        DroppedTimestamps fallback =
                fallbackOffer == null ? null : fallbackOffer.snapshot().droppedTimestamps();
        return fallback != null && (offered == null || offered.hasLessEvidenceThan(fallback));
    }

    private void acceptOffer(Offer offer) {
        downloadSnapshot(offer, copied -> callback.accept(copied), this::tryNextSource);
    }

    private void downloadSnapshot(Offer offer, Consumer<LogSnapshot> onSuccess, Runnable onFailure) {
        if (offer.snapshot().producerFile() == null) {
            onSuccess.accept(offer.snapshot());
            return;
        }
        new SnapshotDownload(
                        context.store(),
                        context.producerFiles(),
                        context.diskSpace(),
                        log,
                        offer.source(),
                        this::isCanceled)
                .downloadFile(offer.snapshot(), snapshot -> {
                    if (snapshot == null) {
                        onFailure.run();
                    } else {
                        onSuccess.accept(snapshot);
                    }
                });
    }

    private boolean isCanceled() {
        return generation != log.getGeneration();
    }

    private void tryNextSource() {
        if (isCanceled()) {
            callback.accept(null);
        } else if (remainingBrokerIds.hasNext()) {
            requestCopy(remainingBrokerIds.next());
        } else if (fallbackOffer != null) {
            Offer offer = fallbackOffer;
            fallbackOffer = null;
            acceptOffer(offer);
        } else if (laterOffer != null) {
            downloadSnapshot(laterOffer, this::rewindSnapshot, () -> callback.accept(null));
        } else if (lostLocally && context.peers().includesAllPeers(log.getPartitionId(), lostBrokerIds)) {
            salvageLocalState(++damage.lostPrefixCount > ATTEMPTS_BEFORE_OMISSION || uncorrectableEverywhere);
        } else {
            damage.lostPrefixCount = 0;
            callback.accept(null);
        }
    }

    private void requestCopy(int brokerId) {
        RepairSource source = context.peers().findSource(brokerId);
        if (source == null) {
            tryNextSource();
            return;
        }
        source.readSnapshot(log.getPartitionId(), logStartOffset, copy -> {
            if (copy != null && copy.lost()) {
                lostBrokerIds.add(brokerId);
            }
            handleCopy(copy, source);
        });
    }

    /** Equal histories below an offset imply equal batches below it, and so equal producer state. */
    private boolean matchesLog(LogSnapshot snapshot) {
        List<EpochEntry> history = log.getHistory().listEntriesBelow(snapshot.offset());
        return snapshot.offset() <= log.getHighWatermark()
                && snapshot.offset() >= log.getStoredLog().start().offset()
                && snapshot.isWellFormed()
                && EpochHistory.isPrefix(history, snapshot.history())
                && EpochHistory.isPrefix(snapshot.history(), history);
    }

    private void rewindSnapshot(LogSnapshot later) {
        if (later.offset() <= log.getLogStartOffset()) {
            callback.accept(later);
            return;
        }
        SnapshotCapture capture = new SnapshotCapture(log);
        ProducerFiles files = context.producerFiles();
        files.writeInBackground(
                log.getPartitionId(),
                (reader, writer) -> capture.rewindSnapshot(reader, writer, later),
                LogSnapshot::producerFile,
                snapshot -> callback.accept(snapshot),
                _ -> callback.accept(null));
        files.deleteFile(log.getPartitionId(), later.producerFile());
    }

    private void salvageLocalState(boolean omitsLostEntries) {
        ProducerStateSalvage salvage = new ProducerStateSalvage(log, omitsLostEntries);
        context.producerFiles()
                .writeInBackground(
                        log.getPartitionId(),
                        salvage::createSnapshot,
                        LogSnapshot::producerFile,
                        snapshot -> {
                            if (omitsLostEntries) {
                                LOG.error(
                                        "Every replica of partition={} has lost producer state below offset={}. Batches that may repeat deleted ones fail.",
                                        log.getPartitionId(),
                                        snapshot.offset());
                                context.store().metrics().producerStateLosses.increment();
                            }
                            callback.accept(
                                    omitsLostEntries
                                            ? snapshot.markProducersLost(
                                                    context.store().loop().getWallClockMs(), salvage.areLostIdsKnown())
                                            : snapshot);
                        },
                        _ -> callback.accept(null));
    }
}
