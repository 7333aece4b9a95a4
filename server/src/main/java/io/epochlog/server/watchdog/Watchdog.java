package io.epochlog.server.watchdog;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.server.loop.CloseOrder;
import io.epochlog.server.peer.ExitReportDecoder;
import io.netty.channel.Channel;
import java.io.BufferedWriter;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The broker's end of its {@link WatchdogProcess}. It sends the state thread's heartbeats, the list of client
 * connections, and the exit report with its recipients through a pipe, and logs what the process reports. No caller blocks.
 */
public final class Watchdog {
    private static final Logger LOGGER = LoggerFactory.getLogger(Watchdog.class);
    /** Reached only if the process stops reading. Further lines are then dropped. */
    private static final int MAX_QUEUED_LINES = 100_000;

    /** When a group's members reconnect, each connection would otherwise wake the pipe's thread and the process. */
    private static final long MIN_FLUSH_INTERVAL_MS = 10;

    private static final long MAX_LOOP_STALL_MS = 500;
    private static final long MIN_RESTART_DELAY_MS = 1_000;
    private static final long MAX_RESTART_DELAY_MS = 60_000;

    /** Their options are the broker's. The watchdog would bind the same JMX port, or select two collectors. */
    private static final Set<String> JVM_OPTION_VARIABLES =
            Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

    /** Confined to the state thread. */
    private final Map<Channel, String> connections = new HashMap<>();

    /** The input of the current process. Replaced and filled on the state thread. */
    private BlockingQueue<String> lines = new LinkedBlockingQueue<>(MAX_QUEUED_LINES);

    /** Confined to the state thread. */
    private final Map<Integer, String> linesByControllerId = new HashMap<>();

    private final String exitReportLine;
    private volatile boolean active;

    public Watchdog(ExitReport exitReport) {
        exitReportLine = WatchdogProcess.EXIT_REPORT_PREFIX
                + HexFormat.of().formatHex(ExitReportDecoder.encodeReport(exitReport));
    }

    /** Starts the process in the background, and again whenever it ends. A failure is logged, and the broker runs without it. */
    public void startProcess(
            EventLoop stateLoop, LongSupplier otherLoopStallMs, List<Integer> kafkaPorts, Metrics metrics) {
        metrics.registerGauge(
                "watchdog_active",
                "1 while the watchdog can disconnect the clients of a frozen broker.",
                () -> active ? 1 : 0);
        stateLoop.execute(() -> stateLoop.repeatEveryMs(WatchdogProcess.HEARTBEAT_INTERVAL_MS, () -> {
            // Most clients depend on every shard, so one frozen shard counts as a frozen broker.
            if (otherLoopStallMs.getAsLong() < MAX_LOOP_STALL_MS) {
                lines.offer(WatchdogProcess.HEARTBEAT);
            }
        }));
        startAttempt(stateLoop, kafkaPorts, MIN_RESTART_DELAY_MS);
    }

    /** Returns what reports the connection's close. Both run on the state thread. */
    public Runnable trackConnection(Channel channel) {
        if (channel.localAddress() instanceof InetSocketAddress localAddress
                && channel.remoteAddress() instanceof InetSocketAddress clientAddress) {
            String connection = new ConnectionAddresses(localAddress, clientAddress).formatText();
            connections.put(channel, connection);
            lines.offer(WatchdogProcess.OPENED_PREFIX + connection);
            return () -> lines.offer(WatchdogProcess.CLOSED_PREFIX + connections.remove(channel));
        }
        return () -> {};
    }

    /** Makes {@code address} a recipient of the exit report. Runs on the state thread. */
    public void trackController(int controllerId, InetSocketAddress address) {
        String line =
                WatchdogProcess.CONTROLLER_PREFIX + controllerId + " " + ConnectionAddresses.formatAddress(address);
        if (!line.equals(linesByControllerId.put(controllerId, line))) {
            lines.offer(line);
        }
    }

    private void startAttempt(EventLoop stateLoop, List<Integer> kafkaPorts, long restartDelayMs) {
        Thread.ofPlatform().daemon().name("watchdog").start(() -> {
            try {
                runProcess(stateLoop, kafkaPorts);
                LOGGER.warn("The watchdog has ended, and starts again after delayMs={}", restartDelayMs);
            } catch (IOException failure) {
                LOGGER.warn("Cannot start the watchdog: {}", failure.getMessage());
            }
            active = false;
            stateLoop.execute(() -> stateLoop.scheduleMs(
                    restartDelayMs,
                    () -> startAttempt(stateLoop, kafkaPorts, Math.min(2 * restartDelayMs, MAX_RESTART_DELAY_MS))));
        });
    }

    /** Blocks until the process has ended. */
    private void runProcess(EventLoop stateLoop, List<Integer> kafkaPorts) throws IOException {
        Process process = createProcessBuilder(kafkaPorts).start();
        SocketCalls.allowDescriptorAccess(process.pid());
        BlockingQueue<String> processLines = new LinkedBlockingQueue<>(MAX_QUEUED_LINES);
        stateLoop.execute(() -> {
            lines = processLines;
            lines.offer(exitReportLine);
            linesByControllerId.values().forEach(lines::offer);
            connections.values().forEach(connection -> lines.offer(WatchdogProcess.OPENED_PREFIX + connection));
        });
        Thread pipeThread =
                Thread.ofPlatform().daemon().name("watchdog-pipe").start(() -> writeLines(process, processLines));
        Runnable duplicateCloser = CloseOrder.closeInputFirstAtExit(process);
        process.inputReader().lines().forEach(this::handleReport);
        duplicateCloser.run();
        pipeThread.interrupt();
    }

    private static ProcessBuilder createProcessBuilder(List<Integer> kafkaPorts) {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xms8m",
                        "-Xmx256m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:-UsePerfData",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        Path.of(URI.create(WatchdogProcess.class
                                        .getProtectionDomain()
                                        .getCodeSource()
                                        .getLocation()
                                        .toString()))
                                .toString(),
                        WatchdogProcess.class.getName(),
                        Long.toString(ProcessHandle.current().pid()),
                        kafkaPorts.stream().map(String::valueOf).collect(Collectors.joining(",")))
                // It outlives the broker, and must not keep the data volume from being unmounted.
                .directory(new File("/"))
                .redirectErrorStream(true);
        builder.environment().keySet().removeAll(JVM_OPTION_VARIABLES);
        return builder;
    }

    /** Never closes the pipe, because the watchdog would report this process's exit. The JDK closes it after the watchdog's. */
    private static void writeLines(Process process, BlockingQueue<String> lines) {
        BufferedWriter writer = process.outputWriter();
        try {
            while (true) {
                String line = lines.take();
                writer.write(line);
                writer.newLine();
                if (lines.isEmpty()) {
                    writer.flush();
                    if (!line.equals(WatchdogProcess.HEARTBEAT)) {
                        Thread.sleep(MIN_FLUSH_INTERVAL_MS);
                    }
                }
            }
        } catch (IOException | InterruptedException failure) {
            LOGGER.debug("The pipe to the watchdog is closed", failure);
        }
    }

    private void handleReport(String report) {
        if (report.equals(WatchdogProcess.ACTIVE_REPORT)) {
            active = true;
            LOGGER.info("The watchdog is active");
        } else {
            LOGGER.warn("Watchdog: {}", report);
        }
    }
}
