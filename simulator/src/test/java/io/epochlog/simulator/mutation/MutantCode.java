package io.epochlog.simulator.mutation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.kafka.codec.FetchResult;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.Mailbox;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.tiering.format.AttemptId;
import io.epochlog.tiering.format.ObjectNames;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Deliberately incorrect code that patched production classes call. */
public final class MutantCode {

    private MutantCode() {}

    public static String formatNameWithoutAttempt(long offset, AttemptId attempt, String kind) {
        return ObjectNames.formatName(offset, new AttemptId(1, 0), kind);
    }

    public static CompletableFuture<Void> skipCall(Object receiver, Object first, Object second) {
        return completedFuture(null);
    }

    public static CompletableFuture<Void> skipAdoption(Object adoption) {
        return completedFuture(null);
    }

    public static CompletableFuture<Void> skipAccessCheck(Object claims, Object access) {
        return completedFuture(null);
    }

    public static CompletableFuture<Boolean> reportPresent(Object objects, Object name) {
        return completedFuture(true);
    }

    public static CompletableFuture<Optional<Object>> reportIntact(
            Object checks, Object range, Object cache, Object format) {
        return completedFuture(Optional.of(range));
    }

    public static CompletableFuture<Void> skipDurability(Object commits, Object pointer) {
        return completedFuture(null);
    }

    /** Identifies an ISR member by its broker ID alone. */
    public static List<BrokerIncarnation> listCandidatesByBrokerId(MetadataImage image, PartitionState partition) {
        List<Integer> brokerIds = partition.lastStart() == null
                ? partition.replicas()
                : partition.isr().stream().map(BrokerIncarnation::brokerId).toList();
        return brokerIds.stream()
                .map(image::findBroker)
                .filter(Objects::nonNull)
                .filter(BrokerState::live)
                .map(BrokerState::identity)
                .toList();
    }

    /** Omits the empty epochs at the log end. */
    public static LogPosition getLastRecordPosition(PartitionLog log) {
        return new LogPosition(log.getEpochHistory().findEpochAt(log.getLogEndOffset() - 1), log.getLogEndOffset());
    }

    /** Compares offsets before epochs. */
    public static Object selectLongest(Collection<LogPosition> positions) {
        return Collections.max(
                positions, Comparator.comparingLong(LogPosition::offset).thenComparingInt(LogPosition::epoch));
    }

    public static long getOffsetInAnyEpoch(Object inSyncSet, LogPosition position) {
        return position.offset();
    }

    /** Returns the high watermark's position, unless the shared prefix ends earlier. */
    public static LogPosition limitToHighWatermark(LogPosition sharedEnd, PartitionLog log) {
        long highWatermark = log.getHighWatermark();
        return sharedEnd.offset() <= highWatermark
                ? sharedEnd
                : new LogPosition(log.getEpochHistory().findEpochAt(highWatermark), highWatermark);
    }

    /** Recognizes a retry only if its original is committed. */
    public static SequenceCheck checkCommittedSequence(
            PartitionLog log, long producerId, short producerEpoch, int firstSequence, int recordCount) {
        SequenceCheck check = log.checkSequence(producerId, producerEpoch, firstSequence, recordCount);
        return check instanceof SequenceCheck.Duplicate(long baseOffset) && baseOffset >= log.getHighWatermark()
                ? new SequenceCheck.Next()
                : check;
    }

    public static List<OffsetGap> addNoGap(PartitionState state, int epoch) {
        return state.offsetGaps();
    }

    /** Reads the owner's cache only when the other shard writes its response. */
    public static Consumer<ByteBuffer> referToRecords(FetchResult source) {
        return target -> {
            try {
                Method writer = FetchResult.class.getDeclaredMethod("writeRecords", ByteBuffer.class);
                writer.setAccessible(true);
                writer.invoke(source, target);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("the records have left the cache", e);
            }
        };
    }

    public static void executeUnlessFull(Mailbox mailbox, Runnable task) {
        if (!mailbox.isFull()) {
            mailbox.execute(task);
        }
    }

    public static void reportSuccess(Object receiver, Consumer<Boolean> callback) {
        callback.accept(true);
    }

    /** Lets a lease request in flight also cover {@code waiter}. */
    public static boolean addToCoveredWaiters(List<Object> laterWaiters, Object waiter, List<Object> coveredWaiters) {
        return (coveredWaiters.isEmpty() ? laterWaiters : coveredWaiters).add(waiter);
    }
}
