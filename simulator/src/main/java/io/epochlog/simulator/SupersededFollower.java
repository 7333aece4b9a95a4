package io.epochlog.simulator;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.replication.protocol.FollowerMessage;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.util.Objects;

/** What the process of a replaced broker does while it hears no controller: it keeps opening replication sessions. */
public final class SupersededFollower implements PeerListener {
    private final SimulatedCluster cluster;
    private final BrokerIncarnation identity;
    private boolean stopped;
    private int responseCount;

    /** The simulator has one process per node, so the sessions come from the successor of {@code identity}, which must run. */
    public SupersededFollower(SimulatedCluster cluster, BrokerIncarnation identity) {
        this.cluster = cluster;
        this.identity = identity;
        NodeRuntime runtime =
                Objects.requireNonNull(cluster.findBroker(identity.brokerId())).runtime();
        runtime.loop().repeatEveryMs(100, () -> openSessions(runtime));
    }

    public int getResponseCount() {
        return responseCount;
    }

    void stopConnecting() {
        stopped = true;
    }

    @Override
    public void handleMessage(ByteBuffer message) {
        responseCount++;
    }

    @Override
    public void handleClose(CloseReason reason) {}

    private void openSessions(NodeRuntime runtime) {
        for (BrokerState broker : cluster.getImage().getBrokers()) {
            int brokerId = broker.identity().brokerId();
            if (!stopped && brokerId != identity.brokerId()) {
                runtime.network()
                        .connect(brokerId, broker.profile().peerEndpoint(), PeerService.REPLICATION, this)
                        .sendMessage(FollowerMessage.CODEC, new FollowerMessage.Hello(identity.incarnation(), 0));
            }
        }
    }
}
