package io.epochlog.storage.record;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The compression codecs of this process. A codec whose native library cannot be loaded throws an {@link Error} at each
 * use, which would end the process. So each is tested once, before it sees a client's data. Thread-safe.
 */
public final class CompressionCodecs {
    private static final Logger LOG = LoggerFactory.getLogger(CompressionCodecs.class);
    private static final Map<CompressionType, Optional<Compression>> CODECS = new ConcurrentHashMap<>();

    private CompressionCodecs() {}

    /** Loads the codecs that have no Java implementation. */
    public static void loadNativeCodecs() {
        for (CompressionType type : List.of(CompressionType.SNAPPY, CompressionType.ZSTD)) {
            CODECS.computeIfAbsent(type, CompressionCodecs::loadCodec);
        }
    }

    public static Compression getCodec(int compressionId) throws RecordFormatException {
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
