package io.epochlog.controller.health;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.metadata.BrokerState;
import io.epochlog.runtime.Timer;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.Consumer;

/** One attempt to learn whether a registered process still listens on its peer endpoint. Confined to the state thread. */
public final class ProcessProbe implements PeerListener {
    private final UUID processId;
    private final Consumer<Result> callback;
    private final PeerConnection connection;
    private final Timer timer;

    private ProcessProbe(
            NodeRuntime runtime, BrokerState broker, UUID processId, long timeoutMs, Consumer<Result> callback) {
        this.processId = processId;
        this.callback = callback;
        connection = runtime.network()
                .connect(broker.identity().brokerId(), broker.profile().peerEndpoint(), PeerService.CONTROL, this);
        timer = runtime.loop().scheduleMs(timeoutMs, () -> completeProbe(Result.UNKNOWN));
    }

    /** Runs {@code callback} exactly once, never inside the call. */
    public static void startProbe(
            NodeRuntime runtime, BrokerState broker, UUID processId, long timeoutMs, Consumer<Result> callback) {
        new ProcessProbe(runtime, broker, processId, timeoutMs, callback)
                .connection.sendMessage(ControllerMessage.CODEC, new ControllerMessage.Probe());
    }

    @Override
    public void handleMessage(ByteBuffer bytes) {
        if (!(connection.decodeMessage(BrokerMessage.CODEC, bytes) instanceof BrokerMessage.ProbeAnswer answer)) {
            throw new MalformedDataException("expected the answer to a probe");
        }
        completeProbe(answer.processId().equals(processId) ? Result.RUNNING : Result.ENDED);
    }

    @Override
    public void handleClose(CloseReason reason) {
        completeProbe(reason == CloseReason.REFUSED ? Result.ENDED : Result.UNKNOWN);
    }

    private void completeProbe(Result result) {
        timer.cancel();
        connection.close();
        callback.accept(result);
    }

    public enum Result {
        RUNNING,
        /** Nothing listens on the endpoint, or another process does. */
        ENDED,
        UNKNOWN
    }
}
