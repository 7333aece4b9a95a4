package io.epochlog.kafka;

import io.epochlog.groups.GroupService;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.LocalReplicas;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.storage.LogStore;
import java.nio.ByteBuffer;

/** The Kafka protocol of one broker. */
public final class KafkaApi {
    @SuppressWarnings("unused")
    public KafkaApi(
            NodeRuntime runtime,
            KafkaApiSettings settings,
            ControllerChannel controller,
            LocalReplicas replicas,
            LogStore store,
            GroupService groups) {}

    /** Safe to call on a network thread. */
    public ClientSession openSession(ClientConnection connection) {
        return new ClientSession() {
            @Override
            public Runnable decodeRequest(ByteBuffer frame) {
                return connection::close;
            }

            @Override
            public void handleWritabilityChange(boolean writable) {}

            @Override
            public void handleClose() {}
        };
    }
}
