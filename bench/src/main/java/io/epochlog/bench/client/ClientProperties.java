package io.epochlog.bench.client;

import io.epochlog.bench.workload.Workload;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** The Kafka client properties of a run: the Java client's defaults, the few exceptions here, then the workload's. */
public final class ClientProperties {
    private static final int DEFAULT_MAX_REQUEST_SIZE = 1 << 20;
    private static final int RECORD_OVERHEAD = 1024;

    private ClientProperties() {}

    public static Map<String, Object> createForProducer(RunContext context, int producerIndex) {
        Workload workload = context.workload();
        Map<String, Object> properties = createCommon(context.bootstrapServers(), "producer-" + producerIndex);
        properties.put("key.serializer", ByteArraySerializer.class);
        properties.put("value.serializer", ByteArraySerializer.class);
        properties.put("enable.idempotence", "true");
        // A send that times out has an unknown outcome, so retry for as long as the run lasts.
        properties.put("delivery.timeout.ms", Integer.MAX_VALUE);
        properties.put("max.block.ms", Integer.MAX_VALUE);
        properties.put("max.request.size", getMaxBatchSize(workload));
        properties.putAll(workload.clients().producerProperties());
        return properties;
    }

    public static Map<String, Object> createForConsumer(RunContext context, int groupIndex, int consumerIndex) {
        Map<String, String> configured = context.workload().clients().consumerProperties();
        Map<String, Object> properties =
                createCommon(context.bootstrapServers(), "consumer-" + groupIndex + "-" + consumerIndex);
        properties.put("key.deserializer", ByteBufferDeserializer.class);
        properties.put("value.deserializer", ByteBufferDeserializer.class);
        properties.put("auto.offset.reset", "earliest");
        properties.put("allow.auto.create.topics", "false");
        properties.putAll(configured);
        properties.put("group.id", context.names().getGroupName(groupIndex));
        // The driver commits, so that it knows which commits were confirmed.
        properties.put("enable.auto.commit", "false");
        return properties;
    }

    /** The admin client connects as the producers do. */
    public static Map<String, Object> createForAdmin(Workload workload, String bootstrapServers) {
        Map<String, Object> properties = createCommon(bootstrapServers, "bench-admin");
        workload.clients().producerProperties().forEach((name, value) -> {
            if (name.startsWith("security.") || name.startsWith("ssl.") || name.startsWith("sasl.")) {
                properties.put(name, value);
            }
        });
        return properties;
    }

    /** Returns the producers' size limit, which is raised above the default only for large values. */
    public static int getMaxBatchSize(Workload workload) {
        return Math.max(DEFAULT_MAX_REQUEST_SIZE, workload.traffic().getMaxValueSize() + RECORD_OVERHEAD);
    }

    private static Map<String, Object> createCommon(String bootstrapServers, String clientId) {
        Map<String, Object> properties = new HashMap<>();
        properties.put("bootstrap.servers", bootstrapServers);
        properties.put("client.id", clientId);
        // JMX registration of a thousand clients' metrics is slow, and no broker observes it.
        properties.put("metric.reporters", "");
        properties.put("enable.metrics.push", "false");
        return properties;
    }
}
