package io.epochlog.storage.manifest;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the manifest at start-up, each frame from whichever copy has it intact. Blocks.
 *
 * <p>{@link ManifestWriter} starts an entry in the second copy only after it has synced it in the first. An incomplete entry
 * is therefore a torn write if the second copy ends just before it, and no entry at all if the first one does. Otherwise
 * it is lost synced data.
 */
public final class ManifestReader {
    private static final Logger LOG = LoggerFactory.getLogger(ManifestReader.class);

    private final Disk disk;
    private final long salt;
    private long generation;
    private long lastEntryPosition;
    private long endPosition;
    private boolean lastEntryOnlyInFirstCopy;

    /** One of the two files. */
    private final class Copy implements Closeable {
        final String path;

        @Nullable
        DiskFile file;

        long sizeBytes;

        /** Where the first invalid frame starts. */
        long intactBytes = Long.MAX_VALUE;

        /** The generation of the first frame, or 0 if that is invalid. */
        final long firstGeneration;

        Copy(String path) throws IOException {
            this.path = path;
            try {
                file = FileIo.openExisting(disk, path, false);
                sizeBytes = file.getSize();
            } catch (DamagedDataException e) {
                LOG.warn("One copy of the manifest is unusable: {}", e.getMessage());
                intactBytes = 0;
            }
            ManifestFrame frame = readFrame(0);
            firstGeneration = frame == null ? 0 : frame.generation();
        }

        @Override
        public void close() throws IOException {
            if (file != null) {
                file.close();
            }
        }

        /** A crash between the two renames of a snapshot leaves one copy of the previous generation. */
        boolean isOutdated() {
            return firstGeneration != 0 && firstGeneration < generation;
        }

        @Nullable
        ManifestFrame readFrame(long position) {
            try {
                return file == null ? null : ManifestFrame.readFrame(file, path, sizeBytes, salt, position);
            } catch (DamagedDataException e) {
                if (position < intactBytes) {
                    LOG.warn("One copy of the manifest is torn or damaged: {}", e.getMessage());
                    intactBytes = position;
                }
                return null;
            }
        }
    }

    /** {@code salt} binds the checksums to the data directory. */
    public ManifestReader(Disk disk, long salt) {
        this.disk = disk;
        this.salt = salt;
    }

    /** Returns whether the directory has a manifest, which then supersedes any {@code checkpoint} file. */
    public boolean hasManifest() throws IOException {
        // Unlike a lookup, a listing also works if an inode is unreadable.
        return disk.listDirectory("").stream().anyMatch(ManifestWriter.PATHS::contains);
    }

    /** Returns the state after the last complete entry. */
    public Checkpoint readCheckpoint() throws DamagedDataException, IOException {
        try (Copy first = new Copy(ManifestWriter.PATHS.getFirst());
                Copy second = new Copy(ManifestWriter.PATHS.getLast())) {
            generation = Math.max(first.firstGeneration, second.firstGeneration);
            Checkpoint checkpoint = readEntries(first, second);
            // A snapshot is synced before it gets its name.
            lastEntryOnlyInFirstCopy = lastEntryPosition > 0
                    && !first.isOutdated()
                    && first.intactBytes >= endPosition
                    && second.intactBytes < endPosition;
            return checkpoint;
        }
    }

    private Checkpoint readEntries(Copy first, Copy second) throws DamagedDataException {
        List<Copy> copies =
                Stream.of(first, second).filter(copy -> !copy.isOutdated()).toList();
        long sizeBytes = Math.max(copies.getFirst().sizeBytes, copies.getLast().sizeBytes);
        ManifestState state = new ManifestState();
        List<ManifestRecord> entry = new ArrayList<>();
        for (long position = 0; position < sizeBytes; ) {
            ManifestFrame frame = readIntactFrame(copies, position);
            if (frame == null) {
                break;
            }
            position += frame.sizeBytes();
            entry.addAll(frame.decodeRecords());
            if (entry.getLast() instanceof ManifestRecord.Commit) {
                entry.forEach(state::applyRecord);
                entry.clear();
                lastEntryPosition = endPosition;
                endPosition = position;
            }
        }
        if (endPosition == 0 || copies.stream().noneMatch(copy -> copy.sizeBytes == endPosition)) {
            throw new DamagedDataException("neither of paths=" + ManifestWriter.PATHS + " has the entry at position="
                    + endPosition + " intact");
        }
        return state.buildCheckpoint();
    }

    /**
     * Returns the writer that continues after {@link #readCheckpoint}. If only the first copy has the last entry, the writer first makes that durable.
     */
    public ManifestWriter createWriter() throws IOException {
        ManifestWriter writer = new ManifestWriter(disk, salt, generation);
        if (lastEntryOnlyInFirstCopy) {
            writer.rewriteFirstCopy(lastEntryPosition, endPosition);
        }
        return writer;
    }

    /** Reads every copy, so that damage to one of them is logged. */
    private @Nullable ManifestFrame readIntactFrame(List<Copy> copies, long position) {
        ManifestFrame intactFrame = null;
        for (Copy copy : copies) {
            ManifestFrame frame = copy.readFrame(position);
            if (frame != null && frame.generation() == generation) {
                intactFrame = frame;
            }
        }
        return intactFrame;
    }
}
