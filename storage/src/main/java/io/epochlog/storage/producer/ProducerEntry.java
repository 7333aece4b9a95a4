package io.epochlog.storage.producer;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One producer's epoch and its last five batches in that epoch. */
public final class ProducerEntry {
    public static final int MAX_BATCH_COUNT = 5;
    public static final SequenceCheck NEXT = new SequenceCheck.Next();
    public static final SequenceCheck GAP = new SequenceCheck.Gap();

    /**
     * librdkafka wraps its epoch to 0, and can be idle on a partition for any number of epochs. So a greater distance does not
     * show which epoch is later; only a repeat of the batch shows that it is current.
     */
    static final int MAX_EPOCH_DISTANCE = 1_024;

    private static final SequenceCheck STALE_EPOCH = new SequenceCheck.StaleEpoch();
    private static final int HALF_SEQUENCE_RANGE = 1 << 30;

    /** Stored above the epoch's 16 bits, where 0.1.0 ignores it. */
    private static final int DISCONTINUITY_FLAG = 1 << 16;

    /** From feature version 2: {@link #startSequence} follows the epoch. Higher bits can announce further fields. */
    private static final int START_SEQUENCE_FLAG = 1 << 17;

    /** From feature version 3: an optional {@link BatchDigest} follows each batch. */
    private static final int DIGEST_FLAG = 1 << 18;

    /** Shifted left by a batch's index: its digest is {@link BatchDigest#corrected}. Releases before 0.3.3 ignore these bits. */
    private static final int CORRECTED_DIGEST_FLAG = 1 << 19;

    private final long producerId;
    private final List<Batch> batches = new ArrayList<>(MAX_BATCH_COUNT);
    private short epoch;

    /** Whether the sequence has reached its maximum in this epoch, so that a higher sequence can be an older one. */
    private boolean wrapped;

    /** The first sequence that was added in this epoch. */
    private int startSequence;

    /** Whether a later batch of this epoch skipped or reused sequences. */
    private boolean discontinuous;

    private record Batch(
            int firstSequence,
            int recordCount,
            long baseOffset,
            @Nullable BatchDigest digest) {
        int getLastSequence() {
            return addToSequence(firstSequence, recordCount - 1);
        }
    }

    public ProducerEntry(long producerId) {
        this.producerId = producerId;
    }

    /**
     * Returns the replacement of a lost entry, whose batches were at or after {@code baseOffset}. It has one deleted batch without
     * a digest, which follows the first 2^30 sequences of epoch 0. Each of those therefore conflicts, and so does a batch of a
     * higher epoch unless it is newer than all deleted records.
     */
    public static ProducerEntry createPlaceholder(long producerId, long baseOffset) {
        ProducerEntry entry = new ProducerEntry(producerId);
        entry.addBatch((short) 0, HALF_SEQUENCE_RANGE - 1, 1, baseOffset);
        return entry;
    }

    /** Sequences wrap from {@link Integer#MAX_VALUE} to 0. */
    public static int addToSequence(int sequence, int increment) {
        return (sequence + increment) & Integer.MAX_VALUE;
    }

    /** Packs an epoch and a sequence into a non-negative value. */
    public static long packState(short epoch, int sequence) {
        return (long) Short.toUnsignedInt(epoch) << 32 | Integer.toUnsignedLong(sequence);
    }

    /** Classifies the first batch of a producer that the log has never seen. */
    public static SequenceCheck checkFirstBatch(int firstSequence) {
        return firstSequence == 0 ? NEXT : GAP;
    }

    /** Classifies a batch by the packed epoch and last sequence alone, or returns null if it may be a retry. */
    public static @Nullable SequenceCheck checkAgainstLastSequence(
            long state, short epoch, int firstSequence, int recordCount) {
        short lastEpoch = (short) (state >>> 32);
        int lastSequence = (int) state;
        if (Math.abs(epoch - lastEpoch) > MAX_EPOCH_DISTANCE) {
            return GAP;
        }
        if (epoch != lastEpoch) {
            return epoch < lastEpoch ? STALE_EPOCH : checkFirstBatch(firstSequence);
        }
        if (firstSequence == addToSequence(lastSequence, 1)) {
            return NEXT;
        }
        return isAtOrBefore(addToSequence(firstSequence, recordCount - 1), lastSequence) ? null : GAP;
    }

    public long getProducerId() {
        return producerId;
    }

    public boolean isEmpty() {
        return batches.isEmpty();
    }

    /** Returns whether the epoch can have earlier batches than these. */
    public boolean isFull() {
        return batches.size() == MAX_BATCH_COUNT;
    }

    /** Returns whether the epoch's batches hold every sequence from 0 once. Requires that all of them were added. */
    public boolean isContinuous() {
        return startSequence == 0 && !discontinuous;
    }

    public short getEpoch() {
        return epoch;
    }

    public List<ProducerBatch> listBatches() {
        return batches.stream()
                .map(batch -> new ProducerBatch(epoch, batch.firstSequence(), batch.recordCount(), batch.baseOffset()))
                .toList();
    }

    public long getState() {
        return packState(epoch, batches.getLast().getLastSequence());
    }

    public long getLastBaseOffset() {
        return batches.getLast().baseOffset();
    }

    public SequenceCheck checkSequence(short batchEpoch, int firstSequence, int recordCount) {
        if (batches.isEmpty()) {
            return checkFirstBatch(firstSequence);
        }
        SequenceCheck result = checkAgainstLastSequence(getState(), batchEpoch, firstSequence, recordCount);
        if (result != null) {
            return result;
        }
        if (!wrapped && firstSequence > batches.getLast().getLastSequence()) {
            return GAP;
        }
        int lastSequence = addToSequence(firstSequence, recordCount - 1);
        for (Batch batch : batches) {
            if (batch.firstSequence() == firstSequence && batch.recordCount() == recordCount) {
                return new SequenceCheck.Duplicate(batch.baseOffset());
            }
            if (isAtOrBefore(lastSequence, batch.getLastSequence())) {
                boolean overlaps = isAtOrBefore(batch.firstSequence(), lastSequence);
                return new SequenceCheck.OldDuplicate(batch.baseOffset() + (overlaps ? batch.recordCount() : 0));
            }
        }
        return GAP;
    }

    public void addBatch(short batchEpoch, int firstSequence, int recordCount, long baseOffset) {
        if (batchEpoch != epoch) {
            batches.clear();
            wrapped = false;
            epoch = batchEpoch;
        }
        if (batches.isEmpty()) {
            startSequence = firstSequence;
            discontinuous = false;
        } else {
            discontinuous |= !isNextSequence(firstSequence);
        }
        wrapped |= (long) firstSequence + recordCount > Integer.MAX_VALUE;
        if (batches.size() == MAX_BATCH_COUNT) {
            batches.removeFirst();
        }
        batches.add(new Batch(firstSequence, recordCount, baseOffset, null));
    }

    public @Nullable BatchDigest findDigest(long baseOffset) {
        return batches.stream()
                .filter(batch -> batch.baseOffset() == baseOffset)
                .findFirst()
                .map(Batch::digest)
                .orElse(null);
    }

    public void setDigest(long baseOffset, BatchDigest digest) {
        batches.replaceAll(batch -> batch.baseOffset() == baseOffset
                ? new Batch(batch.firstSequence(), batch.recordCount(), baseOffset, digest)
                : batch);
    }

    /** Adds the effect of {@code later}, which was built from batches that follow this entry's, and returns this. */
    public ProducerEntry addEntry(ProducerEntry later) {
        if (later.isEmpty()) {
            return this;
        }
        boolean sameEpoch = !isEmpty() && epoch == later.epoch;
        int mergedStartSequence = sameEpoch ? startSequence : later.startSequence;
        boolean mergedDiscontinuous =
                later.discontinuous || (sameEpoch && (discontinuous || !isNextSequence(later.startSequence)));
        for (Batch batch : later.batches) {
            addBatch(later.epoch, batch.firstSequence(), batch.recordCount(), batch.baseOffset());
            batches.set(batches.size() - 1, batch);
        }
        wrapped |= later.wrapped;
        startSequence = mergedStartSequence;
        discontinuous = mergedDiscontinuous;
        return this;
    }

    public void removeBatchesFrom(long offset) {
        batches.removeIf(batch -> batch.baseOffset() >= offset);
    }

    public void writeTo(WireWriter writer, int featureVersion) {
        writer.writeLong(producerId);
        boolean hasDigests = featureVersion >= FeatureVersion.V3
                && epoch >= 0
                && batches.stream().anyMatch(batch -> batch.digest() != null);
        int digestFlag = hasDigests ? computeDigestFlags() : 0;
        if (featureVersion >= FeatureVersion.V2 && startSequence != 0 && !discontinuous) {
            // An earlier run can hold the sequences before this one.
            writer.writeLong(Short.toUnsignedInt(epoch) | START_SEQUENCE_FLAG | digestFlag)
                    .writeLong(startSequence);
        } else {
            writer.writeLong((isContinuous() ? epoch : epoch | DISCONTINUITY_FLAG) | digestFlag);
        }
        writer.writeBoolean(wrapped).writeLong(batches.size());
        Batch previous = new Batch(0, 0, 0, null);
        for (Batch batch : batches) {
            writer.writeLong(batch.firstSequence() - previous.firstSequence())
                    .writeLong(batch.recordCount())
                    .writeLong(batch.baseOffset() - previous.baseOffset());
            if (hasDigests) {
                writer.writeBoolean(batch.digest() != null);
                if (batch.digest() != null) {
                    writer.writeLong(batch.digest().firstContentHash())
                            .writeLong(batch.digest().recordsHash());
                }
            }
            previous = batch;
        }
    }

    public static ProducerEntry readFrom(WireReader reader) {
        ProducerEntry entry = new ProducerEntry(reader.readLong());
        int epochField = reader.readInt();
        entry.epoch = (short) epochField;
        entry.discontinuous = (epochField & DISCONTINUITY_FLAG) != 0;
        if (epochField >= 0 && (epochField & START_SEQUENCE_FLAG) != 0) {
            entry.startSequence = reader.readInt();
        }
        entry.wrapped = reader.readBoolean();
        int batchCount = reader.readIndex(MAX_BATCH_COUNT + 1);
        if (batchCount == 0) {
            throw new MalformedDataException("producerId=" + entry.producerId + " has no batches");
        }
        boolean hasDigests = epochField >= 0 && (epochField & DIGEST_FLAG) != 0;
        Batch batch = new Batch(0, 0, 0, null);
        for (int index = 0; index < batchCount; index++) {
            batch = new Batch(
                    batch.firstSequence() + reader.readInt(),
                    reader.readInt(),
                    batch.baseOffset() + reader.readLong(),
                    hasDigests && reader.readBoolean()
                            ? new BatchDigest(
                                    reader.readLong(),
                                    reader.readLong(),
                                    (epochField & (CORRECTED_DIGEST_FLAG << index)) != 0)
                            : null);
            entry.batches.add(batch);
        }
        return entry;
    }

    private int computeDigestFlags() {
        int flags = DIGEST_FLAG;
        for (int index = 0; index < batches.size(); index++) {
            BatchDigest digest = batches.get(index).digest();
            if (digest != null && digest.corrected()) {
                flags |= CORRECTED_DIGEST_FLAG << index;
            }
        }
        return flags;
    }

    private boolean isNextSequence(int sequence) {
        return sequence == addToSequence(batches.getLast().getLastSequence(), 1);
    }

    private static boolean isAtOrBefore(int sequence, int reference) {
        return addToSequence(reference, -sequence) < HALF_SEQUENCE_RANGE;
    }
}
