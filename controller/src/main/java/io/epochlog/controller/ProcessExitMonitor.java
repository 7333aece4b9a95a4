package io.epochlog.controller;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.Generations;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one idle connection to each registered process. A broker never closes that connection, so a FIN on it shows that the
 * process has exited, whereas a firewall only drops, resets or refuses. Standbys run it too, so that a controller failover
 * loses no observation. Confined to the state thread.
 */
final class ProcessExitMonitor {
    private static final long RECONNECT_INTERVAL_MS = 250;

    private final NodeRuntime runtime;
    private final Map<Integer, MonitoredProcess> processesByBrokerId = new HashMap<>();

    ProcessExitMonitor(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    /** Call after each registration, and periodically. */
    void connectToProcesses(ControllerState state) {
        for (BrokerState broker : state.getImage().getBrokers()) {
            // A recovered registration has no process ID.
            if (Generations.isRecoveredIncarnation(broker.identity().incarnation())) {
                continue;
            }
            int brokerId = broker.identity().brokerId();
            UUID processId = state.getEvidence(brokerId).registration().processId();
            MonitoredProcess process = processesByBrokerId.get(brokerId);
            if (process == null || !process.processId.equals(processId)) {
                if (process != null) {
                    process.closeConnection();
                }
                process = new MonitoredProcess(processId, broker, getRelocationIncarnation(broker));
                processesByBrokerId.put(brokerId, process);
            }
            process.connectIfDue(broker);
        }
    }

    /** Returns whether the last connection on which {@code processId} answered has ended with a FIN. */
    boolean hasObservedExit(int brokerId, UUID processId) {
        MonitoredProcess process = processesByBrokerId.get(brokerId);
        return process != null && process.processId.equals(processId) && process.exitObserved;
    }

    /** Returns the last incarnation of {@code broker} that changed its peer endpoint without an observed exit, or -1. */
    long getRelocationIncarnation(BrokerState broker) {
        MonitoredProcess process = processesByBrokerId.get(broker.identity().brokerId());
        if (process == null) {
            return -1;
        }
        return process.exitObserved
                        || process.peerEndpoint.equals(broker.profile().peerEndpoint())
                ? process.relocationIncarnation
                : broker.identity().incarnation();
    }

    private final class MonitoredProcess implements PeerListener {
        private final UUID processId;
        private final Endpoint peerEndpoint;
        private final long relocationIncarnation;
        private @Nullable PeerConnection connection;
        private long nextConnectMs = Long.MIN_VALUE;
        private boolean probeAnswered;
        private boolean exitObserved;

        MonitoredProcess(UUID processId, BrokerState broker, long relocationIncarnation) {
            this.processId = processId;
            this.relocationIncarnation = relocationIncarnation;
            peerEndpoint = broker.profile().peerEndpoint();
        }

        /** Also connects after a FIN, which a restarting proxy can have sent. */
        void connectIfDue(BrokerState broker) {
            if (connection != null || runtime.loop().getMonotonicMs() < nextConnectMs) {
                return;
            }
            nextConnectMs = runtime.loop().getMonotonicMs() + RECONNECT_INTERVAL_MS;
            probeAnswered = false;
            connection = runtime.network()
                    .connect(broker.identity().brokerId(), broker.profile().peerEndpoint(), PeerService.CONTROL, this);
            connection.sendMessage(ControllerMessage.CODEC, new ControllerMessage.Probe());
        }

        void closeConnection() {
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }

        @Override
        public void handleMessage(ByteBuffer bytes) {
            if (connection != null
                    && connection
                            .decodeMessage(BrokerMessage.CODEC, bytes)
                            .equals(new BrokerMessage.ProbeAnswer(processId))) {
                probeAnswered = true;
                exitObserved = false;
            } else {
                closeConnection();
            }
        }

        @Override
        public void handleEndOfStream() {
            exitObserved |= probeAnswered;
        }

        @Override
        public void handleClose(CloseReason reason) {
            connection = null;
        }
    }
}
