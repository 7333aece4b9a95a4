package io.epochlog.storage.record;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.SnappyOutputStream;

/**
 * The compression codecs of this process. A codec whose native library cannot be loaded throws an {@link Error} at each
 * use, which would end the process. So each is tested once, before it sees a client's data. Thread-safe.
 */
public final class CompressionCodecs {
    private static final Logger LOG = LoggerFactory.getLogger(CompressionCodecs.class);
    private static final Map<CompressionType, Optional<Compression>> CODECS = new ConcurrentHashMap<>();

    /** The largest window that zstd's decoders accept by default: 128 MiB. */
    private static final int ZSTD_WINDOW_LOG = 27;

    private static final int HIGH_RATIO_LEVEL = 9;

    /** Kafka's encoder takes level 9, its default, for the fast algorithm. */
    private static final int LZ4_LEVEL = 8;

    /** The code of 4 MiB, the largest block of an LZ4 frame. */
    private static final int LZ4_BLOCK_SIZE_CODE = 7;

    /** Snappy's encoder finds no match beyond this distance. Kafka's blocks have half the size. */
    private static final int SNAPPY_BLOCK_BYTES = 64 << 10;

    private CompressionCodecs() {}

    /** Loads the codecs that have no Java implementation. */
    public static void loadNativeCodecs() {
        for (CompressionType type : List.of(CompressionType.SNAPPY, CompressionType.ZSTD)) {
            CODECS.computeIfAbsent(type, CompressionCodecs::loadCodec);
        }
    }

    static Compression getCodec(int compressionId) throws RecordFormatException {
        if (compressionId > CompressionType.ZSTD.id) {
            throw new RecordFormatException(
                    RecordFormatException.Reason.UNSUPPORTED_CODEC,
                    "compression type=" + compressionId + " is unknown");
        }
        CompressionType type = CompressionType.forId(compressionId);
        return CODECS.computeIfAbsent(type, CompressionCodecs::loadCodec)
                .orElseThrow(() -> new RecordFormatException(
                        RecordFormatException.Reason.UNSUPPORTED_CODEC,
                        "this broker could not load codec=" + type.name + "; its log has the cause"));
    }

    /** With {@code highRatio}, the codec uses its largest window, and takes about ten times as long. */
    static OutputStream openOutput(int compressionId, boolean highRatio, ByteBufferOutputStream target)
            throws IOException {
        Compression codec = getCodec(compressionId);
        if (!highRatio) {
            return codec.wrapForOutput(target, RecordBatch.MAGIC_VALUE_V2);
        }
        return new BufferedOutputStream(
                switch (codec.type()) {
                    case NONE -> target;
                    case GZIP ->
                        Compression.gzip()
                                .level(HIGH_RATIO_LEVEL)
                                .build()
                                .wrapForOutput(target, RecordBatch.MAGIC_VALUE_V2);
                    case SNAPPY -> new SnappyOutputStream(target, SNAPPY_BLOCK_BYTES);
                    case LZ4 -> new Lz4BlockOutputStream(target, LZ4_BLOCK_SIZE_CODE, LZ4_LEVEL, false, false);
                    case ZSTD -> new ZstdOutputStreamNoFinalizer(target, HIGH_RATIO_LEVEL).setLong(ZSTD_WINDOW_LOG);
                });
    }

    private static Optional<Compression> loadCodec(CompressionType type) {
        Compression codec = Compression.of(type).build();
        try (OutputStream output = codec.wrapForOutput(new ByteBufferOutputStream(64), RecordBatch.MAGIC_VALUE_V2)) {
            output.write(0);
        } catch (IOException | RuntimeException | Error e) {
            LOG.error("Cannot load codec={}, so its batches are refused: {}", type.name, e.toString());
            return Optional.empty();
        }
        return Optional.of(codec);
    }
}
