package io.epochlog.metadata;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The partitions of one topic, held as varints because every broker holds every partition of the cluster: about 50 bytes
 * each, where the objects take over 300. Each access decodes, so the data path does not read it. Immutable and
 * thread-safe. {@link PartitionView} has the encoding.
 */
final class PartitionList extends AbstractList<PartitionState> implements RandomAccess {
    static final PartitionList EMPTY = new PartitionList(PersistentByteArrays.EMPTY);

    private final PersistentByteArrays encodedStates;

    private PartitionList(PersistentByteArrays encodedStates) {
        this.encodedStates = encodedStates;
    }

    @Override
    public int size() {
        return encodedStates.getLength();
    }

    @Override
    public PartitionState get(int index) {
        PartitionView view = new PartitionView();
        view.wrapBytes(getBytes(index));
        return view.createState();
    }

    byte[] getBytes(int index) {
        return encodedStates.getElement(Objects.checkIndex(index, size()));
    }

    /** Replaces a partition, or appends one if {@code index} equals the size. */
    PartitionList withState(int index, PartitionState state) {
        Objects.checkIndex(index, size() + 1);
        return new PartitionList(encodedStates.withElement(index, PartitionView.encodeState(state)));
    }

    /** Like {@link #withState}, for each partition of {@code record}. */
    PartitionList withStates(MetadataRecord.PutPartitions record) {
        PersistentByteArrays.Builder builder = new PersistentByteArrays.Builder(encodedStates);
        for (PackedPartitions cursor = PackedPartitions.openCursor(record); cursor.advanceCursor(); ) {
            builder.setElement(
                    Objects.checkIndex(cursor.getPartitionIndex(), builder.getLength() + 1), cursor.copyBytes());
        }
        return new PartitionList(builder.createArrays());
    }
}
