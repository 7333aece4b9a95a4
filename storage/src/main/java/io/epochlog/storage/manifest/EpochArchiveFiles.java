package io.epochlog.storage.manifest;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.DamagedDataException;
import io.epochlog.storage.EpochArchive;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.FileIo;
import io.epochlog.storage.file.MirroredRecord;
import io.epochlog.storage.file.TransientReadException;
import io.epochlog.storage.log.EpochList;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads and writes the files of {@link EpochArchive}s. Methods that take a disk block. */
public final class EpochArchiveFiles {
    private static final MirroredRecord<Content> FORMAT =
            new MirroredRecord<>(0x454C4550, 1, Codec.deriveFrom(Content.class));

    private EpochArchiveFiles() {}

    /** The payload of a file. {@code entries} are in the encoding of {@link EpochList}. */
    public record Content(PartitionId partitionId, long fileId, ByteBuffer entries) {}

    public static String getPath(PartitionId partitionId, long fileId) {
        return DataDirectory.getLogFilePath(partitionId, fileId, "epochs");
    }

    public static EpochList readEntries(Disk disk, PartitionId partitionId, @Nullable EpochArchive archive)
            throws DamagedDataException {
        if (archive == null) {
            return EpochList.EMPTY;
        }
        String path = getPath(partitionId, archive.fileId());
        try {
            Content content = FORMAT.readFile(disk, path);
            if (!content.partitionId().equals(partitionId) || content.fileId() != archive.fileId()) {
                throw new DamagedDataException("path=" + path + " has the content of another file");
            }
            return EpochList.copyOf(EpochList.decodeEntries(content.entries()))
                    .selectPrefix(entry -> entry.epoch() <= archive.lastEpoch());
        } catch (IOException e) {
            throw new TransientReadException(path, e);
        }
    }

    /** Returns whether {@code image} has too many resident entries, or after a truncation too few to spare elections a read. */
    public static boolean isRewriteDue(LogImage image, int maxResidentCount) {
        int residentCount = image.history().size();
        return residentCount > maxResidentCount
                || (image.epochArchive() != null && residentCount < maxResidentCount / 3);
    }

    /**
     * Writes and syncs an archive that leaves half of {@code maxResidentCount} entries resident, and returns the image that names
     * it. Returns {@code image} while its archive is damaged. Requires {@link #isRewriteDue}.
     */
    public static LogImage rewriteArchive(Disk disk, LogImage image, int maxResidentCount, long fileId)
            throws IOException {
        EpochList entries;
        try {
            entries =
                    readEntries(disk, image.partitionId(), image.epochArchive()).appendEntries(image.history());
        } catch (DamagedDataException e) {
            return image;
        }
        if (entries.size() <= maxResidentCount) {
            return image.withHistory(null, entries);
        }
        EpochList archived = entries.subList(0, entries.size() - maxResidentCount / 2);
        String path = getPath(image.partitionId(), fileId);
        try (DiskFile file = disk.open(path)) {
            file.truncate(0);
            file.write(FORMAT.encodeValue(new Content(image.partitionId(), fileId, archived.encodeEntries()), 0), 0);
            FileIo.syncFile(file, path);
        }
        return image.withHistory(
                new EpochArchive(fileId, archived.getFirst(), archived.getLast().epoch()),
                entries.subList(archived.size(), entries.size()));
    }
}
