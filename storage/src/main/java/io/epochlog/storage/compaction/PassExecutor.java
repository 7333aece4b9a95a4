package io.epochlog.storage.compaction;

import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.api.LogTransactions;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.TransientReadException;
import io.epochlog.storage.executor.DiskThreads;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.record.FillerBatches;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.transaction.TransactionRange;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the steps of one pass on the producer worker, one at a time, until one fails or the log is changed by something other than
 * appends and retention. Confined to the state thread.
 */
final class PassExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(PassExecutor.class);
    private static final int CHUNKS_PER_READ = 4;

    private final StoreContext context;
    private final StoreJournal journal;
    private final LogState log;
    private final LogTransactions transactions;
    private final Runnable onCancellation;
    private final long generation;
    private final long point;
    private final long cleanedOffset;
    private long replacementCount;
    private boolean failurePersistent;

    /** Runs on the producer worker. */
    interface Step<T> {
        T run(SegmentReader reader) throws IOException, DamagedDataException;
    }

    /** Runs on the producer worker. */
    interface BatchStep<T> {
        T processBatches(List<BatchCopy> batches, List<TransactionRange> aborts) throws IOException;
    }

    /** {@code onCancellation} runs instead of a step's continuation. */
    PassExecutor(
            StoreContext context,
            StoreJournal journal,
            LogState log,
            LogTransactions transactions,
            Runnable onCancellation) {
        this.context = context;
        this.journal = journal;
        this.log = log;
        this.onCancellation = onCancellation;
        this.transactions = transactions;
        generation = log.getGeneration();
        point = log.getCompaction().point();
        cleanedOffset = log.getCompaction().cleanedOffset();
        replacementCount = log.getReplacementCount();
    }

    <T> void runStep(Step<T> step, Consumer<T> continuation) {
        DiskThreads.Worker worker = context.threads().getProducerWorker();
        worker.thread().execute(() -> {
            try {
                T result = step.run(worker.segmentReader());
                context.loop().execute(() -> continueUnlessCanceled(() -> continuation.accept(result)));
            } catch (DamagedDataException e) {
                context.loop()
                        .execute(() -> continueUnlessCanceled(() -> {
                            journal.reportDamage(log, e);
                            onCancellation.run();
                        }));
            } catch (IOException | TransientReadException e) {
                LOG.warn("Cannot compact partition={} now: {}", log.getPartitionId(), e.toString());
                failPass(e instanceof RecordFormatException);
            } catch (RuntimeException e) {
                context.threads().getFailureGuard().containFailure("compact partition=" + log.getPartitionId(), e);
                failPass(true);
            }
        });
    }

    /** Returns whether a step has failed in a way that the next pass over the same batches will repeat. */
    boolean isFailurePersistent() {
        return failurePersistent;
    }

    private void failPass(boolean persistent) {
        context.metrics().compactionFailures.increment();
        context.loop().execute(() -> {
            failurePersistent = persistent;
            onCancellation.run();
        });
    }

    /** Runs {@code step} on some batches of one segment, from the one that contains {@code offset} to at most {@code endOffset}. */
    <T> void processBatches(long offset, long endOffset, BatchStep<T> step, Consumer<T> continuation) {
        StoredLog storedLog = log.getStoredLog();
        int maxBytes = CHUNKS_PER_READ * context.settings().chunkBytes();
        runStep(
                reader -> reader.readStampedBatches(log.getPartitionId(), storedLog, offset, endOffset, maxBytes),
                read -> transactions.findAborts(read.batches(), aborts -> {
                    if (aborts == null) {
                        onCancellation.run();
                        return;
                    }
                    runStep(
                            _ -> {
                                FillerBatches.clipFillers(read.batches(), 0, endOffset);
                                T result = step.processBatches(
                                        BatchCopy.splitVerifiedBatches(read.batches(), read.appendTimes()), aborts);
                                read.releaseBuffer();
                                return result;
                            },
                            continuation);
                }));
    }

    /**
     * Has a checkpoint apply {@code rewrites}: at once if {@code urgent}, and otherwise together with those of other logs.
     *
     * @param onAccepted runs when the checkpoint takes over their files
     */
    void replaceRanges(
            List<LogReplacement.Rewrite> rewrites, boolean urgent, Runnable onAccepted, Runnable continuation) {
        log.requestReplacement(new LogReplacement(List.of(), null, rewrites, null, onAccepted));
        replacementCount = log.getReplacementCount();
        journal.getState().markDirty(log);
        Runnable completion = () -> continueUnlessCanceled(continuation);
        if (urgent) {
            journal.getCheckpointer().requestCheckpoint(completion);
        } else {
            journal.getCheckpointer().awaitCleanup(completion);
        }
    }

    /** A repair can bring back records that the pass has already removed, and an empty follower adopts its leader's point. */
    private boolean isCanceled() {
        return generation != log.getGeneration()
                || replacementCount != log.getReplacementCount()
                || point > log.getCompaction().point()
                || cleanedOffset != log.getCompaction().cleanedOffset();
    }

    private void continueUnlessCanceled(Runnable continuation) {
        (isCanceled() ? onCancellation : continuation).run();
    }
}
