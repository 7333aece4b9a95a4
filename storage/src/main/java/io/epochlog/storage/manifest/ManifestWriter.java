package io.epochlog.storage.manifest;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.runtime.disk.MediaErrors;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes checkpoints durable in the two copies of the manifest. A checkpoint appends only its changes. Once the file has
 * doubled, a snapshot replaces it, so snapshots cost no more than the entries between them. The first checkpoint of a
 * process is a snapshot too, which removes a torn entry and restores a damaged copy.
 *
 * <p>One thread at a time may use it; every method blocks.
 */
public final class ManifestWriter {
    public static final List<String> PATHS = List.of("manifest.0", "manifest.1");

    private static final Logger LOG = LoggerFactory.getLogger(ManifestWriter.class);
    private static final String TEMPORARY_SUFFIX = ".tmp";

    private final Disk disk;
    private final long salt;
    private long generation;
    private long snapshotBytes;
    private long sizeBytes;

    /** What both copies hold, or null if they may differ. */
    private @Nullable Checkpoint durableCheckpoint;

    ManifestWriter(Disk disk, long salt, long generation) {
        this.disk = disk;
        this.salt = salt;
        this.generation = generation;
    }

    /** After an {@link IOException}, the next call must pass the same checkpoint, because it overwrites the same bytes. */
    public void writeCheckpoint(Checkpoint checkpoint) throws IOException {
        if (durableCheckpoint != null && !areCopiesComplete()) {
            LOG.warn(
                    "A file of paths={} is missing or shorter than sizeBytes={}; writing both again", PATHS, sizeBytes);
            durableCheckpoint = null;
        }
        if (durableCheckpoint == null || sizeBytes >= 2 * snapshotBytes) {
            try {
                writeSnapshot(checkpoint);
                return;
            } catch (IOException e) {
                for (String path : PATHS) {
                    disk.delete(path + TEMPORARY_SUFFIX);
                }
                if (durableCheckpoint == null) {
                    throw e;
                }
                // On a full disk the entry may still fit, and only a durable entry frees space.
                LOG.warn("Cannot write a snapshot of the manifest; appending instead: {}", e.toString());
            }
        }
        try {
            appendEntry(checkpoint);
        } catch (IOException e) {
            if (MediaErrors.isMediaError(e)) {
                // An append to a bad block fails every time, so the next attempt writes new files.
                durableCheckpoint = null;
            }
            throw e;
        }
    }

    /** A killed process can leave a range readable but unsynced, and after a failed fsync only a new write saves it. */
    void rewriteFirstCopy(long position, long endPosition) throws IOException {
        try (DiskFile file = disk.open(PATHS.getFirst())) {
            ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(endPosition - position));
            file.read(content, position);
            file.write(content.flip(), position);
            FileIo.syncFile(file, PATHS.getFirst());
        }
    }

    private boolean areCopiesComplete() throws IOException {
        for (String path : PATHS) {
            try (DiskFile file = FileIo.openExisting(disk, path, false)) {
                if (file.getSize() < sizeBytes) {
                    return false;
                }
            } catch (DamagedDataException e) {
                return false;
            }
        }
        return true;
    }

    private void appendEntry(Checkpoint checkpoint) throws IOException {
        ManifestFrame.Encoder encoder =
                new ManifestFrame.Encoder(salt, generation, checkpoint.featureVersion(), sizeBytes);
        CheckpointDiff.emitRecords(durableCheckpoint, checkpoint, encoder::addRecord);
        for (String path : PATHS) {
            writeFrames(path, encoder.getFrames(), sizeBytes);
        }
        sizeBytes = encoder.getEndPosition();
        durableCheckpoint = checkpoint;
    }

    private void writeSnapshot(Checkpoint checkpoint) throws IOException {
        ManifestFrame.Encoder encoder = new ManifestFrame.Encoder(salt, generation + 1, checkpoint.featureVersion(), 0);
        CheckpointDiff.emitRecords(null, checkpoint, encoder::addRecord);
        for (String path : PATHS) {
            disk.delete(path + TEMPORARY_SUFFIX);
            writeFrames(path + TEMPORARY_SUFFIX, encoder.getFrames(), 0);
        }
        durableCheckpoint = null;
        generation++;
        List<String> renamedPaths = new ArrayList<>();
        FileIo.applyToCopies(PATHS, path -> {
            disk.rename(path + TEMPORARY_SUFFIX, path);
            renamedPaths.add(path);
        });
        FileIo.syncDirectory(disk, "");
        snapshotBytes = encoder.getEndPosition();
        sizeBytes = snapshotBytes;
        // With one copy, a torn entry would look like a lost one, so each checkpoint is a snapshot.
        durableCheckpoint = renamedPaths.equals(PATHS) ? checkpoint : null;
    }

    private void writeFrames(String path, List<ByteBuffer> frames, long startPosition) throws IOException {
        try (DiskFile file = disk.open(path)) {
            long position = startPosition;
            for (ByteBuffer frame : frames) {
                file.write(frame.duplicate(), position);
                position += frame.limit();
            }
            FileIo.syncFile(file, path);
        }
    }
}
