package io.epochlog.bench.workload;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A validated workload. Immutable.
 *
 * @param properties the keys and values from which the other components were parsed
 */
public record Workload(
        SortedMap<String, String> properties,
        Topology topology,
        Traffic traffic,
        ClientSettings clients,
        Map<String, String> topicSettings,
        Schedule schedule,
        Limits limits) {

    /** Returns this workload with defaults for the properties of all clients. They stay out of {@code properties}, which reports show. */
    public Workload withClientDefaults(Map<String, String> defaults) {
        Map<String, String> producer = new TreeMap<>(defaults);
        producer.putAll(clients.producerProperties());
        Map<String, String> consumer = new TreeMap<>(defaults);
        consumer.putAll(clients.consumerProperties());
        return new Workload(
                properties,
                topology,
                traffic,
                new ClientSettings(
                        producer,
                        consumer,
                        clients.subscription(),
                        clients.commitIntervalMs(),
                        clients.lastShardStride()),
                topicSettings,
                schedule,
                limits);
    }

    /** Returns how many members of a group get partitions. The range assignor gives those of every topic to the same members. */
    public int countAssignableConsumers() {
        boolean isAssignedPerTopic = clients.subscription() == Subscription.ALL
                && "classic".equalsIgnoreCase(clients.consumerProperties().get("group.protocol"))
                && clients.consumerProperties()
                        .getOrDefault("partition.assignment.strategy", "RangeAssignor")
                        .contains("RangeAssignor");
        return Math.min(
                topology.consumerCount(),
                Math.ceilDiv(topology.partitionCount(), isAssignedPerTopic ? topology.topicCount() : 1));
    }

    /** Returns the name, without the index, of the topics to which the run appends, or null if it creates its own. */
    public @Nullable String findExistingTopicPrefix() {
        return properties.get("existing_topic_prefix");
    }

    /** Returns the messages per second of the last window, outside bursts. */
    public double getFinalRate() {
        return computeRate(schedule.getLoadSeconds());
    }

    /** Returns the messages per second at {@code timeSeconds}, without bursts and the ramp of the warm-up. */
    public double computeRate(double timeSeconds) {
        return traffic.rate() + traffic.rateStep() * schedule.countRateSteps(timeSeconds);
    }

    /** Whether old records may be deleted during the run, so that a replay need not start at offset 0. */
    public boolean hasRetention() {
        return topicSettings.entrySet().stream()
                .anyMatch(setting -> setting.getKey().startsWith("retention.")
                        && !setting.getValue().equals("-1"));
    }

    /** Returns {@link #properties} with the values of client credentials hidden. */
    public SortedMap<String, String> getPublicProperties() {
        SortedMap<String, String> visible = new TreeMap<>(properties);
        visible.replaceAll((key, value) ->
                key.matches(".*\\.(password|jaas\\.config|keystore\\.key|secret)") ? "(hidden)" : value);
        return visible;
    }

    /** Returns the number of groups including the replay group, whose index is {@code topology.groupCount}. */
    public int getTotalGroupCount() {
        return topology.groupCount() + (schedule.replayAtSeconds() == null ? 0 : 1);
    }

    /**
     * Cluster-wide counts. Partitions are numbered globally: partition index {@code i} is partition
     * {@code i / topicCount} of topic {@code i % topicCount}.
     *
     * @param consumerCount members of each group
     */
    public record Topology(
            int brokerCount, int topicCount, int partitionCount, int producerCount, int groupCount, int consumerCount) {

        public int getPartitionCount(int topicIndex) {
            return Math.ceilDiv(partitionCount - topicIndex, topicCount);
        }

        public int getPartitionIndex(int topicIndex, int partition) {
            return partition * topicCount + topicIndex;
        }

        /** Returns the topic of a global partition, producer or consumer index; all are distributed round-robin. */
        public int getTopicIndex(int globalIndex) {
            return globalIndex % topicCount;
        }

        /** Returns the index of a partition or producer among those of its topic. */
        public int getIndexInTopic(int globalIndex) {
            return globalIndex / topicCount;
        }
    }

    /**
     * What the producers send.
     *
     * @param rate messages per second over all producers, outside bursts
     * @param rateStep the increase of that rate after each {@link Schedule#WINDOW_SECONDS} of the measured period
     * @param synchronous whether each producer waits for a record's acknowledgement before it creates the next
     * @param compressibility the fraction of each value that a compressor can remove
     */
    public record Traffic(
            double rate,
            double rateStep,
            boolean synchronous,
            List<ValueSize> valueSizes,
            double compressibility,
            int keyCount,
            double zipfExponent,
            @Nullable Burst burst,
            long seed) {

        public int getMaxValueSize() {
            return valueSizes.stream().mapToInt(ValueSize::size).max().orElseThrow();
        }
    }

    /** A value size in bytes and its relative frequency. */
    public record ValueSize(int size, double weight) {}

    /** Multiplies the rate during the first {@code lengthSeconds} of every period. The first begins at {@code startSeconds}. */
    public record Burst(double periodSeconds, double lengthSeconds, double multiplier, double startSeconds) {
        public double getMultiplier(double timeSeconds) {
            return timeSeconds >= startSeconds && (timeSeconds - startSeconds) % periodSeconds < lengthSeconds
                    ? multiplier
                    : 1;
        }
    }

    /**
     * Kafka client properties, and the client behavior that is not a client property.
     *
     * @param lastShardStride the last shard runs one client in this many; 0 gives all shards equal shares
     */
    public record ClientSettings(
            Map<String, String> producerProperties,
            Map<String, String> consumerProperties,
            Subscription subscription,
            int commitIntervalMs,
            int lastShardStride) {
        /** Returns the number of shards that have equal shares of the clients. */
        public int countEqualShards(int shardCount) {
            return lastShardStride == 0 ? shardCount : Math.max(1, shardCount - 1);
        }

        /** Returns the shard that runs a producer, or a consumer of each group. */
        public int selectShardIndex(int clientIndex, int shardCount) {
            if (countEqualShards(shardCount) == shardCount) {
                return clientIndex % shardCount;
            }
            return clientIndex % lastShardStride == 0
                    ? shardCount - 1
                    : (clientIndex - Math.ceilDiv(clientIndex, lastShardStride)) % (shardCount - 1);
        }
    }

    /** The topics to which each consumer subscribes. */
    public enum Subscription {
        ALL,
        ONE_TOPIC,
        /** All topics, by a regular expression that the broker evaluates. A consumer requests only its assigned topics. */
        PATTERN
    }

    /** Phases and events. {@code replayAtSeconds} and the fault times count from the end of the warm-up. */
    public record Schedule(
            int warmupSeconds,
            int durationSeconds,
            int drainTimeoutSeconds,
            @Nullable Double replayAtSeconds,
            List<Fault> faults) {
        public static final int WINDOW_SECONDS = 10;

        /** Returns the number of whole windows of the measured period that end by {@code timeSeconds}, without the last one. */
        public int countRateSteps(double timeSeconds) {
            return Math.clamp(
                    (long) (timeSeconds - warmupSeconds) / WINDOW_SECONDS, 0, (durationSeconds - 1) / WINDOW_SECONDS);
        }

        /** Returns the broker of {@code fault}, and those whose latest earlier fault has left them out of service. */
        public Set<Integer> listAffectedBrokerIndexes(Fault fault) {
            Set<Integer> brokerIndexes = new TreeSet<>();
            for (Fault other : faults) {
                if (other.atSeconds() > fault.atSeconds()) {
                    break;
                } else if (other.atSeconds() == fault.atSeconds() || other.beginsOutage()) {
                    brokerIndexes.add(other.brokerIndex());
                } else {
                    brokerIndexes.remove(other.brokerIndex());
                }
            }
            return brokerIndexes;
        }

        public int getLoadSeconds() {
            return warmupSeconds + durationSeconds;
        }

        /**
         * Returns the share of the rate at {@code timeSeconds}. It grows geometrically from 2% over the first two thirds
         * of the warm-up: at full rate, thousands of client threads would starve the JIT compiler and never catch up.
         */
        public double getRampFactor(double timeSeconds) {
            double rampSeconds = warmupSeconds * 2 / 3.0;
            return timeSeconds >= rampSeconds ? 1 : Math.pow(0.02, 1 - timeSeconds / rampSeconds);
        }
    }

    /** Limits that a run must meet; null disables a limit. */
    public record Limits(
            @Nullable Double maxP99Ms, @Nullable Double maxStallMs) {}
}
