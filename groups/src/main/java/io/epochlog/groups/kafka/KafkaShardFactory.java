package io.epochlog.groups.kafka;

import com.yammer.metrics.core.MetricsRegistry;
import io.epochlog.groups.api.GroupSettings;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.api.assignor.ConsumerGroupPartitionAssignor;
import org.apache.kafka.coordinator.group.assignor.RangeAssignor;
import org.apache.kafka.coordinator.group.assignor.UniformAssignor;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.timeline.SnapshotRegistry;

/** Configures and creates Kafka's group state machines. Confined to the group thread. */
public final class KafkaShardFactory {
    /** The server-side assignors of KIP-848 groups; the first is the default. */
    public static final List<String> ASSIGNOR_NAMES = List.of(ColocatedAssignor.NAME, "uniform", "range");

    private static final LogContext LOG_CONTEXT = new LogContext();
    private static final TopicPartition METRICS_PARTITION = new TopicPartition(Topic.OFFSETS_TOPIC_NAME, 0);

    private final Time time;
    private final GroupCoordinatorConfig config;
    private final GroupConfigManager groupConfigs;
    private final GroupCoordinatorMetrics unexportedMetrics =
            new GroupCoordinatorMetrics(new MetricsRegistry(), new Metrics());

    /** Kafka measures intervals with the wall clock, so this one starts at the wall clock and never jumps. */
    private record SteadyTime(EventLoop loop, long originMs) implements Time {
        @Override
        public long milliseconds() {
            return originMs + loop.getMonotonicMs();
        }

        @Override
        public long nanoseconds() {
            return loop.getMonotonicNanos();
        }

        @Override
        public void sleep(long durationMs) {
            throw new UnsupportedOperationException("The group thread must not sleep");
        }
    }

    /** Kafka's only use of it is to resolve regular expressions, which {@code RegexSubscriptions} does instead. */
    private static final class DisabledExecutor implements CoordinatorExecutor<CoordinatorRecord> {
        @Override
        public <R> boolean schedule(String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
            return false;
        }

        @Override
        public boolean isScheduled(String key) {
            return true;
        }

        @Override
        public void cancel(String key) {}
    }

    public KafkaShardFactory(EventLoop loop, GroupSettings settings, ColocatedAssignor.BrokerLocator locator) {
        time = new SteadyTime(loop, loop.getWallClockMs() - loop.getMonotonicMs());
        Map<String, Object> properties = new HashMap<>();
        properties.put("offsets.retention.minutes", Integer.MAX_VALUE);
        properties.put("group.initial.rebalance.delay.ms", settings.initialRebalanceDelayMs());

        properties.put("group.consumer.assignor.offload.enable", false);
        for (String prefix : List.of("group.consumer.", "group.consumer.min.", "group.consumer.max.")) {
            properties.put(prefix + "session.timeout.ms", settings.consumerSessionTimeoutMs());
            properties.put(prefix + "heartbeat.interval.ms", settings.consumerHeartbeatIntervalMs());
            properties.put(prefix + "assignment.interval.ms", settings.assignmentIntervalMs());
        }
        config = new GroupCoordinatorConfig(new AbstractConfig(GroupCoordinatorConfig.CONFIG_DEF, properties, false)) {
            @Override
            public List<ConsumerGroupPartitionAssignor> consumerGroupAssignors() {
                return List.of(new ColocatedAssignor(locator), new UniformAssignor(), new RangeAssignor());
            }
        };
        groupConfigs = new GroupConfigManager(config, ShareGroupConfig.fromProps(Map.of()));
    }

    /** The shard's snapshot registry stays empty: replies wait for the commit, and a failure discards the shard. */
    public GroupCoordinatorShard createShard(GroupScheduler scheduler) {
        return new GroupCoordinatorShard.Builder(config, groupConfigs)
                .withAuthorizerPlugin(Optional.empty())
                .withLogContext(LOG_CONTEXT)
                .withSnapshotRegistry(new SnapshotRegistry(LOG_CONTEXT))
                .withTime(time)
                .withTimer(scheduler)
                .withExecutor(new DisabledExecutor())
                .withCoordinatorMetrics(unexportedMetrics)
                .withTopicPartition(METRICS_PARTITION)
                .build();
    }
}
