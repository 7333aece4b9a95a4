package io.epochlog.storage.snapshot;

import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.producer.ProducerEntry;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A stream of producer entries in ascending order of their IDs. Confined to one thread; blocks. */
public interface ProducerCursor {
    /** Returns the next entry, which the caller may change, or null at the end. */
    @Nullable
    ProducerEntry readEntry() throws DamagedDataException;

    static ProducerCursor sortEntries(Collection<ProducerEntry> entries) {
        Iterator<ProducerEntry> iterator = entries.stream()
                .sorted(Comparator.comparingLong(ProducerEntry::getProducerId))
                .iterator();
        return () -> iterator.hasNext() ? iterator.next() : null;
    }
}
