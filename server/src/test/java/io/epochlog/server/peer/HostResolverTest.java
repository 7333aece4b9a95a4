package io.epochlog.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.network.Endpoint;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.loop.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostResolverTest {
    private final LoopFixture fixture = new LoopFixture();
    private final CompletableFuture<List<InetAddress>> delayedAnswer = new CompletableFuture<>();

    @AfterEach
    void stopThreads() throws InterruptedException {
        delayedAnswer.complete(List.of());
        fixture.stopLoops();
    }

    @Test
    void usesPrefetchedAddressWhileTheNameServerIsSilent() throws Exception {
        CompletableFuture<Boolean> silence = new CompletableFuture<>();
        HostResolver resolver = new HostResolver(fixture.startLoop(Transport.NIO), host -> {
            if (host.equals("last")) {
                silence.complete(true);
            }
            return silence.isDone() ? delayedAnswer.join() : List.of(InetAddress.getLoopbackAddress());
        });
        resolver.prefetchAddress("broker");
        resolver.prefetchAddress("last");
        silence.join();

        BlockingQueue<List<InetSocketAddress>> addresses = new LinkedBlockingQueue<>();
        resolver.resolveEndpoint(new Endpoint("broker", 9093), addresses::add, () -> false, () -> {});

        assertThat(LoopFixture.takeNext(addresses))
                .containsExactly(new InetSocketAddress(InetAddress.getLoopbackAddress(), 9093));
    }
}
