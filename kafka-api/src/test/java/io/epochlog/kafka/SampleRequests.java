package io.epochlog.kafka;

import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.metadata.Topic;
import java.nio.ByteBuffer;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Field;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Builds a request of any API from its schema. Every list has one element, and every name is the topic's. */
public final class SampleRequests {
    private SampleRequests() {}

    public static ApiMessage createRequest(ApiKeys apiKey, short version, Topic topic) {
        return createRequest(apiKey, version, topic, (_, value) -> value);
    }

    /** {@code editor} maps each field and its usual value to the value that is sent. */
    public static ApiMessage createRequest(
            ApiKeys apiKey, short version, Topic topic, BiFunction<Field, Object, Object> editor) {
        Struct struct = createStruct(apiKey.messageType.requestSchemas()[version], topic, editor);
        ByteBuffer bytes = ByteBuffer.allocate(struct.sizeOf());
        struct.writeTo(bytes);
        ApiMessage request = apiKey.messageType.newRequest();
        request.read(new ByteBufferAccessor(bytes.flip()), version);
        return request;
    }

    private static Struct createStruct(Schema schema, Topic topic, BiFunction<Field, Object, Object> editor) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(
                    field,
                    field.def.name.equals("transactional_id") && field.def.type.isNullable()
                            ? null
                            : editor.apply(field.def, createValue(field.def.name, field.def.type, topic, editor)));
        }
        return struct;
    }

    private static Object createValue(String name, Type type, Topic topic, BiFunction<Field, Object, Object> editor) {
        if (type.arrayElementType().isPresent()) {
            return new Object[] {createValue(name, type.arrayElementType().get(), topic, editor)};
        }
        if (type instanceof Schema schema) {
            return createStruct(schema, topic, editor);
        }
        return switch (type.toString().replaceAll("COMPACT_|NULLABLE_", "")) {
            case "STRING" -> name.equals("subscribed_topic_regex") ? "" : topic.name();
            case "UUID" -> KafkaIds.toKafkaUuid(topic.id());
            case "BOOLEAN" -> false;
            case "FLOAT64" -> 1.0;
            // 2 is TOPIC as a resource type, and a valid code in the other fields of an ACL.
            case "INT8" ->
                (byte)
                        (name.contains("pattern_type")
                                ? 3
                                : name.matches("resource_type.*|operation|permission_type") ? 2 : 0);
            case "INT16" -> (short) 1;
            case "INT32" -> 0;
            case "INT64" -> 0L;
            case "BYTES" -> ByteBuffer.allocate(1);
            case "RECORDS" -> MemoryRecords.EMPTY;
            default -> new TreeMap<Integer, Object>();
        };
    }
}
