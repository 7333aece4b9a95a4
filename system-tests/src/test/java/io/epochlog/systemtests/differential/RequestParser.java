package io.epochlog.systemtests.differential;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** Builds a request from JSON with the field names of Kafka's message classes. An omitted field has its default. */
final class RequestParser {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES, JsonReadFeature.ALLOW_SINGLE_QUOTES)
            .visibility(PropertyAccessor.ALL, JsonAutoDetect.Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .addModule(createModule(Uuid.class, json -> Uuid.fromString(json.asText())))
            .addModule(createModule(BaseRecords.class, RequestParser::createBatches))
            .build();

    private RequestParser() {}

    /** Omits the fields that {@code version} lacks, and refuses those that no version has. */
    static ApiMessage parseRequest(ApiKeys apiKey, short version, String text) throws IOException {
        Class<? extends ApiMessage> type = apiKey.messageType.newRequest().getClass();
        JsonNode json = MAPPER.readTree(text);
        MAPPER.treeToValue(json, type);
        retainFields(json, apiKey.messageType.requestSchemas()[version]);
        return MAPPER.treeToValue(json, type);
    }

    private static void retainFields(JsonNode json, Schema schema) {
        Map<String, BoundField> fields = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (BoundField field : schema.fields()) {
            fields.put(field.def.name.replace("_", ""), field);
        }
        json.properties().removeIf(property -> !fields.containsKey(property.getKey()));
        for (Map.Entry<String, JsonNode> property : json.properties()) {
            if (fields.get(property.getKey()).def.type.arrayElementType().orElse(null)
                    instanceof Schema elementSchema) {
                property.getValue().forEach(element -> retainFields(element, elementSchema));
            }
        }
    }

    private static MemoryRecords createBatches(JsonNode batches) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        batches.forEach(batch -> output.writeBytes(createBatch(batch)));
        return MemoryRecords.readableRecords(ByteBuffer.wrap(output.toByteArray()));
    }

    private static byte[] createBatch(JsonNode batch) {
        SimpleRecord[] records = IntStream.range(0, batch.path("count").asInt(1))
                .mapToObj(index -> new SimpleRecord(
                        batch.path("timestamp").asLong(1_000) + index,
                        batch.has("nullKey") ? null : new byte[] {(byte) index},
                        new byte[batch.path("valueBytes").asInt(4)]))
                .toArray(SimpleRecord[]::new);
        byte[] bytes = Utils.toArray(MemoryRecords.withRecords(
                        RecordBatch.MAGIC_VALUE_V2,
                        batch.path("baseOffset").asLong(),
                        Compression.of(batch.path("compression").asText("none")).build(),
                        TimestampType.CREATE_TIME,
                        batch.path("producerId").asLong(-1),
                        (short) batch.path("epoch").asInt(batch.has("producerId") ? 0 : -1),
                        batch.path("sequence").asInt(-1),
                        RecordBatch.NO_PARTITION_LEADER_EPOCH,
                        batch.has("transactional"),
                        records)
                .buffer());
        if (batch.has("corrupt")) {
            bytes[bytes.length - 2] ^= 1;
        }
        return bytes;
    }

    private static <T> SimpleModule createModule(Class<T> type, Function<JsonNode, T> factory) {
        return new SimpleModule(type.getName()).addDeserializer(type, new JsonDeserializer<T>() {
            @Override
            public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                return factory.apply(context.readTree(parser));
            }
        });
    }
}
