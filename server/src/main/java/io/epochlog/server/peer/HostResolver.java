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

    /** How long a connection waits for a lookup before it uses the name's last address. */
    private static final long LOOKUP_TIMEOUT_MS = 200;

    private final IoLoop loop;
    private final Function<String, List<InetAddress>> nameService;
    private final Map<String, InetAddress> lastAddressesByHost;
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
            Map<String, InetAddress> lastAddressesByHost) {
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
     * Passes the address of {@code endpoint}, which may be unresolved, to {@code onResolved}. While {@code isConnecting}
     * holds, it repeats the lookup, and runs {@code onMoved} once the name no longer has that address: an attempt to reach a
     * machine that is off would otherwise last until its timeout. All three run on the state thread.
     */
    void resolveEndpoint(
            Endpoint endpoint, Consumer<InetSocketAddress> onResolved, BooleanSupplier isConnecting, Runnable onMoved) {
        if (NetUtil.isValidIpV4Address(endpoint.host()) || NetUtil.isValidIpV6Address(endpoint.host())) {
            loop.execute(() -> onResolved.accept(new InetSocketAddress(endpoint.host(), endpoint.port())));
            return;
        }
        CompletableFuture<List<InetAddress>> lookup =
                CompletableFuture.supplyAsync(() -> lookUpHost(endpoint.host()), executor);
        InetAddress lastAddress = lastAddressesByHost.get(endpoint.host());
        if (lastAddress != null) {
            var _ = lookup.completeOnTimeout(List.of(lastAddress), LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        }
        var _ = lookup.thenAccept(addresses -> loop.execute(() -> {
            InetSocketAddress address = addresses.isEmpty()
                    ? InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port())
                    : new InetSocketAddress(addresses.getFirst(), endpoint.port());
            onResolved.accept(address);
            scheduleRecheck(address, isConnecting, onMoved);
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

    private void scheduleRecheck(InetSocketAddress address, BooleanSupplier isConnecting, Runnable onMoved) {
        loop.scheduleMs(RECHECK_INTERVAL_MS, () -> {
            if (isConnecting.getAsBoolean()) {
                executor.execute(() -> recheckAddress(address, isConnecting, onMoved));
            }
        });
    }

    private void recheckAddress(InetSocketAddress address, BooleanSupplier isConnecting, Runnable onMoved) {
        boolean moved = hasMoved(address);
        loop.execute(() -> {
            if (!moved) {
                scheduleRecheck(address, isConnecting, onMoved);
            } else if (isConnecting.getAsBoolean()) {
                onMoved.run();
            }
        });
    }

    private boolean hasMoved(InetSocketAddress address) {
        List<InetAddress> addresses = lookUpHost(address.getHostString());
        return !addresses.isEmpty() && !addresses.contains(address.getAddress());
    }

    private List<InetAddress> lookUpHost(String host) {
        List<InetAddress> addresses = nameService.apply(host);
        if (!addresses.isEmpty()) {
            lastAddressesByHost.put(host, addresses.getFirst());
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
