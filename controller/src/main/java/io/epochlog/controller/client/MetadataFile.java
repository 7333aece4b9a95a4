package io.epochlog.controller.client;

import io.epochlog.controller.protocol.ControllerMessage.Delta;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.runtime.disk.RecordFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's copy of the metadata on disk: a whole image, followed by its changes. It is rewritten once it has doubled,
 * so a change costs time in proportion to its size. Every method blocks; after the start, one disk thread calls them.
 */
final class MetadataFile {
    static final String PATH = "metadata/image";

    private static final Logger LOG = LoggerFactory.getLogger(MetadataFile.class);
    private static final String DIRECTORY = "metadata";
    private static final int MIN_REWRITE_BYTES = 64 << 10;

    private static final Codec<FileEntry> CODEC = Codec.deriveFrom(FileEntry.class);

    private final Disk disk;
    /** Null before the first write and after a failed one, when the end of the file is unknown. */
    private @Nullable RecordFile<FileEntry> file;

    private @Nullable LostLogs writtenLostLogs;
    private long rewriteThresholdBytes;

    MetadataFile(Disk disk) {
        this.disk = disk;
    }

    /** A damaged file counts as an empty disk, because its valid prefix lacks changes that the broker has acknowledged. */
    Content readContent() {
        List<FileEntry> entries = new ArrayList<>();
        try {
            if (disk.exists(PATH) && !RecordFile.readRecords(disk, PATH, CODEC, entries::add)) {
                throw new IOException("invalid checksum or length");
            }
        } catch (IOException e) {
            LOG.warn("Cannot read {}; the controllers will supply the metadata again: {}", PATH, e.toString());
            return Content.EMPTY;
        }
        Content content = Content.EMPTY;
        for (FileEntry entry : entries) {
            content = new Content(
                    content.image()
                            .applyRecords(
                                    entry.imageIndex(),
                                    RecordList.decodePayload(entry.records()).records()),
                    entry.promisedGeneration(),
                    Objects.requireNonNullElse(entry.lostLogs(), content.lostLogs()));
        }
        return content;
    }

    /** Makes {@code content} durable. {@code deltas} lead to its image from that of the last call, or are null if unknown. */
    void writeContent(Content content, @Nullable List<Delta> deltas) throws IOException {
        RecordFile<FileEntry> openFile = file;
        file = null;
        try {
            if (openFile == null
                    || deltas == null
                    || !isAtPath(openFile)
                    || openFile.getSizeBytes() > rewriteThresholdBytes) {
                rewriteFile(content);
            } else {
                appendDeltas(openFile, content, deltas);
                openFile.sync();
                if (isAtPath(openFile)) {
                    file = openFile;
                } else {
                    rewriteFile(content);
                }
            }
        } finally {
            if (openFile != null && !openFile.equals(file)) {
                openFile.close();
            }
        }
    }

    /** Returns whether the file that was last written has since been deleted, truncated or replaced. */
    boolean isLost() {
        return file != null && !isAtPath(file);
    }

    private boolean isAtPath(RecordFile<FileEntry> openFile) {
        try (DiskFile found = disk.openForReading(PATH, false)) {
            return found.getSize() == openFile.getSizeBytes();
        } catch (IOException _) {
            return false;
        }
    }

    /** The payloads are written as received. The lost logs come last, because a flag is removed on the evidence of the newest image. */
    private void appendDeltas(RecordFile<FileEntry> openFile, Content content, List<Delta> deltas) throws IOException {
        for (Delta delta : deltas) {
            openFile.appendRecord(new FileEntry(delta.index(), delta.records(), content.promisedGeneration(), null));
        }
        openFile.appendRecord(createEntry(
                content, new RecordList(List.of()).encodePayload(content.image().getFeatureVersion())));
    }

    private void rewriteFile(Content content) throws IOException {
        writtenLostLogs = null;
        List<FileEntry> entries = RecordList.encodeImage(content.image()).stream()
                .map(records -> createEntry(content, records))
                .toList();
        disk.createDirectories(DIRECTORY);
        disk.syncDirectory("");
        file = RecordFile.replaceFile(disk, PATH, CODEC, entries);
        rewriteThresholdBytes = Math.max(MIN_REWRITE_BYTES, 2 * file.getSizeBytes());
    }

    private FileEntry createEntry(Content content, ByteBuffer records) {
        LostLogs changedLostLogs = content.lostLogs().equals(writtenLostLogs) ? null : content.lostLogs();
        writtenLostLogs = content.lostLogs();
        return new FileEntry(content.image().getIndex(), records, content.promisedGeneration(), changedLostLogs);
    }

    /** {@code promisedGeneration} is the highest generation that a recovery has announced to this broker. */
    record Content(MetadataImage image, int promisedGeneration, LostLogs lostLogs) {
        static final Content EMPTY = new Content(MetadataImage.EMPTY, 0, LostLogs.ALL);
    }

    /** {@code records} is a {@link RecordList}'s payload, and {@code lostLogs} is null if unchanged. */
    record FileEntry(
            long imageIndex,
            ByteBuffer records,
            int promisedGeneration,
            @Nullable LostLogs lostLogs) {}
}
