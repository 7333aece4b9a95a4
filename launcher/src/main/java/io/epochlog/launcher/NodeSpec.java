package io.epochlog.launcher;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The identity and the listeners of one node. {@code kafkaPort} is null for a controller. */
public record NodeSpec(
        int id, NodeRole role, String host, @Nullable Integer kafkaPort, int peerPort, int metricsPort) {
    public List<Integer> listPorts() {
        return kafkaPort == null ? List.of(peerPort, metricsPort) : List.of(kafkaPort, peerPort, metricsPort);
    }

    /** Returns {@code host:port} of a broker's Kafka listener. */
    public String getKafkaAddress() {
        return host + ":" + Objects.requireNonNull(kafkaPort, "a controller has no Kafka listener");
    }

    @Override
    public String toString() {
        return role.getName() + " " + id;
    }
}
