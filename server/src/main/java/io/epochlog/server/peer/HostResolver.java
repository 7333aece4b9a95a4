package io.epochlog.server.peer;

import io.epochlog.runtime.network.Endpoint;
import io.epochlog.server.loop.IoLoop;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Resolves the host names of peers off the state thread, and notices when a name moves to another address. */
public final class HostResolver {
    private static final long RECHECK_INTERVAL_MS = 200;

    /** How long a connection waits for a lookup before it uses the name's last addresses. */
    private static final long LOOKUP_TIMEOUT_MS = 200;

    private final IoLoop loop;
    private final Function<String, List<InetAddress>> nameService;
    private final Map<String, List<InetAddress>> lastAddressesByHost;
    private final Set<String> queuedHosts = ConcurrentHashMap.newKeySet();
    private final ExecutorService prefetchExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("resolver-prefetch").daemon().factory());
    /** Name resolution blocks. Threads are created on demand, so that one slow name delays no other. */
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("resolver").daemon().factory());

    HostResolver(IoLoop loop) {
        this(loop, HostResolver::queryNameService);
    }

    /** {@code nameService} blocks, and returns no address for an unknown name. */
    HostResolver(IoLoop loop, Function<String, List<InetAddress>> nameService) {
        this(loop, nameService, new ConcurrentHashMap<>());
    }

    private HostResolver(
            IoLoop loop,
            Function<String, List<InetAddress>> nameService,
            Map<String, List<InetAddress>> lastAddressesByHost) {
        this.loop = loop;
        this.nameService = nameService;
        this.lastAddressesByHost = lastAddressesByHost;
    }

    /** Creates a resolver that shares the known addresses with this one. */
    HostResolver createForLoop(IoLoop otherLoop) {
        return new HostResolver(otherLoop, nameService, lastAddressesByHost);
    }

    /**
     * Makes the JVM cache a result for one second instead of 30, and keep the last address while lookups fail. Call before
     * the first lookup of the process.
     */
    public static void configureJvmCache() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        Security.setProperty("networkaddress.cache.stale.ttl", String.valueOf(TimeUnit.DAYS.toSeconds(365)));
    }

    /**
     * Passes the addresses of {@code endpoint}, or none if its name is unknown, to {@code onResolved}. While {@code isConnecting}
     * holds, it repeats the lookup, and runs {@code onMoved} once the name has another address: an attempt to reach a
     * machine that is off would otherwise last until its timeout. All three run on the state thread.
     */
    void resolveEndpoint(
            Endpoint endpoint,
            Consumer<List<InetSocketAddress>> onResolved,
            BooleanSupplier isConnecting,
            Runnable onMoved) {
        String host = endpoint.host();
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            loop.execute(() -> onResolved.accept(List.of(new InetSocketAddress(host, endpoint.port()))));
            return;
        }
        CompletableFuture<List<InetAddress>> lookup = CompletableFuture.supplyAsync(() -> lookUpHost(host), executor);
        List<InetAddress> lastAddresses = lastAddressesByHost.get(host);
        if (lastAddresses != null) {
            var _ = lookup.completeOnTimeout(lastAddresses, LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        }
        var _ = lookup.thenAccept(addresses -> loop.execute(() -> {
            onResolved.accept(addresses.stream()
                    .map(address -> new InetSocketAddress(address, endpoint.port()))
                    .toList());
            scheduleRecheck(host, addresses, isConnecting, onMoved);
        }));
    }

    void prefetchAddress(String host) {
        if (queuedHosts.add(host)) {
            prefetchExecutor.execute(() -> {
                queuedHosts.remove(host);
                var _ = lookUpHost(host);
            });
        }
    }

    private void scheduleRecheck(
            String host, List<InetAddress> addresses, BooleanSupplier isConnecting, Runnable onMoved) {
        loop.scheduleMs(RECHECK_INTERVAL_MS, () -> {
            if (isConnecting.getAsBoolean()) {
                executor.execute(() -> recheckAddresses(host, addresses, isConnecting, onMoved));
            }
        });
    }

    private void recheckAddresses(
            String host, List<InetAddress> addresses, BooleanSupplier isConnecting, Runnable onMoved) {
        boolean moved = !addresses.containsAll(lookUpHost(host));
        loop.execute(() -> {
            if (!moved) {
                scheduleRecheck(host, addresses, isConnecting, onMoved);
            } else if (isConnecting.getAsBoolean()) {
                onMoved.run();
            }
        });
    }

    private List<InetAddress> lookUpHost(String host) {
        List<InetAddress> addresses = nameService.apply(host);
        if (!addresses.isEmpty()) {
            lastAddressesByHost.put(host, addresses);
        }
        return addresses;
    }

    private static List<InetAddress> queryNameService(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException _) {
            return List.of();
        }
    }
}
