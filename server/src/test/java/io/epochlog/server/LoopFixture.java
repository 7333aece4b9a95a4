package io.epochlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.EventLoop;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Starts loops, records their failures, and stops them after a test. */
public final class LoopFixture {
    public static final InetSocketAddress ANY_LOOPBACK_PORT =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    public static final int TIMEOUT_MS = 20_000;

    public final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    private final List<IoLoop> loops = new ArrayList<>();

    public static Stream<Transport> listTransports() {
        return Stream.of(Transport.values()).filter(Transport::isAvailable);
    }

    public static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
        T element = queue.poll(TIMEOUT_MS, TimeUnit.MILLISECONDS);
        assertThat(element).as("next element within %d ms", TIMEOUT_MS).isNotNull();
        return element;
    }

    public static <T> T callOnLoop(EventLoop loop, Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop).join();
    }

    public static void runOnLoop(EventLoop loop, Runnable task) {
        CompletableFuture.runAsync(task, loop).join();
    }

    public IoLoop startLoop(Transport transport) {
        IoLoop loop = IoLoop.start("test-" + loops.size(), transport, failures::add);
        loops.add(loop);
        return loop;
    }

    public void stopLoops() throws InterruptedException {
        assertThat(failures).isEmpty();
        for (IoLoop loop : loops) {
            loop.stop();
        }
    }
}
