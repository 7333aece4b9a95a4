package io.epochlog.raft.store;

import io.epochlog.raft.common.FileRecord;
import io.epochlog.raft.common.Snapshot;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.RecordFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads and writes the one snapshot file, on a disk thread. */
public final class SnapshotFile {
    public static final String PATH = "raft/snapshot";

    private static final int RECORD_BYTES = 1024 * 1024;

    private SnapshotFile() {}

    public static void writeSnapshot(Disk disk, Snapshot snapshot) throws IOException {
        ByteBuffer bytes = snapshot.bytes().slice();
        List<FileRecord> records = new ArrayList<>();
        records.add(new FileRecord.SnapshotStart(snapshot.position(), bytes.remaining()));
        if (snapshot.membership() != null) {
            records.add(new FileRecord.MembershipEntry(snapshot.position(), snapshot.membership()));
        }
        while (bytes.hasRemaining()) {
            int length = Math.min(RECORD_BYTES, bytes.remaining());
            records.add(new FileRecord.SnapshotBytes(bytes.slice(bytes.position(), length)));
            bytes.position(bytes.position() + length);
        }
        RecordFile.replaceFile(disk, PATH, FileRecord.CODEC, records).close();
    }

    /** Returns {@link Snapshot#EMPTY} if the file is absent, and nothing if it is damaged. */
    static Optional<Snapshot> readSnapshot(Disk disk) throws IOException {
        if (!disk.exists(PATH)) {
            return Optional.of(Snapshot.EMPTY);
        }
        List<Snapshot> started = new ArrayList<>();
        boolean intact = RecordFile.readRecords(disk, PATH, FileRecord.CODEC, record -> {
            if (record instanceof FileRecord.SnapshotStart start && started.isEmpty()) {
                started.add(new Snapshot(start.position(), ByteBuffer.allocate(start.sizeBytes()), null));
            } else if (record instanceof FileRecord.MembershipEntry entry && !started.isEmpty()) {
                started.set(
                        0,
                        new Snapshot(
                                started.getFirst().position(),
                                started.getFirst().bytes(),
                                entry.membership()));
            } else if (record instanceof FileRecord.SnapshotBytes part && !started.isEmpty()) {
                started.getFirst().bytes().put(part.bytes());
            } else {
                throw new MalformedDataException("unexpected " + record + " in " + PATH);
            }
        });
        if (!intact) {
            return Optional.empty();
        }
        started.getFirst().bytes().flip();
        return Optional.of(started.getFirst());
    }
}
