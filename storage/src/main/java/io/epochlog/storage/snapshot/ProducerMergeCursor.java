package io.epochlog.storage.snapshot;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.producer.ProducerEntry;
import java.util.Collection;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges consecutive runs, and the changes that follow them, into one entry per producer. */
public final class ProducerMergeCursor implements ProducerCursor {
    private final PriorityQueue<Head> heads = new PriorityQueue<>();

    /** The next entry of one input. Inputs with later batches have a higher {@code inputIndex}. */
    private record Head(ProducerEntry entry, int inputIndex, ProducerCursor input) implements Comparable<Head> {
        @Override
        public int compareTo(Head other) {
            int order = Long.compare(entry.getProducerId(), other.entry.getProducerId());
            return order != 0 ? order : Integer.compare(inputIndex, other.inputIndex);
        }
    }

    public ProducerMergeCursor(
            Disk disk, PartitionId partitionId, List<ProducerRun> runs, Collection<ProducerEntry> changes)
            throws DamagedDataException {
        for (int index = 0; index < runs.size(); index++) {
            advanceInput(index, new ProducerRunCursor(disk, partitionId, runs.get(index)));
        }
        advanceInput(runs.size(), ProducerCursor.sortEntries(changes));
    }

    @Override
    public @Nullable ProducerEntry readEntry() throws DamagedDataException {
        ProducerEntry entry = null;
        while (!heads.isEmpty()
                && (entry == null || heads.element().entry().getProducerId() == entry.getProducerId())) {
            Head head = heads.remove();
            entry = entry == null ? head.entry() : entry.addEntry(head.entry());
            advanceInput(head.inputIndex(), head.input());
        }
        return entry;
    }

    private void advanceInput(int inputIndex, ProducerCursor input) throws DamagedDataException {
        ProducerEntry entry = input.readEntry();
        if (entry != null) {
            heads.add(new Head(entry, inputIndex, input));
        }
    }
}
