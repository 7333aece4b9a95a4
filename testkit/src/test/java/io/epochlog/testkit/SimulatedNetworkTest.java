package io.epochlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = simulation.getNetwork();
    private final NodeRuntime client = simulation.getNode(1).start();
    private final SimulatedNode server = simulation.getNode(2);
    private final RecordingListener clientListener = new RecordingListener();
    private final RecordingListener serverListener = new RecordingListener();
    private PeerConnection connection;

    @BeforeEach
    void connectNodes() {
        server.start().network().listen(PeerService.RAFT, _ -> serverListener);
        connection = openConnection();
    }

    @Test
    void deliversInOrderAndPoisonsBuffers() {
        sendValues(1, 2, 3);
        assertThat(serverListener.events).containsExactly(1, 2, 3);
        assertThat(serverListener.lastMessage.getInt(0)).isNotEqualTo(3);
    }

    @Test
    void holdsMessagesWhileLinkIsBlocked() {
        network.blockLink(1, 2);
        sendValues(1, 2);
        assertThat(serverListener.events).isEmpty();
        network.unblockLink(1, 2);
        sendValues(3);
        assertThat(serverListener.events).containsExactly(1, 2, 3);
    }

    @Test
    void closesAndRefusesAfterKill() {
        server.kill();
        openConnection();
        assertThat(clientListener.events).containsExactlyInAnyOrder(CloseReason.CLOSED, CloseReason.REFUSED);
    }

    @Test
    void staysSilentAfterPowerLossUntilRestart() {
        server.losePower();
        sendValues(1);
        assertThat(clientListener.events).isEmpty();
        server.start();
        sendValues(2);
        assertThat(clientListener.events).containsExactly(CloseReason.CLOSED);
        assertThat(serverListener.events).isEmpty();
    }

    @Test
    void closesBothEndsOnReset() {
        network.resetConnections(1, 2);
        sendValues(1);
        assertThat(clientListener.events).containsExactly(CloseReason.CLOSED);
        assertThat(serverListener.events).containsExactly(CloseReason.CLOSED);
    }

    @Test
    void blackholesOnlyExistingConnections() {
        network.blackholeConnections(1, 2);
        sendValues(1);
        connection = openConnection();
        sendValues(2);
        assertThat(serverListener.events).containsExactly(2);
    }

    private PeerConnection openConnection() {
        PeerConnection opened =
                client.network().connect(2, new Endpoint("server", 1), PeerService.RAFT, clientListener);
        simulation.runForMs(10);
        return opened;
    }

    private void sendValues(int... values) {
        for (int value : values) {
            connection.send(ByteBuffer.allocate(4).putInt(0, value));
        }
        simulation.runForMs(10);
    }

    private static final class RecordingListener implements PeerListener {
        private final List<Object> events = new ArrayList<>();
        private ByteBuffer lastMessage;

        @Override
        public void handleMessage(ByteBuffer message) {
            events.add(message.getInt(0));
            lastMessage = message;
        }

        @Override
        public void handleClose(CloseReason reason) {
            events.add(reason);
        }
    }
}
