package io.epochlog.cli.quarantine;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.quarantine.QuarantineReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;

/** Splits quarantined WAL files and extents by partition. Each is read once, and its batches wait in a temporary file. */
final class SharedFileSplitter implements Closeable {
    private final FileChannel batchFile;

    SharedFileSplitter() throws IOException {
        batchFile = FileChannel.open(
                Files.createTempFile("epochlog-quarantine", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Passes each partition's part to {@code visitor}, and returns the number of batches that are damaged or name no partition. */
    int splitFile(QuarantineFile.Stored file, BiConsumer<PartitionId, QuarantineFile> visitor) throws IOException {
        Map<PartitionId, Part> parts = new HashMap<>();
        int unusableCount = file.readFile(reader -> {
            int unassignedCount = 0;
            for (QuarantineReader.Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
                if (batch.partitionId() == null) {
                    unassignedCount++;
                } else {
                    parts.computeIfAbsent(batch.partitionId(), _ -> new Part(file))
                            .ranges
                            .add(new ByteRange(
                                    batchFile.position(), batch.bytes().remaining()));
                    Utils.writeFully(batchFile, batch.bytes());
                }
            }
            return unassignedCount + reader.getDamagedPositions().size();
        });
        parts.forEach(visitor);
        return unusableCount;
    }

    @Override
    public void close() throws IOException {
        batchFile.close();
    }

    private record ByteRange(long position, int sizeBytes) {}

    private final class Part implements QuarantineFile {
        private final QuarantineFile file;
        private final List<ByteRange> ranges = new ArrayList<>();

        Part(QuarantineFile file) {
            this.file = file;
        }

        @Override
        public String getName() {
            return file.getName();
        }

        @Override
        public String getLocation() {
            return file.getLocation();
        }

        @Override
        public int visitBatches(Consumer<ByteBuffer> visitor) throws IOException {
            for (ByteRange range : ranges) {
                ByteBuffer batch = ByteBuffer.allocate(range.sizeBytes());
                Utils.readFullyOrFail(batchFile, batch, range.position(), "batch");
                visitor.accept(batch.flip());
            }
            return 0;
        }
    }
}
