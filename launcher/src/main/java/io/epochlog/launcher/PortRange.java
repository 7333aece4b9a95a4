package io.epochlog.launcher;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Consecutive free TCP ports on loopback, below Linux's default ephemeral range so that no outgoing connection
 * takes the port of a stopped node. The range holds the UDP ports of the same numbers as a cross-process lock: it
 * excludes other ranges without blocking the TCP listeners, and the kernel releases it when this JVM exits.
 */
public final class PortRange implements AutoCloseable {
    private static final int FIRST_PORT = 10_000;
    private static final int END_PORT = 20_000;
    private static final int MAX_ATTEMPT_COUNT = 200;

    private final int basePort;
    private final List<DatagramSocket> locks = new ArrayList<>();

    private PortRange(int basePort) {
        this.basePort = basePort;
    }

    public static PortRange reservePorts(int portCount) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && portCount < END_PORT - FIRST_PORT; attempt++) {
            PortRange range = new PortRange(ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - portCount));
            if (range.tryLockPorts(portCount)) {
                return range;
            }
            range.close();
        }
        throw new LauncherException(
                "found no %d consecutive free ports in %d..%d".formatted(portCount, FIRST_PORT, END_PORT - 1));
    }

    public int getBasePort() {
        return basePort;
    }

    @Override
    public void close() {
        locks.forEach(DatagramSocket::close);
    }

    private boolean tryLockPorts(int portCount) {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try {
            for (int port = basePort; port < basePort + portCount; port++) {
                locks.add(new DatagramSocket(port, loopback));
                new ServerSocket(port, 1, loopback).close();
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
