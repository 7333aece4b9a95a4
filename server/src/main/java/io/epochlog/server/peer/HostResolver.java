package io.epochlog.server.peer;

import io.epochlog.runtime.network.Endpoint;
import io.epochlog.server.loop.IoLoop;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Resolves the host names of peers off the state thread, and notices when a name moves to another address. */
public final class HostResolver {
    private static final long RECHECK_INTERVAL_MS = 200;

    private final IoLoop loop;
    /** Name resolution blocks. Threads are created on demand, so that one slow name delays no other. */
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("resolver").daemon().factory());

    HostResolver(IoLoop loop) {
        this.loop = loop;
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
        executor.execute(() -> {
            InetSocketAddress address = new InetSocketAddress(endpoint.host(), endpoint.port());
            loop.execute(() -> {
                onResolved.accept(address);
                scheduleRecheck(address, isConnecting, onMoved);
            });
        });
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

    private static boolean hasMoved(InetSocketAddress address) {
        try {
            return !List.of(InetAddress.getAllByName(address.getHostString())).contains(address.getAddress());
        } catch (UnknownHostException _) {
            return false;
        }
    }
}
