package io.epochlog.storage.repair;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.storage.api.ProducerBlocksRequest;
import io.epochlog.storage.api.SnapshotCopy;
import io.epochlog.storage.checkpoint.DiskSpaceMonitor;
import io.epochlog.storage.checkpoint.ProducerFiles;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.SnapshotCapture;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerBlocks;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerRunPolicy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates the snapshots that other replicas copy. A large producer state is exported to a file, which they read in parts and
 * which is deleted once none does. Each export suspends the retention of its log until it has been idle for a while, so that
 * the replica can begin to copy the batches. Confined to the state thread.
 */
public final class SnapshotExports {
    private static final long IDLE_TIMEOUT_MS = 10_000;

    /** A replica that never completes its copy must not suspend retention forever. */
    private static final long MAX_RETENTION_DELAY_MS = 600_000;

    /** By default a part has 4 MiB. */
    private static final int CHUNKS_PER_PART = 32;

    private final StoreContext context;
    private final StoreJournal journal;
    private final ProducerFiles producerFiles;
    private final DiskSpaceMonitor diskSpace;
    private final Map<Key, Export> exports = new LinkedHashMap<>();

    private record Key(LogState log, long generation, long offset) {}

    private record Requester(Consumer<SnapshotCopy> onSuccess, Consumer<@Nullable DamagedDataException> onFailure) {}

    private static final class Export {
        final List<Requester> requesters = new ArrayList<>();

        /** Null unless the export has a complete file. */
        @Nullable
        LogSnapshot snapshot;

        boolean evidenceDamaged;
        long estimatedBytes;
        /** When it was first requested at the log start, or -1. An upload's export is above that, and suspends nothing. */
        long startMs = -1;

        long lastUseMs;
    }

    public SnapshotExports(
            StoreContext context, StoreJournal journal, ProducerFiles producerFiles, DiskSpaceMonitor diskSpace) {
        this.context = context;
        this.journal = journal;
        this.producerFiles = producerFiles;
        this.diskSpace = diskSpace;
    }

    /**
     * Captures the state as of the batch that contains {@code offset}. No callback runs inside the call.
     *
     * @param onFailure gets the damage, or null after another failure or if the log was truncated or deleted meanwhile
     */
    public void exportSnapshot(
            LogState log,
            long offset,
            Consumer<SnapshotCopy> onSuccess,
            Consumer<@Nullable DamagedDataException> onFailure) {
        Key key = new Key(log, log.getGeneration(), offset);
        Export export = renewExport(key);
        Requester requester = new Requester(onSuccess, onFailure);
        LogSnapshot snapshot = export.snapshot;
        if (snapshot != null) {
            SnapshotCopy copy = new SnapshotCopy(snapshot, false, false, export.evidenceDamaged);
            context.loop().execute(() -> answerRequester(key, requester, copy, null));
            return;
        }
        export.requesters.add(requester);
        if (export.requesters.size() == 1) {
            startExport(key, export);
        }
    }

    /** Suspends the log's retention as an export at its log start does. */
    public void holdLogStart(LogState log) {
        renewExport(new Key(log, log.getGeneration(), log.getLogStartOffset()));
    }

    /**
     * Returns whether a replica is copying the snapshot at the log start, or has just done so. If the start moved meanwhile, that replica would
     * need another snapshot, and under steady retention it would never finish.
     */
    public boolean isLogStartInUse(LogState log) {
        Export export =
                exports.isEmpty() ? null : exports.get(new Key(log, log.getGeneration(), log.getLogStartOffset()));
        return export != null
                && export.startMs >= 0
                && context.loop().getMonotonicMs() - export.startMs < MAX_RETENTION_DELAY_MS
                && !diskSpace.isDiskFull();
    }

    /** Implements {@link RepairSource#readProducerBlocks}. */
    public void readBlocks(ProducerBlocksRequest request, Consumer<@Nullable ByteBuffer> callback) {
        for (Map.Entry<Key, Export> entry : exports.entrySet()) {
            Key key = entry.getKey();
            Export export = entry.getValue();
            ProducerRun file = request.file();
            if (export.snapshot != null
                    && file.equals(export.snapshot.producerFile())
                    && key.log().getPartitionId().equals(request.partitionId())
                    && request.firstIndex() >= 0
                    && request.firstIndex() < file.blockCount()) {
                export.lastUseMs = context.loop().getMonotonicMs();
                int maxCount =
                        Math.ceilDiv(context.settings().chunkBytes() * CHUNKS_PER_PART, ProducerBlocks.BLOCK_BYTES);
                context.readInBackground(
                        request.partitionId(),
                        ReadPriority.REBUILD,
                        reader -> file.readVerifiedBlocks(
                                reader.getDisk(), request.partitionId(), request.firstIndex(), maxCount),
                        blocks -> callback.accept(blocks),
                        _ -> {
                            removeExport(key, export);
                            callback.accept(null);
                        },
                        () -> callback.accept(null));
                return;
            }
        }
        context.loop().execute(() -> callback.accept(null));
    }

    @CanIgnoreReturnValue
    private Export renewExport(Key key) {
        Export export = exports.computeIfAbsent(key, _ -> {
            Export created = new Export();

            context.loop().scheduleMs(IDLE_TIMEOUT_MS, () -> removeExportIfIdle(key, created));
            return created;
        });
        export.lastUseMs = context.loop().getMonotonicMs();
        if (export.startMs < 0 && key.offset() <= key.log().getLogStartOffset()) {
            export.startMs = export.lastUseMs;
        }
        return export;
    }

    private void startExport(Key key, Export export) {
        ProducerRunPolicy policy =
                new ProducerRunPolicy(context.settings(), journal.getState().getFeatureVersion());
        export.estimatedBytes = estimateExportBytes(key.log().getStoredLog());
        long totalBytes = exports.values().stream()
                .mapToLong(other -> other.estimatedBytes)
                .sum();
        if (!diskSpace.hasCatchUpSpace(totalBytes)
                && key.log().getStoredLog().startProducers().runs().stream().anyMatch(policy::isLarge)) {
            // The file could use up the reserve, which elections and retention need.
            context.loop().execute(() -> completeExport(key, export, null, null));
            return;
        }
        SnapshotCapture capture = new SnapshotCapture(key.log(), key.offset());
        capture.copyUnflushedBatches(key.log(), journal.getCache().getView());
        producerFiles.writeInBackground(
                key.log().getPartitionId(),
                capture::createSnapshot,
                LogSnapshot::producerFile,
                snapshot -> {
                    export.evidenceDamaged = capture.isEvidenceDamaged();
                    completeExport(key, export, snapshot, null);
                },
                damage -> completeExport(key, export, null, damage));
    }

    /** An export writes intermediate runs, and then merges them into its file. */
    private static long estimateExportBytes(StoredLog storedLog) {
        return 2L
                * ProducerBlocks.BLOCK_BYTES
                * storedLog.listProducerFiles().stream()
                        .mapToLong(ProducerRun::blockCount)
                        .sum();
    }

    private void completeExport(
            Key key, Export export, @Nullable LogSnapshot snapshot, @Nullable DamagedDataException damage) {
        export.lastUseMs = context.loop().getMonotonicMs();
        if (snapshot == null) {
            exports.remove(key);
        } else if (snapshot.producerFile() == null) {
            export.estimatedBytes = 0;
        } else {
            export.snapshot = snapshot;
        }
        SnapshotCopy copy = snapshot == null ? null : new SnapshotCopy(snapshot, false, false, export.evidenceDamaged);
        List<Requester> requesters = List.copyOf(export.requesters);
        export.requesters.clear();
        requesters.forEach(requester -> answerRequester(key, requester, copy, damage));
    }

    private static void answerRequester(
            Key key, Requester requester, @Nullable SnapshotCopy copy, @Nullable DamagedDataException damage) {
        boolean current = key.generation() == key.log().getGeneration();
        if (current && copy != null) {
            requester.onSuccess().accept(copy);
        } else {
            requester.onFailure().accept(current ? damage : null);
        }
    }

    private void removeExportIfIdle(Key key, Export export) {
        long remainingMs = export.requesters.isEmpty()
                ? export.lastUseMs + IDLE_TIMEOUT_MS - context.loop().getMonotonicMs()
                : IDLE_TIMEOUT_MS;
        if (remainingMs > 0) {
            context.loop().scheduleMs(remainingMs, () -> removeExportIfIdle(key, export));
        } else {
            removeExport(key, export);
        }
    }

    private void removeExport(Key key, Export export) {
        if (exports.remove(key, export) && export.snapshot != null) {
            producerFiles.deleteFile(key.log().getPartitionId(), export.snapshot.producerFile());
        }
    }
}
