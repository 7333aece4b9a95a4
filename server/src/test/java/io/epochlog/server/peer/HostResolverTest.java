package io.epochlog.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.network.Endpoint;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.loop.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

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
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void repeatedAttemptsUseEachAddressOfAName() throws Exception {
        List<InetAddress> hostAddresses =
                List.of(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.3"));
        HostResolver resolver = new HostResolver(fixture.startLoop(Transport.NIO), _ -> hostAddresses);
        BlockingQueue<InetSocketAddress> addresses = new LinkedBlockingQueue<>();
        Set<InetAddress> usedAddresses = new HashSet<>();

        for (int attempt = 0; attempt < 10; attempt++) {
            resolver.resolveEndpoint(new Endpoint("controller", 9093), addresses::add, () -> false, () -> {});
            usedAddresses.add(LoopFixture.takeNext(addresses).getAddress());
        }

        assertThat(usedAddresses).isEqualTo(Set.copyOf(hostAddresses));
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

        BlockingQueue<InetSocketAddress> addresses = new LinkedBlockingQueue<>();
        resolver.resolveEndpoint(new Endpoint("broker", 9093), addresses::add, () -> false, () -> {});

        assertThat(LoopFixture.takeNext(addresses))
                .isEqualTo(new InetSocketAddress(InetAddress.getLoopbackAddress(), 9093));
    }
}
