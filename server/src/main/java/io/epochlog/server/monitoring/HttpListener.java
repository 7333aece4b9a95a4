package io.epochlog.server.monitoring;

import io.epochlog.runtime.Timer;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Answers one HTTP request per connection. At its limit it closes the oldest connection that waits for its client, so idle
 * connections cannot lock out a health probe. The sockets belong to a loop of their own; handlers run on other threads, and
 * may block.
 */
final class HttpListener {
    static final int MAX_CONNECTIONS = 64;

    private static final long CONNECTION_TIMEOUT_MS = 30_000;

    /** Shell probes end lines with LF alone, and browsers send all cookies of the host. */
    private static final HttpDecoderConfig DECODER_CONFIG =
            new HttpDecoderConfig().setStrictLineParsing(false).setMaxHeaderSize(64 * 1024);

    private final IoLoop loop;
    private final Function<HttpRequest, FullHttpResponse> handler;
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("monitoring").daemon().factory());

    /** The connections without a running handler, oldest first. */
    private final SequencedSet<Channel> waitingChannels = new LinkedHashSet<>();

    private int runningHandlerCount;

    HttpListener(IoLoop loop, Function<HttpRequest, FullHttpResponse> handler) {
        this.loop = loop;
        this.handler = handler;
    }

    /** Binds the port and returns its number. */
    int bindPort(InetSocketAddress address) {
        Channel listener = Sockets.bindListener(loop, address, "metrics.port", this::acceptChannel);
        // A request is read before a burst of later connections can evict its own.
        listener.config()
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(1);
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private void acceptChannel(Channel channel) {
        if (runningHandlerCount >= MAX_CONNECTIONS) {
            channel.unsafe().closeForcibly();
            return;
        }
        if (runningHandlerCount + waitingChannels.size() >= MAX_CONNECTIONS) {
            Sockets.closeChannel(waitingChannels.removeFirst());
        }
        waitingChannels.add(channel);
        Timer timer = loop.scheduleMs(CONNECTION_TIMEOUT_MS, () -> Sockets.closeChannel(channel));
        channel.pipeline().addLast(new HttpServerCodec(DECODER_CONFIG), new RequestHandler());
        var _ = loop.getNettyLoop().register(channel);
        var _ = channel.closeFuture().addListener(_ -> {
            timer.cancel();
            waitingChannels.remove(channel);
        });
    }

    private void startHandler(Channel channel, HttpRequest request) {
        waitingChannels.remove(channel);
        runningHandlerCount++;
        var _ = CompletableFuture.supplyAsync(() -> handler.apply(request), executor)
                .whenCompleteAsync(
                        (response, failure) -> {
                            runningHandlerCount--;
                            if (failure != null) {
                                Sockets.closeChannel(channel);
                            } else if (channel.isOpen()) {
                                waitingChannels.add(channel);
                                HttpUtil.setContentLength(
                                        response, response.content().readableBytes());
                                HttpUtil.setKeepAlive(response, false);
                                var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
                            }
                        },
                        loop);
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
        private boolean requestReceived;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (message.decoderResult().isFailure()) {
                Sockets.closeChannel(context.channel());
            } else if (message instanceof HttpRequest request && !requestReceived) {
                requestReceived = true;
                // Also keeps the connection open for a client that shuts down its output.
                context.channel().config().setAutoRead(false);
                startHandler(context.channel(), request);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Sockets.closeChannel(context.channel());
        }
    }
}
