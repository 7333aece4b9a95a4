package io.epochlog.controller.recovery;

import io.epochlog.controller.protocol.InitializationMessage;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** Answers the request of {@code cluster init} with the result of {@code initializer}. Confined to the state thread. */
public record InitializationResponder(PeerConnection connection, Supplier<InitializationMessage> initializer)
        implements PeerListener {
    @Override
    public void handleMessage(ByteBuffer bytes) {
        if (!(connection.decodeMessage(InitializationMessage.CODEC, bytes)
                instanceof InitializationMessage.Initialize)) {
            throw new MalformedDataException("unexpected message on the INITIALIZATION service");
        }
        connection.sendMessage(InitializationMessage.CODEC, initializer.get());
    }

    @Override
    public void handleClose(CloseReason reason) {}
}
