package io.epochlog.kafka.connection;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Invariants;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A connection without a socket, for the simulator and for tests. Its client and the broker's loops share one real thread. */
public abstract class InProcessConnection implements ClientConnection {
    private final Queue<Consumer<ClientSession>> inputs = new ArrayDeque<>();
    private EventLoop loop;
    private @Nullable ClientSession session;
    private boolean closing;

    /** Tasks that were submitted to the loop before the last move do nothing. */
    private int moveCount;

    protected InProcessConnection(EventLoop loop) {
        this.loop = loop;
    }

    /** Call once, before any input. */
    protected final void openSession(Function<ClientConnection, ClientSession> acceptor) {
        session = acceptor.apply(this);
    }

    /** Runs {@code task} on the session's loop, after all earlier input. */
    protected final void submitInput(Consumer<ClientSession> task) {
        inputs.add(task);
        scheduleInput();
    }

    /** Passes {@code frame} as a network thread does, which decodes it before the session's loop gets it. */
    protected final void submitDecodedRequest(ByteBuffer frame) {
        int decodedMoveCount = moveCount;
        Runnable task = session == null ? null : session.decodeRequest(frame.duplicate());
        submitInput(
                current -> (task != null && moveCount == decodedMoveCount ? task : current.decodeRequest(frame)).run());
    }

    /**
     * Passes {@code frame} as the session's own loop does, and returns whether it was handled in place. It then overwrites the frame,
     * like the next read. Call in an input task.
     */
    @CanIgnoreReturnValue
    protected final boolean handleRequest(ByteBuffer frame) {
        if (getSession().tryHandleInPlace(frame)) {
            frame.clear().put(new byte[frame.capacity()]);
            return true;
        }
        getSession().decodeRequest(frame).run();
        return false;
    }

    /** Returns the bytes of {@code response} from its correlation ID on. */
    protected static ByteBuffer serializeResponse(ResponseFrame response) {
        ByteBuffer frame = ByteBuffer.allocate(response.getMaxSizeBytes());
        response.writeTo(frame);
        int sizeBytes = frame.flip().getInt();
        Invariants.checkState(sizeBytes == frame.remaining(), "the length prefix sizeBytes=%s is wrong", sizeBytes);
        return frame;
    }

    /** Returns whether {@link #close} was called. */
    protected final boolean isClosing() {
        return closing;
    }

    @Override
    public InetAddress getClientAddress() {
        return InetAddress.getLoopbackAddress();
    }

    @Override
    public void setReadingPaused(boolean paused) {
        // Requests that were already read may still arrive, and these clients have few in flight.
    }

    @Override
    public void close() {
        if (!closing) {
            closing = true;
            submitInput(ClientSession::handleClose);
        }
    }

    @Override
    public void moveToLoop(
            EventLoop target, Function<ClientConnection, ClientSession> sessionFactory, List<ByteBuffer> heldFrames) {
        moveCount++;
        session = null;
        loop = target;
        setReadingPaused(false);
        loop.execute(() -> {
            openSession(sessionFactory);
            heldFrames.forEach(frame -> getSession().decodeRequest(frame).run());
        });
        inputs.forEach(_ -> scheduleInput());
    }

    /** Returns the loop of the connection's current shard. */
    public final EventLoop getLoop() {
        return loop;
    }

    private void scheduleInput() {
        int scheduledMoveCount = moveCount;
        loop.execute(() -> {
            if (moveCount == scheduledMoveCount) {
                inputs.remove().accept(getSession());
            }
        });
    }

    private ClientSession getSession() {
        return Objects.requireNonNull(session);
    }
}
