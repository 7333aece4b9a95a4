package io.epochlog.controller.publish;

import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The most recent changes of the image, encoded. They are consecutive and end at the current image. State thread only. */
public final class DeltaLog {
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    private final long retainedBytes;
    private final NavigableMap<Long, ControllerMessage.Delta> deltasByPreviousIndex = new TreeMap<>();
    private long totalBytes;

    /** The bytes of all deltas so far, and that count before each retained delta. */
    private long appendedBytes;

    private final Map<Long, Long> positionsByPreviousIndex = new HashMap<>();

    public DeltaLog(long retainedBytes) {
        this.retainedBytes = retainedBytes;
    }

    /** {@code records} lead from {@code previousImage} to {@code image}. */
    public void appendDelta(MetadataImage previousImage, MetadataImage image, List<MetadataRecord> records) {
        long previousIndex = previousImage.getIndex();
        ByteBuffer bytes = new RecordList(records).encodePayload(image.getFeatureVersion());
        deltasByPreviousIndex.put(
                previousIndex,
                new ControllerMessage.Delta(
                        previousIndex,
                        image.getIndex(),
                        bytes,
                        previousImage.getHistory().getActivationId()));
        positionsByPreviousIndex.put(previousIndex, appendedBytes);
        appendedBytes += bytes.remaining();
        totalBytes += bytes.remaining();
        while (totalBytes > retainedBytes && deltasByPreviousIndex.size() > 1) {
            ControllerMessage.Delta oldest =
                    deltasByPreviousIndex.pollFirstEntry().getValue();
            positionsByPreviousIndex.remove(oldest.previousIndex());
            totalBytes -= oldest.records().remaining();
        }
    }

    public void clearDeltas() {
        deltasByPreviousIndex.clear();
        positionsByPreviousIndex.clear();
        totalBytes = 0;
    }

    public int getLatestDeltaBytes() {
        return deltasByPreviousIndex.lastEntry().getValue().records().remaining();
    }

    /** Returns the size of all deltas that follow {@code imageIndex}, or {@code Long.MAX_VALUE} if none is retained. */
    public long countBytesAfter(long imageIndex) {
        Long position = positionsByPreviousIndex.get(imageIndex);
        return position == null ? Long.MAX_VALUE : appendedBytes - position;
    }

    boolean hasDeltaAfter(long imageIndex) {
        return deltasByPreviousIndex.containsKey(imageIndex);
    }

    /** Returns one message's worth of the deltas that follow {@code imageIndex}, or none if they are not retained. */
    public List<ControllerMessage.Delta> listDeltasAfter(long imageIndex) {
        List<ControllerMessage.Delta> deltas = new ArrayList<>();
        long byteCount = 0;
        ControllerMessage.Delta delta = deltasByPreviousIndex.get(imageIndex);
        while (delta != null && byteCount < MAX_MESSAGE_BYTES) {
            deltas.add(delta);
            byteCount += delta.records().remaining();
            delta = deltasByPreviousIndex.get(delta.index());
        }
        return deltas;
    }
}
