package io.epochlog.server.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannel;
import java.net.SocketOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import jdk.net.ExtendedSocketOptions;

/**
 * A client connection expires once the client's kernel has acknowledged nothing for {@link #TIMEOUT_MS}. TCP doubles its
 * retransmission interval, so an outage then delays a request by at most twice that, which is below the default request timeouts.
 *
 * <p>Keepalive probes cover a connection without pending output. With pending output the kernel sends none, so its owner calls
 * {@link #readOutputState}. TCP_USER_TIMEOUT would also close the connection of a client that has only stopped reading
 * (journal/connection-expiry.md).
 */
final class ConnectionExpiry {
    private static final int IDLE_SECONDS = 5;
    private static final int PROBE_INTERVAL_SECONDS = 1;
    private static final int PROBE_COUNT = 5;

    static final long TIMEOUT_MS = 1_000L * (IDLE_SECONDS + PROBE_COUNT * PROBE_INTERVAL_SECONDS);

    /** The answer to the latest transmission can still be on its way. */
    private static final int MIN_UNANSWERED_COUNT = 2;

    /** Linux repeats a SYN-ACK after this time, which doubles with each repetition. */
    private static final long SYN_ACK_TIMEOUT_MS = 1_000;

    /** Limits the shift. By default, Linux gives up after 5. */
    private static final int MAX_SYN_ACK_RETRIES = 16;

    private static final int IPPROTO_TCP = 6;
    private static final List<KeepAliveOption> KEEPALIVE_OPTIONS = List.of(
            new KeepAliveOption(ExtendedSocketOptions.TCP_KEEPIDLE, 4, IDLE_SECONDS),
            new KeepAliveOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 5, PROBE_INTERVAL_SECONDS),
            new KeepAliveOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 6, PROBE_COUNT));

    // Offsets in struct tcp_info of linux/tcp.h.
    private static final int RETRANSMITS_OFFSET = 2;
    private static final int PROBES_OFFSET = 3;
    private static final int UNACKED_OFFSET = 24;
    private static final int LAST_ACK_RECV_OFFSET = 56;
    private static final int TOTAL_RETRANS_OFFSET = 100;
    private static final int NOTSENT_BYTES_OFFSET = 144;
    private static final RawUnixChannelOption TCP_INFO =
            new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, 11, NOTSENT_BYTES_OFFSET + Integer.BYTES);

    /** The state of the bytes that the kernel has taken. */
    enum OutputState {
        ACKNOWLEDGED,
        PENDING,
        EXPIRED
    }

    private record KeepAliveOption(SocketOption<Integer> jdkOption, int linuxNumber, int value) {}

    private ConnectionExpiry() {}

    static void configureKeepAlive(Channel channel) {
        for (KeepAliveOption option : KEEPALIVE_OPTIONS) {
            var channelOption = channel instanceof UnixChannel
                    ? new IntegerUnixChannelOption(option.jdkOption().name(), IPPROTO_TCP, option.linuxNumber())
                    : NioChannelOption.of(option.jdkOption());
            channel.config().setOption(channelOption, option.value());
        }
    }

    /** Costs a system call. The JDK's sockets do not expose TCP_INFO, so their output counts as acknowledged. */
    static OutputState readOutputState(Channel channel) {
        try {
            ByteBuffer tcpInfo = channel.config().getOption(TCP_INFO);
            return tcpInfo == null
                    ? OutputState.ACKNOWLEDGED
                    : parseOutputState(tcpInfo.order(ByteOrder.nativeOrder()));
        } catch (ChannelException _) {
            return OutputState.EXPIRED;
        }
    }

    /**
     * Bounds the duration of a handshake whose SYN-ACK was repeated, and returns 0 for any other, or without TCP_INFO. Call before
     * the first write. Costs a system call.
     */
    static long readMaxHandshakeMs(Channel channel) {
        try {
            ByteBuffer tcpInfo = channel.config().getOption(TCP_INFO);
            return tcpInfo == null
                    ? 0
                    : computeMaxHandshakeMs(
                            tcpInfo.order(ByteOrder.nativeOrder()).getInt(TOTAL_RETRANS_OFFSET));
        } catch (ChannelException _) {
            return computeMaxHandshakeMs(MAX_SYN_ACK_RETRIES);
        }
    }

    /** The handshake has ended before the next repetition was due. The kernel's timer can be an eighth late. */
    private static long computeMaxHandshakeMs(int retryCount) {
        long nextRetryMs = SYN_ACK_TIMEOUT_MS * ((2L << Math.min(retryCount, MAX_SYN_ACK_RETRIES)) - 1);
        return retryCount == 0 ? 0 : nextRetryMs + nextRetryMs / 8;
    }

    private static OutputState parseOutputState(ByteBuffer tcpInfo) {
        if (tcpInfo.getInt(UNACKED_OFFSET) == 0 && tcpInfo.getInt(NOTSENT_BYTES_OFFSET) == 0) {
            return OutputState.ACKNOWLEDGED;
        }
        // A client that does not read answers each probe of its closed window, but those can be minutes apart.
        int unansweredCount = tcpInfo.get(RETRANSMITS_OFFSET) + tcpInfo.get(PROBES_OFFSET);
        return unansweredCount >= MIN_UNANSWERED_COUNT && tcpInfo.getInt(LAST_ACK_RECV_OFFSET) >= TIMEOUT_MS
                ? OutputState.EXPIRED
                : OutputState.PENDING;
    }
}
