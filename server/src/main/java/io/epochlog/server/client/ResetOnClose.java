package io.epochlog.server.client;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.UnixChannel;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a connection end with a reset, through {@code SO_LINGER}, which a kill and the watchdog also obey. A reset discards
 * unacknowledged output, and KafkaJS would append its next connection's bytes to a truncated response. So the reset is suspended
 * from a write of several segments until the client has acknowledged all output. Confined to the socket's loop.
 */
final class ResetOnClose {
    /** Fits into one segment at IPv6's minimum MTU, also with TLS. */
    private static final int MAX_SINGLE_SEGMENT_BYTES = 1_100;

    private static final long MIN_CHECK_INTERVAL_MS = 2;
    private static final long MAX_CHECK_INTERVAL_MS = 1_000;

    private enum Mode {
        /** The kernel has only a part of a response. */
        FIN,
        /**
         * The watchdog can wait for the acknowledgement, but a close and a kill cannot. Linux keeps the timeout of a disabled
         * {@code SO_LINGER}, and the watchdog recognizes this mode by a positive one.
         */
        RESET_ONLY_BY_WATCHDOG,
        RESET
    }

    private final EventLoop loop;
    private final Channel channel;
    private final BooleanSupplier hasUnsentBytes;
    private Mode mode = Mode.FIN;

    /** Exists unless the mode is {@link Mode#RESET}. */
    private @Nullable Timer checkTimer;

    ResetOnClose(EventLoop loop, Channel channel, BooleanSupplier hasUnsentBytes) {
        this.loop = loop;
        this.channel = channel;
        this.hasUnsentBytes = hasUnsentBytes;
        suspendReset();
        checkOutput();
    }

    void prepareWrite(int sizeBytes) {
        if (sizeBytes > MAX_SINGLE_SEGMENT_BYTES) {
            suspendReset();
        }
    }

    void completeWrite() {
        if (mode != Mode.RESET) {
            setMode(selectSuspendedMode());
        }
    }

    /** Call on input, which carries an acknowledgement, and before the close. Costs a system call while the reset is suspended. */
    void resumeIfAcknowledged() {
        if (mode != Mode.RESET && hasTcpInfo()) {
            checkOutput();
        }
    }

    /** Call when the socket closes or leaves the loop. */
    void cancelChecks() {
        if (checkTimer != null) {
            checkTimer.cancel();
            checkTimer = null;
        }
    }

    private void suspendReset() {
        setMode(selectSuspendedMode());
        cancelChecks();
        scheduleCheck(hasTcpInfo() ? MIN_CHECK_INTERVAL_MS : MAX_CHECK_INTERVAL_MS);
    }

    private Mode selectSuspendedMode() {
        return hasUnsentBytes.getAsBoolean() ? Mode.FIN : Mode.RESET_ONLY_BY_WATCHDOG;
    }

    private void scheduleCheck(long delayMs) {
        checkTimer = loop.scheduleMs(delayMs, () -> {
            scheduleCheck(Math.min(2 * delayMs, MAX_CHECK_INTERVAL_MS));
            checkOutput();
        });
    }

    private void checkOutput() {
        if (!channel.isOpen() || hasUnsentBytes.getAsBoolean()) {
            return;
        }
        if (ConnectionExpiry.readOutputState(channel) == ConnectionExpiry.OutputState.ACKNOWLEDGED) {
            cancelChecks();
            setMode(Mode.RESET);
        } else {
            setMode(Mode.RESET_ONLY_BY_WATCHDOG);
        }
    }

    /** The output of the JDK's sockets always counts as acknowledged, so only a check after the longest interval applies. */
    private boolean hasTcpInfo() {
        return channel instanceof UnixChannel;
    }

    private void setMode(Mode newMode) {
        // The descriptor of a closed channel can belong to another socket.
        if (newMode == mode || !channel.isOpen()) {
            return;
        }
        mode = newMode;
        try {
            channel.config().setOption(ChannelOption.SO_LINGER, mode == Mode.RESET_ONLY_BY_WATCHDOG ? 1 : 0);
            if (mode != Mode.RESET) {
                channel.config().setOption(ChannelOption.SO_LINGER, -1);
            }
        } catch (ChannelException _) {
            // The next read reports a broken connection.
        }
    }
}
