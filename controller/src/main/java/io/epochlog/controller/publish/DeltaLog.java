package io.epochlog.controller.publish;

import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The most recent changes of the image, encoded. They are consecutive and end at the current image. State thread only. */
public final class DeltaLog {
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    private final long retainedBytes;
    private final NavigableMap<Long, ControllerMessage.Delta> deltasByPreviousIndex = new TreeMap<>();
    private long totalBytes;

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
        totalBytes += bytes.remaining();
        while (totalBytes > retainedBytes && deltasByPreviousIndex.size() > 1) {
            totalBytes -=
                    deltasByPreviousIndex.pollFirstEntry().getValue().records().remaining();
        }
    }

    public void clearDeltas() {
        deltasByPreviousIndex.clear();
        totalBytes = 0;
    }

    public int getLatestDeltaBytes() {
        return deltasByPreviousIndex.lastEntry().getValue().records().remaining();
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
