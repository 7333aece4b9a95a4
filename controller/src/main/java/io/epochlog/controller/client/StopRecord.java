package io.epochlog.controller.client;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.RecordFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R8: the processes that stopped cleanly on this disk. Each is recorded after its last acknowledgement, so no copy that was made
 * while it served has its ID, and a successor on any host can show that it has ended. An entry stays true, and says nothing about
 * the logs on the disk. Confined to the state thread, except for the write.
 */
final class StopRecord {
    private static final Logger LOG = LoggerFactory.getLogger(StopRecord.class);
    private static final String PATH = "metadata/stopped-processes";
    private static final Codec<Entry> CODEC = Codec.deriveFrom(Entry.class);

    /** The last registered process is forgotten after this many clean stops without a registration. */
    private static final int MAX_PROCESS_COUNT = 30;

    private final Disk disk;
    private final MetadataStore store;
    private final List<UUID> processIds = new ArrayList<>();

    /** Reads the file, which blocks. Each entry has a checksum, so those before any damage count. */
    StopRecord(Disk disk, MetadataStore store) {
        this.disk = disk;
        this.store = store;
        try {
            if (disk.exists(PATH)
                    && !RecordFile.readRecords(disk, PATH, CODEC, entry -> processIds.add(entry.processId()))) {
                LOG.warn("{} is damaged after entryCount={}", PATH, processIds.size());
            }
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", PATH, e.toString());
        }
    }

    /** Returns the IDs that the file had at the start, newest first. */
    List<UUID> getProcessIds() {
        return processIds;
    }

    /** Records that {@code processId} never serves again. {@code onComplete} also runs after a failed write, or inside the call. */
    void addProcess(UUID processId, Runnable onComplete) {
        if (store.getImage().getFeatureVersion() < FeatureVersion.V5) {
            onComplete.run();
            return;
        }
        List<Entry> entries = Stream.concat(Stream.of(processId), processIds.stream())
                .limit(MAX_PROCESS_COUNT)
                .map(Entry::new)
                .toList();
        store.computeOnDiskThread(() -> tryWriteFile(entries), _ -> onComplete.run());
    }

    private boolean tryWriteFile(List<Entry> entries) {
        try {
            RecordFile.replaceFile(disk, PATH, CODEC, FeatureVersion.V5, entries)
                    .close();
            return true;
        } catch (IOException e) {
            LOG.warn(
                    "Cannot write {}, so a start on another host may need 'epochlog broker declare-stopped': {}",
                    PATH,
                    e.toString());
            return false;
        }
    }

    record Entry(UUID processId) {}
}
