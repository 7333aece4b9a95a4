package io.epochlog.server.watchdog;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A child process of a broker that disconnects its clients when the broker cannot. A default client waits 30 s to five
 * minutes on a silent connection, but turns to another broker as soon as the connection ends. The end of its standard
 * input means that the broker has exited. The process then reports that to the controllers, and exits shortly after.
 */
public final class WatchdogProcess {
    static final long HEARTBEAT_INTERVAL_MS = 100;
    static final String HEARTBEAT = "";
    static final String OPENED_PREFIX = "+";
    static final String CLOSED_PREFIX = "-";
    static final String EXIT_REPORT_PREFIX = "=";
    static final String CONTROLLER_PREFIX = "@";
    static final String ACTIVE_REPORT = "active";
    /**
     * By then the controller has elected other leaders. Intervals are counted instead of time, so that a pause of the whole
     * machine disconnects nobody when it ends.
     */
    private static final int MAX_MISSED_HEARTBEATS = 15;

    private final CompletableFuture<Boolean> firstLine = new CompletableFuture<>();
    private final AtomicInteger missedHeartbeatCount = new AtomicInteger();
    /** A client can reuse its port before the broker has reported the close. Confined to the input thread until that ends. */
    private final Map<String, Integer> countsByConnection = new HashMap<>();

    private final ExitReporter exitReporter = new ExitReporter();

    private WatchdogProcess() {}

    /** The arguments are the broker's process ID and its Kafka ports, separated by commas. */
    public static void main(String[] arguments) throws InterruptedException {
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        // systemd sends SIGTERM as soon as the broker has ended, which is when its clients still need this process.
        Runtime.getRuntime().addShutdownHook(new Thread(completion::join));
        try {
            new WatchdogProcess()
                    .watchBroker(
                            Long.parseLong(arguments[0]),
                            Arrays.stream(arguments[1].split(","))
                                    .map(Integer::valueOf)
                                    .toList());
        } finally {
            completion.complete(true);
        }
    }

    private void watchBroker(long brokerPid, List<Integer> kafkaPorts) throws InterruptedException {
        Thread inputThread = Thread.ofPlatform().daemon().start(this::readInput);
        ExitReporter.warmUp();
        // The broker permits access to its descriptors before it sends anything.
        firstLine.join();
        try (FrozenConnections frozenConnections = new FrozenConnections(brokerPid, kafkaPorts)) {
            System.out.println(ACTIVE_REPORT);
            while (!inputThread.join(Duration.ofMillis(HEARTBEAT_INTERVAL_MS))) {
                int missedCount = missedHeartbeatCount.incrementAndGet();
                if (missedCount == MAX_MISSED_HEARTBEATS) {
                    System.out.println("the state thread was silent for " + missedCount * HEARTBEAT_INTERVAL_MS
                            + " ms, so connectionCount=" + frozenConnections.disconnectClients() + " were closed");
                } else if (missedCount > MAX_MISSED_HEARTBEATS) {
                    frozenConnections.resetConnections();
                } else {
                    frozenConnections.releaseSockets();
                }
            }
        } catch (IOException failure) {
            System.out.println("this system forbids access to the broker's sockets, so clients will wait for their"
                    + " timeouts if it freezes: " + failure.getMessage());
            inputThread.join();
        }
        OrphanedConnections.resetConnections(countsByConnection.keySet().stream()
                .map(ConnectionAddresses::parseText)
                .toList());
    }

    private void readInput() {
        try {
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                    .lines()
                    .forEach(this::handleLine);
            exitReporter.sendReport();
        } finally {
            firstLine.complete(false);
        }
    }

    private void handleLine(String line) {
        firstLine.complete(true);
        if (line.startsWith(OPENED_PREFIX)) {
            countsByConnection.merge(line.substring(OPENED_PREFIX.length()), 1, Integer::sum);
        } else if (line.startsWith(CLOSED_PREFIX)) {
            countsByConnection.computeIfPresent(
                    line.substring(CLOSED_PREFIX.length()), (_, count) -> count == 1 ? null : count - 1);
        } else if (line.startsWith(EXIT_REPORT_PREFIX)) {
            exitReporter.setReport(line.substring(EXIT_REPORT_PREFIX.length()));
        } else if (line.startsWith(CONTROLLER_PREFIX)) {
            exitReporter.putController(line.substring(CONTROLLER_PREFIX.length()));
        } else {
            missedHeartbeatCount.set(0);
        }
    }
}
