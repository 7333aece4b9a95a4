package io.epochlog.systemtests.differential;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Converts one cluster's responses to a value for each field path, such as {@code topics[a].partitions[0].leader_id}. */
final class ResponseFlattener {
    /** Each cluster chooses these values itself, so they are compared by the names that the script gives them. */
    private static final Pattern GENERATED_FIELD = Pattern.compile(
            "(topic|producer|member|cluster|session)_id|leader|port|log_dir|transaction_start_time_ms|log_append_time_ms");

    private static final Set<String> ABSENT_VALUES = Set.of("", "-1", Uuid.ZERO_UUID.toString());

    /** These identify an element of an array, whose order the protocol leaves open. */
    private static final Pattern KEY_FIELD =
            Pattern.compile("name|topic|(topic|resource)_name|partition|index|partition_(index|id)"
                    + "|key|api_key|user|(topic|node|broker|group|member|transactional|producer)_id");

    private final Map<String, String> aliasesByValue = new HashMap<>();
    private int firstEpoch;

    /** {@code comparable} is {@code actual}, or the alias of a generated value. */
    record Value(String actual, String comparable) {}

    /** Leader epochs are compared relative to {@code epoch}, because a topic's first epoch is 0 only in Kafka. */
    void setFirstEpoch(int epoch) {
        firstEpoch = epoch;
    }

    void addAlias(String value, String alias) {
        aliasesByValue.put(value, alias);
    }

    Map<String, Value> flattenResponse(Struct response) {
        Map<String, Value> values = new TreeMap<>();
        addStruct("", response, values);
        return values;
    }

    private void addStruct(String prefix, Struct struct, Map<String, Value> values) {
        for (BoundField field : struct.schema().fields()) {
            if (field.def.type instanceof TaggedFields tags) {
                ((Map<?, ?>) struct.get(field))
                        .forEach((tag, value) -> addField(prefix, tags.fields().get(tag).name, value, values));
            } else {
                addField(prefix, field.def.name, struct.get(field), values);
            }
        }
    }

    private void addField(String prefix, String name, Object value, Map<String, Value> values) {
        if (value instanceof Struct struct) {
            addStruct(prefix + name + ".", struct, values);
        } else if (value instanceof Object[] elements && Stream.of(elements).allMatch(Struct.class::isInstance)) {
            Map<String, Integer> keyCounts = new HashMap<>();
            for (Object element : elements) {
                String key = findKey((Struct) element);
                int keyCount = keyCounts.merge(key, 1, Integer::sum);
                addStruct(
                        prefix + name + "[" + key + (keyCount > 1 ? "#" + keyCount : "") + "].",
                        (Struct) element,
                        values);
            }
        } else {
            values.put(prefix + name, new Value(formatValue(value), formatComparable(name, value)));
        }
    }

    private String findKey(Struct element) {
        return Stream.of(element.schema().fields())
                .filter(field -> KEY_FIELD.matcher(field.def.name).matches())
                .map(field -> formatComparable(field.def.name, element.get(field)))
                .findFirst()
                .orElse("");
    }

    private String formatComparable(String name, Object value) {
        if (name.endsWith("error_code")) {
            return Errors.forCode((Short) value).name();
        }
        if (name.matches("(committed_)?(leader_)?epoch") && value instanceof Integer epoch && epoch >= 0) {
            return "first+" + (epoch - firstEpoch);
        }
        String text = formatValue(value);
        boolean isAbsent = value == null || ABSENT_VALUES.contains(text) || value.equals(0);
        return isAbsent || !GENERATED_FIELD.matcher(name).matches()
                ? text
                : aliasesByValue.getOrDefault(text, "generated");
    }

    private String formatValue(Object value) {
        return switch (value) {
            case Object[] elements -> Arrays.toString(elements);
            case ByteBuffer bytes -> "0x" + HexFormat.of().formatHex(Utils.toArray(bytes));
            case MemoryRecords records ->
                Utils.toList(records.batches()).stream()
                        .map(this::formatBatch)
                        .toList()
                        .toString();
            case null, default -> String.valueOf(value);
        };
    }

    /** Omits the producer ID, a timestamp that the broker assigned, and the checksum that covers both. */
    private String formatBatch(RecordBatch batch) {
        boolean hasBrokerTime = batch.isControlBatch() || batch.timestampType() == TimestampType.LOG_APPEND_TIME;
        StringBuilder text = new StringBuilder(
                "offsets=%d-%d leaderEpoch=%d producerEpoch=%d sequence=%d transactional=%b control=%b %s %s"
                        .formatted(
                                batch.baseOffset(),
                                batch.lastOffset(),
                                batch.partitionLeaderEpoch() - firstEpoch,
                                batch.producerEpoch(),
                                batch.baseSequence(),
                                batch.isTransactional(),
                                batch.isControlBatch(),
                                batch.compressionType(),
                                batch.timestampType()));
        batch.ensureValid();
        batch.forEach(record -> text.append(" %d:%d:%s:%s"
                .formatted(
                        record.offset(),
                        hasBrokerTime ? 0 : record.timestamp(),
                        formatValue(record.key()),
                        formatValue(record.value()))));
        return text.toString();
    }
}
