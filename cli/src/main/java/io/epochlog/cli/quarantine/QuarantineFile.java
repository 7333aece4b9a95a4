package io.epochlog.cli.quarantine;

import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.server.disk.FileDisk;
import io.epochlog.storage.api.QuarantineDirectory;
import io.epochlog.storage.quarantine.QuarantineReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A quarantined file of one partition, on a running broker or on this machine. */
interface QuarantineFile {
    String getName();

    /** Returns where the file is, for the user. */
    String getLocation();

    /** Passes each intact batch to {@code visitor}, and returns the number of damaged ones. */
    int visitBatches(Consumer<ByteBuffer> visitor) throws IOException;

    private static int readAllBatches(QuarantineReader reader, Consumer<ByteBuffer> visitor) throws IOException {
        for (QuarantineReader.Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            visitor.accept(batch.bytes());
        }
        return reader.getDamagedPositions().size();
    }

    /** Reads a file, and returns the number of batches that it could not use. */
    interface ReaderVisitor {
        int visitReader(QuarantineReader reader) throws IOException;
    }

    /** A whole file, which partitions can share. */
    interface Stored extends QuarantineFile {
        /** Returns the result of {@code visitor}. */
        int readFile(ReaderVisitor visitor) throws IOException;

        @Override
        default int visitBatches(Consumer<ByteBuffer> visitor) throws IOException {
            return readFile(reader -> readAllBatches(reader, visitor));
        }
    }

    /** A file that an operator has copied from a broker's disk. */
    record Local(Path path) implements Stored {
        @Override
        public String getName() {
            return String.valueOf(path.getFileName());
        }

        @Override
        public String getLocation() {
            return path.toString();
        }

        @Override
        public int readFile(ReaderVisitor visitor) throws IOException {
            try (DiskFile file = FileDisk.openReadOnly(path)) {
                return visitor.visitReader(new QuarantineReader(getName(), file.getSize(), file::read));
            }
        }
    }

    /** A file that is read through its broker's Kafka port. */
    record Remote(ClusterView cluster, int brokerId, String fileName) implements Stored {
        @Override
        public String getName() {
            return fileName;
        }

        @Override
        public String getLocation() {
            return "broker " + brokerId + ": quarantine/" + fileName;
        }

        @Override
        public int readFile(ReaderVisitor visitor) throws IOException {
            return visitor.visitReader(
                    new QuarantineReader(fileName, fetchRange(Long.MAX_VALUE).fileSizeBytes(), this::readBytes));
        }

        private void readBytes(ByteBuffer target, long position) throws IOException {
            for (long nextPosition = position; target.hasRemaining(); ) {
                ByteBuffer bytes = fetchRange(nextPosition).bytes();
                if (!bytes.hasRemaining()) {
                    throw new IOException("the file now ends before position=" + nextPosition);
                }
                nextPosition += bytes.remaining();
                target.put(bytes.slice(bytes.position(), Math.min(bytes.remaining(), target.remaining())));
            }
        }

        private QuarantineDirectory.FileRange fetchRange(long position) throws IOException {
            OperatorResponse response =
                    cluster.askBroker(brokerId, new OperatorRequest.ReadQuarantineFile(fileName, position));
            if (response instanceof OperatorResponse.QuarantineBytes(QuarantineDirectory.FileRange range)) {
                return range;
            }
            throw new IOException(
                    response instanceof OperatorResponse.Failure(String message)
                            ? message
                            : cluster.getFailure(brokerId));
        }
    }
}
