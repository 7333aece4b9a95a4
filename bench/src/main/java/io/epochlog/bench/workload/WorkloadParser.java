package io.epochlog.bench.workload;

import io.epochlog.bench.common.BenchException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;

/** Reads and validates the workload format that docs/reference/benchmarks.md describes. */
public final class WorkloadParser {
    private static final int MAX_FILE_SIZE = 1 << 20;
    private static final int MAX_COUNT = 10_000_000;
    private static final int MAX_SECONDS = 4 * 3600;
    private static final int MAX_VALUE_SIZE = 64 << 20;
    private static final List<String> KEYS = List.of(
            "brokers",
            "topics",
            "existing_topic_prefix",
            "partitions_per_broker",
            "consumers_per_broker",
            "producers_per_broker",
            "partition_count",
            "consumer_count",
            "producer_count",
            "groups",
            "rate_per_broker",
            "value_sizes",
            "compressibility",
            "key_count",
            "zipf_exponent",
            "rate_step_per_broker",
            "synchronous",
            "burst",
            "burst_start_s",
            "linger_ms",
            "compression",
            "group_protocol",
            "subscription",
            "commit_interval_ms",
            "last_shard_stride",
            "warmup_s",
            "duration_s",
            "drain_timeout_s",
            "replay_at_s",
            "faults",
            "seed",
            "max_p99_ms",
            "max_stall_ms");
    private static final List<String> KEY_PREFIXES = List.of("topic.", "producer.", "consumer.");

    private final SortedMap<String, String> properties;

    private WorkloadParser(Map<String, String> properties) {
        this.properties = Collections.unmodifiableSortedMap(new TreeMap<>(properties));
    }

    /** Parses a UTF-8 file; {@code overrides} replace its values. */
    public static Workload parseFile(Path file, Map<String, String> overrides) {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(MAX_FILE_SIZE + 1);
            if (content.length > MAX_FILE_SIZE) {
                throw new BenchException("workload file " + file + " is larger than " + MAX_FILE_SIZE + " bytes");
            }
            return parseText(new String(content, StandardCharsets.UTF_8), file.toString(), overrides);
        } catch (NoSuchFileException e) {
            throw new BenchException("workload file " + file + " does not exist");
        } catch (IOException e) {
            throw new BenchException("cannot read workload file " + file, e);
        }
    }

    /** Parses the content of a workload file; {@code sourceName} prefixes error messages. */
    public static Workload parseText(String text, String sourceName) {
        return parseText(text, sourceName, Map.of());
    }

    /** Parses {@code properties} after applying {@code overrides}. */
    public static Workload parseProperties(Map<String, String> properties, Map<String, String> overrides) {
        Map<String, String> merged = new HashMap<>(properties);
        overrides.forEach((key, value) -> merged.put(key.strip(), value.strip()));
        return new WorkloadParser(merged).parseWorkload();
    }

    private static Workload parseText(String text, String sourceName, Map<String, String> overrides) {
        try {
            return parseProperties(loadProperties(text), overrides);
        } catch (BenchException | IOException | IllegalArgumentException e) {
            throw new BenchException("workload " + sourceName + ": " + e.getMessage());
        }
    }

    private static Map<String, String> loadProperties(String text) throws IOException {
        if (text.indexOf('\0') >= 0) {
            throw new BenchException("the file contains NUL bytes; expected UTF-8 text");
        }
        Map<String, String> entries = new HashMap<>();
        Properties loader = new Properties() {
            @Override
            public synchronized @Nullable Object put(Object key, Object value) {
                String stripped = value.toString().strip();
                String previous = entries.put(key.toString(), stripped);
                if (previous != null && !previous.equals(stripped)) {
                    throw new BenchException(key + " is set twice, to " + previous + " and to " + stripped);
                }
                return previous;
            }
        };
        loader.load(new StringReader(text.replaceFirst("^\uFEFF", "")));
        return entries;
    }

    private Workload parseWorkload() {
        for (String key : properties.keySet()) {
            if (!KEYS.contains(key) && KEY_PREFIXES.stream().noneMatch(key::startsWith)) {
                throw new BenchException("unknown key '" + key + "'; expected one of " + String.join(", ", KEYS)
                        + ", or a key that starts with one of " + KEY_PREFIXES);
            }
        }
        Workload.Topology topology = parseTopology();
        return new Workload(
                properties,
                topology,
                parseTraffic(topology),
                parseClientSettings(topology),
                selectByPrefix("topic."),
                parseSchedule(topology),
                new Workload.Limits(
                        getField("max_p99_ms", "100").parseNumberOrNone(0.001, MAX_COUNT),
                        getField("max_stall_ms", "5000").parseNumberOrNone(0.001, MAX_COUNT)));
    }

    private Workload.Topology parseTopology() {
        int brokerCount = getRequiredField("brokers").parseInteger(1, 10_000);
        Field topics = getRequiredField("topics");
        Workload.Topology topology = new Workload.Topology(
                brokerCount,
                topics.parseInteger(1, 100_000),
                parseTotal("partition_count", "partitions_per_broker", brokerCount),
                parseTotal("producer_count", "producers_per_broker", brokerCount),
                getRequiredField("groups").parseInteger(1, 1000),
                parseTotal("consumer_count", "consumers_per_broker", brokerCount));
        if (topology.topicCount() > Math.min(topology.partitionCount(), topology.producerCount())) {
            throw topics.reject("every topic needs a partition and a producer, but there are "
                    + topology.partitionCount() + " partitions and " + topology.producerCount() + " producers");
        }
        return topology;
    }

    private int parseTotal(String totalKey, String perBrokerKey, int brokerCount) {
        return properties.containsKey(totalKey)
                ? getRequiredField(totalKey).parseInteger(1, MAX_COUNT)
                : getRequiredField(perBrokerKey).parseInteger(1, MAX_COUNT / brokerCount) * brokerCount;
    }

    private Workload.Traffic parseTraffic(Workload.Topology topology) {
        List<Workload.ValueSize> valueSizes = getRequiredField("value_sizes").splitList(",").stream()
                .map(item -> item.splitTuple("size", "weight"))
                .map(parts -> new Workload.ValueSize(
                        parts.get(0).parseInteger(RecordCodec.HEADER_SIZE, MAX_VALUE_SIZE),
                        parts.get(1).parseNumber(0.000001, MAX_COUNT)))
                .toList();
        return new Workload.Traffic(
                getRequiredField("rate_per_broker").parseNumber(0.1, MAX_COUNT) * topology.brokerCount(),
                getField("rate_step_per_broker", "0").parseNumber(0, MAX_COUNT) * topology.brokerCount(),
                getField("synchronous", "false")
                        .parseChoice(List.of("false", "true"))
                        .equals("true"),
                valueSizes,
                getField("compressibility", "0").parseNumber(0, 1),
                getRequiredField("key_count").parseInteger(topology.topicCount(), RecordCodec.MAX_KEY_COUNT),
                getField("zipf_exponent", "0").parseNumber(0, 100),
                parseBurst(getField("burst", "none")),
                getField("seed", "1").parseLong(Long.MIN_VALUE, Long.MAX_VALUE));
    }

    private Workload.@Nullable Burst parseBurst(Field field) {
        if (field.isNone()) {
            return null;
        }
        List<Field> parts = field.splitTuple("period_s", "length_s", "multiplier");
        double periodSeconds = parts.get(0).parseNumber(0.001, MAX_SECONDS);
        return new Workload.Burst(
                periodSeconds,
                parts.get(1).parseNumber(0.001, periodSeconds),
                parts.get(2).parseNumber(1, 1000),
                getField("burst_start_s", "0").parseNumber(0, MAX_SECONDS));
    }

    private Workload.ClientSettings parseClientSettings(Workload.Topology topology) {
        Map<String, String> producer = new TreeMap<>();
        producer.put("linger.ms", String.valueOf(getField("linger_ms", "5").parseInteger(0, 60_000)));
        producer.put(
                "compression.type",
                getField("compression", "none").parseChoice(List.of("none", "gzip", "snappy", "lz4", "zstd")));
        producer.putAll(parseClientProperties("producer.", ProducerConfig.configDef()));
        Map<String, String> consumer = new TreeMap<>();
        consumer.put(
                "group.protocol", getField("group_protocol", "classic").parseChoice(List.of("consumer", "classic")));
        consumer.putAll(parseClientProperties("consumer.", ConsumerConfig.configDef()));

        // The range assignor divides each topic by itself, so members that subscribe to all topics could stay idle.
        boolean prefersOneTopic = "classic".equalsIgnoreCase(consumer.get("group.protocol"))
                && topology.consumerCount() >= topology.topicCount();
        Field subscriptionField = getField("subscription", prefersOneTopic ? "one_topic" : "all");
        Workload.Subscription subscription = subscriptionField.parseEnum(Workload.Subscription.class);
        if (subscription == Workload.Subscription.ONE_TOPIC && topology.consumerCount() < topology.topicCount()) {
            throw subscriptionField.reject(
                    topology.consumerCount() + " consumers per group cannot read " + topology.topicCount() + " topics");
        }
        if (subscription == Workload.Subscription.PATTERN
                && (!"consumer".equalsIgnoreCase(consumer.get("group.protocol"))
                        || properties.containsKey("existing_topic_prefix"))) {
            throw subscriptionField.reject("expected group_protocol=consumer, and no existing_topic_prefix");
        }
        return new Workload.ClientSettings(
                producer,
                consumer,
                subscription,
                getField("commit_interval_ms", "5000").parseInteger(1, MAX_COUNT),
                getField("last_shard_stride", "0").parseInteger(0, MAX_COUNT));
    }

    private Map<String, String> parseClientProperties(String prefix, ConfigDef definitions) {
        Map<String, String> selected = selectByPrefix(prefix);
        selected.forEach((name, value) -> {
            Field field = new Field(prefix + name, value);
            ConfigDef.ConfigKey definition = definitions.configKeys().get(name);
            if (definition == null) {
                throw field.reject("the Kafka Java client has no property " + name);
            }
            try {
                Object parsed = ConfigDef.parseType(name, value, definition.type);
                if (definition.validator != null) {
                    definition.validator.ensureValid(name, parsed);
                }
            } catch (ConfigException e) {
                throw field.reject(String.valueOf(e.getMessage()));
            }
        });
        return selected;
    }

    private Workload.Schedule parseSchedule(Workload.Topology topology) {
        int durationSeconds = getRequiredField("duration_s").parseInteger(1, MAX_SECONDS);
        return new Workload.Schedule(
                getField("warmup_s", "0").parseInteger(0, MAX_SECONDS),
                durationSeconds,
                getField("drain_timeout_s", "30").parseInteger(1, MAX_SECONDS),
                getField("replay_at_s", "none").parseNumberOrNone(0, durationSeconds),
                parseFaults(getField("faults", "none"), durationSeconds, topology.brokerCount()));
    }

    private static List<Fault> parseFaults(Field field, int durationSeconds, int brokerCount) {
        if (field.isNone()) {
            return List.of();
        }
        List<Fault> faults = field.splitList(";").stream()
                .map(item -> item.splitTuple("at_s", "action", "broker_index"))
                .map(parts -> new Fault(
                        parts.get(0).parseNumber(0, durationSeconds),
                        parts.get(1).parseEnum(Fault.Action.class),
                        parts.get(2).parseInteger(0, brokerCount - 1)))
                .sorted(Comparator.comparingDouble(Fault::atSeconds))
                .toList();
        Set<Integer> brokersWithSnapshot = new HashSet<>();
        for (Fault fault : faults) {
            if (fault.action() == Fault.Action.SNAPSHOT_DISK) {
                brokersWithSnapshot.add(fault.brokerIndex());
            } else if (fault.action() == Fault.Action.ROLLBACK_RESTART
                    && !brokersWithSnapshot.contains(fault.brokerIndex())) {
                throw field.reject(fault.describe() + " needs an earlier snapshot_disk of that broker");
            }
        }
        return faults;
    }

    private Map<String, String> selectByPrefix(String prefix) {
        Map<String, String> selected = new TreeMap<>();
        properties.forEach((key, value) -> {
            if (key.startsWith(prefix)) {
                selected.put(key.substring(prefix.length()), value);
            }
        });
        return selected;
    }

    private Field getField(String key, String defaultValue) {
        return new Field(key, properties.getOrDefault(key, defaultValue));
    }

    private Field getRequiredField(String key) {
        String value = properties.get(key);
        if (value == null) {
            throw new BenchException("the required key " + key + " is missing");
        }
        return new Field(key, value);
    }
}
