package io.epochlog.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.sun.management.ThreadMXBean;
import io.epochlog.storage.KeyedLog;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.record.BatchChecksum;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.BatchRewriter;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory that passes take, and the size of the batches that they write. */
final class CompactionLimitsTest {
    private static final int LZ4_BLOCK_BYTES = 4 << 20;

    private final StoreFixture fixture = StoreFixture.startStore(1);
    private final KeyedLog log = new KeyedLog(fixture);

    @Test
    void passesShareTheBuffersOfACodec() throws IOException {
        List<PartitionLog> logs =
                commitToPartitions(50, compressRecords(CompressionType.LZ4, log.parseRecords("a=1", "a=2")));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        fixture.waitUntil(() -> logs.stream().noneMatch(CompactionLimitsTest::isPassDue));

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan((long) logs.size() * LZ4_BLOCK_BYTES / 2);
    }

    /** The codec's default window is smaller than {@code documentBytes}. */
    @ParameterizedTest
    @CsvSource({"ZSTD, 2500000, 5", "LZ4, 60000, 100"})
    void batchOfEqualDocumentsKeepsAboutItsSize(CompressionType type, int documentBytes, int documentCount)
            throws IOException {
        byte[] document = new byte[documentBytes];
        new Random(1).nextBytes(document);
        ByteBuffer batch = compressRecords(
                type,
                IntStream.range(0, documentCount)
                        .mapToObj(key -> new SimpleRecord(0, Utils.utf8("" + key), document))
                        .toArray(SimpleRecord[]::new));
        log.commitBatch(batch);
        log.commitRecords("0=new");

        log.compactLog();

        ByteBuffer result = fixture.readLog(log.getLog()).getFirst();
        assertThat(result.limit()).isLessThan(2 * batch.limit());
        assertThat(BatchHeader.getCompressionId(result, 0)).isEqualTo(type.id);
        assertThat(MemoryRecords.readableRecords(result).records())
                .hasSize(documentCount - 1)
                .allMatch(record -> record.value().equals(ByteBuffer.wrap(document)));
    }

    @Test
    void passThatWouldExceedTheBatchLimitFailsAlone() {
        ByteBuffer batch = createSnappyBatchOfFarMatches(BatchRewriter.MAX_BATCH_BYTES);
        log.commitBatch(batch);

        assertPassFailsAlone();
        assertThat(fixture.readLog(log.getLog())).containsExactly(batch);
    }

    @Test
    void unexpectedExceptionFailsOnlyItsPassAndItsRead() {
        fixture.node.expectContainedFailures();
        // With the flag of a retriable batch, gzip's trailer is taken for the size of the retry evidence.
        ByteBuffer batch = MemoryRecords.withRecords(Compression.gzip().build(), log.parseRecords("a=1", "a=2"))
                .buffer();
        BatchHeader.describeRecords(batch, CompressionType.GZIP.id | 0x4000, 0, 0, 1);
        log.commitBatch(batch);

        assertPassFailsAlone();
        assertThat(fixture.<List<BatchChecksum>>awaitResult(
                        callback -> log.getLog().getCompaction().readChecksums(0, 2, 1, callback)))
                .isEmpty();
        assertThat(fixture.node.getMetrics().getCount("contained_failures_total"))
                .isEqualTo(2);
    }

    private void assertPassFailsAlone() {
        log.raisePoint(2);
        fixture.waitUntil(() -> fixture.getCount("compaction_failures") > 0);
        PartitionLog other = commitToPartitions(
                        1,
                        MemoryRecords.withRecords(Compression.NONE, log.parseRecords("a=1"))
                                .buffer())
                .getFirst();
        fixture.waitUntil(() -> !isPassDue(other));
        fixture.simulation.runForMs(10L * fixture.settings.checkpointDelayMs());

        assertThat(fixture.getCount("compaction_failures")).isEqualTo(1);
        assertThat(log.getState().cleanedOffset()).isZero();
    }

    /**
     * Returns two records of one key. The second has {@code valueBytes} that repeat at a distance which Snappy's format allows,
     * but its usual encoder does not search.
     */
    private ByteBuffer createSnappyBatchOfFarMatches(int valueBytes) {
        int periodBytes = 100_000;
        int copyBytes = 64;
        byte[] value = new byte[valueBytes];
        new Random(1).nextBytes(value);
        ByteBuffer plain = MemoryRecords.withRecords(
                        Compression.NONE,
                        new SimpleRecord(0, new byte[1], new byte[1]),
                        new SimpleRecord(0, new byte[1], value))
                .buffer();
        ByteBuffer batch = ByteBuffer.allocate(valueBytes / 10).put(plain.slice(0, BatchHeader.SIZE_BYTES));
        int remainingBytes = plain.limit() - BatchHeader.SIZE_BYTES;
        ByteUtils.writeUnsignedVarint(remainingBytes, batch);
        int copyCount = (valueBytes - periodBytes) / copyBytes;
        int literalBytes = remainingBytes - copyCount * copyBytes - 1;
        batch.order(ByteOrder.LITTLE_ENDIAN)
                .put((byte) (63 << 2))
                .putInt(literalBytes - 1)
                .put(plain.slice(BatchHeader.SIZE_BYTES, literalBytes));
        for (int index = 0; index < copyCount; index++) {
            batch.put((byte) ((copyBytes - 1) << 2 | 3)).putInt(periodBytes);
        }
        // A literal of one byte: the record's header count.
        batch.putShort((short) 0).order(ByteOrder.BIG_ENDIAN).flip();
        BatchHeader.setAttributes(batch, CompressionType.SNAPPY.id);
        return batch;
    }

    /** Each log has its point after the batch. */
    private List<PartitionLog> commitToPartitions(int partitionCount, ByteBuffer batch) {
        List<PartitionLog> logs = new ArrayList<>();
        BatchHeader.assignPosition(batch, 0, 0, 1);
        for (int index = 1; index <= partitionCount; index++) {
            PartitionLog partition = fixture.observeLog(StoreFixture.createPartitionId(index));
            partition.startEpoch(1);
            partition.append(batch.duplicate(), 1);
            partition.advanceHighWatermark(partition.getLogEndOffset());
            partition
                    .getCompaction()
                    .setState(partition.getCompaction().getState().raisePoint(partition.getLogEndOffset()));
            logs.add(partition);
        }
        return logs;
    }

    private static boolean isPassDue(PartitionLog partition) {
        return partition.getCompaction().getState().isPassDue();
    }

    /** Uses the largest window of LZ4 or zstd. */
    private static ByteBuffer compressRecords(CompressionType type, SimpleRecord... records) throws IOException {
        ByteBuffer plain = MemoryRecords.withRecords(Compression.NONE, records).buffer();
        ByteBufferOutputStream output = new ByteBufferOutputStream(plain.limit());
        output.write(plain.slice(0, BatchHeader.SIZE_BYTES));
        try (OutputStream codec = type == CompressionType.LZ4
                ? new Lz4BlockOutputStream(output, 7, 1, false, false)
                : new ZstdOutputStreamNoFinalizer(output).setLong(27)) {
            codec.write(Utils.toArray(plain.position(BatchHeader.SIZE_BYTES)));
        }
        ByteBuffer batch = output.buffer().flip();
        BatchHeader.setAttributes(batch, type.id);
        return batch;
    }
}
