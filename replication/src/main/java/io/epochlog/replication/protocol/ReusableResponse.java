package io.epochlog.replication.protocol;

import io.epochlog.replication.protocol.LeaderMessage.EpochAnswer;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.storage.common.ReadResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The mutable form of {@link LeaderMessage.Response}, with the same encoding. Each end of a session reuses one, so that an
 * entry costs no allocation. Confined to the state thread.
 */
public final class ReusableResponse {
    private static final Codec<EpochAnswer> ANSWER_CODEC = Codec.deriveFrom(EpochAnswer.class);
    private static final int VARINT_COUNT = 6;
    private static final int MAX_RETAINED_ENTRY_COUNT = 1024;

    private final List<EpochAnswer> answers = new ArrayList<>();

    /** The entries from {@code entryCount} on are empty, and kept for reuse. */
    private final List<PartitionEntry> entries = new ArrayList<>();

    private final List<ReadResult> reads = new ArrayList<>();
    private int entryCount;
    private long liveBytes;
    private long catchUpBytes;
    private long probeSequence;

    /** Returns a live, modifiable list. */
    public List<EpochAnswer> getAnswers() {
        return answers;
    }

    public int getEntryCount() {
        return entryCount;
    }

    public PartitionEntry getEntry(int index) {
        return entries.get(index);
    }

    public long getLiveBytes() {
        return liveBytes;
    }

    public long getCatchUpBytes() {
        return catchUpBytes;
    }

    public long getProbeSequence() {
        return probeSequence;
    }

    /** Adds an entry without history entries or batches. */
    public PartitionEntry addEntry(int handle, long highWatermark, long logStartOffset) {
        PartitionEntry entry = addEmptyEntry();
        entry.setBounds(handle, highWatermark, logStartOffset);
        return entry;
    }

    /** Has {@link #clearContent} release {@code read}, to whose batches the entries so far may refer. */
    public void releaseOnClear(ReadResult read) {
        reads.add(read);
    }

    public void setCounters(long newLiveBytes, long newCatchUpBytes, long newProbeSequence) {
        liveBytes = newLiveBytes;
        catchUpBytes = newCatchUpBytes;
        probeSequence = newProbeSequence;
    }

    /** Removes the answers and entries, and with them all references to logs and buffers. */
    public void clearContent() {
        answers.clear();
        while (!reads.isEmpty()) {
            reads.removeLast().releaseBuffer();
        }
        while (entryCount > 0) {
            entries.get(--entryCount).clearContent();
        }
        while (entries.size() > MAX_RETAINED_ENTRY_COUNT) {
            entries.removeLast();
        }
    }

    public int getMaxEncodedBytes() {
        int varintCount = VARINT_COUNT;
        for (EpochAnswer answer : answers) {
            varintCount += 2 + 2 * answer.epochEnds().size();
        }
        int sizeBytes = varintCount * WireWriter.MAX_VARINT_BYTES;
        for (int index = 0; index < entryCount; index++) {
            sizeBytes += entries.get(index).getMaxEncodedBytes();
        }
        return sizeBytes;
    }

    /** Writes the message at the position of {@code target}, and advances that. */
    public void encodeMessage(ByteBuffer target, int version) {
        WireWriter writer = new WireWriter(target, version);
        writer.writeLong(LeaderMessage.RESPONSE_TAG);
        ANSWER_CODEC.writeList(writer, answers);
        writer.writeLong(entryCount);
        for (int index = 0; index < entryCount; index++) {
            entries.get(index).writeTo(writer, target, version);
        }
        writer.writeLong(liveBytes).writeLong(catchUpBytes).writeLong(probeSequence);
    }

    /**
     * Replaces the content by a view of {@code message}, or returns false if that is another {@link LeaderMessage}. Throws
     * {@link MalformedDataException} like {@link Codec#decode}.
     */
    public boolean decodeMessage(ByteBuffer message, int version) {
        clearContent();
        WireReader reader = new WireReader(message, version);
        if (!reader.skipIfNext(LeaderMessage.RESPONSE_TAG)) {
            return false;
        }
        answers.addAll(ANSWER_CODEC.readList(reader));
        ByteBuffer source = message.slice();
        for (int count = reader.readCount(); count > 0; count--) {
            addEmptyEntry().readFrom(reader, source, version);
        }
        setCounters(reader.readLong(), reader.readLong(), reader.readLong());
        if (reader.hasRemaining()) {
            throw new MalformedDataException("trailing bytes after Response");
        }
        return true;
    }

    private PartitionEntry addEmptyEntry() {
        if (entryCount == entries.size()) {
            entries.add(new PartitionEntry());
        }
        return entries.get(entryCount++);
    }
}
