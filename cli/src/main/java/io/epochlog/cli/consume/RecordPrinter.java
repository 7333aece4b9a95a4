package io.epochlog.cli.consume;

import io.epochlog.cli.common.OutputOptions;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Writes consumed records, one per line, as raw bytes or as JSON. */
public final class RecordPrinter {
    /** Bytes that are not UTF-8 are written as {@code {"base64": ...}}, so that no content is lost. */
    record JsonRecord(
            String topic,
            int partition,
            long offset,
            @Nullable Integer leaderEpoch,
            long timestamp,
            @Nullable Object key,
            @Nullable Object value,
            List<JsonHeader> headers) {}

    public record JsonHeader(String key, @Nullable Object value) {}

    private final OutputStream output;
    private final boolean isJson;
    private final @Nullable String keySeparator;

    public RecordPrinter(OutputStream output, boolean isJson, @Nullable String keySeparator) {
        this.output = new BufferedOutputStream(output);
        this.isJson = isJson;
        this.keySeparator = keySeparator;
    }

    public void printRecord(ConsumerRecord<byte[], byte[]> record) throws IOException {
        if (isJson) {
            List<JsonHeader> headers = convertHeaders(record.headers().toArray());
            JsonRecord json = new JsonRecord(
                    record.topic(),
                    record.partition(),
                    record.offset(),
                    record.leaderEpoch().orElse(null),
                    record.timestamp(),
                    convertToJson(record.key()),
                    convertToJson(record.value()),
                    headers);
            output.write(OutputOptions.formatJson(json).getBytes(StandardCharsets.UTF_8));
        } else {
            if (keySeparator != null) {
                writeBytes(record.key());
                writeBytes(keySeparator.getBytes(StandardCharsets.UTF_8));
            }
            writeBytes(record.value());
        }
        output.write('\n');
    }

    public void flushOutput() throws IOException {
        output.flush();
    }

    private void writeBytes(byte @Nullable [] bytes) throws IOException {
        if (bytes != null) {
            output.write(bytes);
        }
    }

    public static @Nullable Object convertToJson(byte @Nullable [] bytes) {
        if (bytes == null) {
            return null;
        }
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException e) {
            return Map.of("base64", Base64.getEncoder().encodeToString(bytes));
        }
    }

    public static List<JsonHeader> convertHeaders(Header[] headers) {
        return Stream.of(headers)
                .map(header -> new JsonHeader(header.key(), convertToJson(header.value())))
                .toList();
    }
}
