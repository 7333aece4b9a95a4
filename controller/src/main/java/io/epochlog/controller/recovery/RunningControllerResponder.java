package io.epochlog.controller.recovery;

import io.epochlog.controller.protocol.RecoveryMessage;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import java.nio.ByteBuffer;

/** R16: tells a recovery that this controller still runs, so that it changes nothing. Confined to the state thread. */
public record RunningControllerResponder(PeerConnection connection) implements PeerListener {
    @Override
    public void handleMessage(ByteBuffer bytes) {
        connection.sendMessage(RecoveryMessage.CODEC, new RecoveryMessage.ControllerRunning());
    }

    @Override
    public void handleClose(CloseReason reason) {}
}
