package io.epochlog.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A process that may have been started by another launcher. {@code startToken} combines the kernel's boot ID with
 * the start time in clock ticks, so a recycled pid never matches, regardless of reboots and clock adjustments.
 */
record NodeProcess(long pid, String startToken) {
    /** Indexes into /proc/PID/stat, counted from the field after the command name. */
    private static final int STATE_INDEX = 0;

    private static final int THREAD_COUNT_INDEX = 17;
    private static final int START_TIME_INDEX = 19;

    private static final String TCP_STATE_LISTEN = "0A";
    private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(60);

    /** Returns the process that currently has {@code pid}. Its token matches nothing if it has already exited. */
    static NodeProcess identifyProcess(long pid) {
        return new NodeProcess(
                pid, readStat(pid).map(NodeProcess::formatStartToken).orElse(""));
    }

    /** Sends SIGTERM, and SIGKILL to the processes that have not exited after the timeout. */
    static void stopAll(List<NodeProcess> processes) {
        for (NodeProcess process : processes) {
            process.sendSignal("TERM");
            if (process.isPaused()) {
                process.sendSignal("CONT");
            }
        }
        Polling.waitUntil(GRACEFUL_STOP_TIMEOUT, () -> processes.stream().noneMatch(NodeProcess::isRunning));
        killAll(processes);
    }

    /** Sends SIGKILL to all processes, then waits for their exit. */
    static void killAll(List<NodeProcess> processes) {
        processes.stream()
                .filter(NodeProcess::isRunning)
                .forEach(process -> ProcessHandle.of(process.pid()).ifPresent(ProcessHandle::destroyForcibly));
        if (!Polling.waitUntil(SIGNAL_TIMEOUT, () -> processes.stream().noneMatch(NodeProcess::isRunning))) {
            throw new LauncherException("pids %s are still running %d s after SIGKILL"
                    .formatted(
                            processes.stream()
                                    .filter(NodeProcess::isRunning)
                                    .map(NodeProcess::pid)
                                    .toList(),
                            SIGNAL_TIMEOUT.toSeconds()));
        }
    }

    void pauseProcess() {
        sendSignal("STOP");
        if (!Polling.waitUntil(SIGNAL_TIMEOUT, this::isPaused)) {
            throw new LauncherException(
                    "pid %d is not stopped %d s after SIGSTOP".formatted(pid, SIGNAL_TIMEOUT.toSeconds()));
        }
    }

    /** A zombie counts as running until its last thread has exited, because only then are its ports released. */
    boolean isRunning() {
        return readStat(pid)
                .filter(stat -> formatStartToken(stat).equals(startToken))
                .filter(stat ->
                        !"ZX".contains(stat.get(STATE_INDEX)) || Integer.parseInt(stat.get(THREAD_COUNT_INDEX)) > 1)
                .isPresent();
    }

    boolean isPaused() {
        return isRunning()
                && readStat(pid)
                        .filter(stat -> stat.get(STATE_INDEX).equals("T"))
                        .isPresent();
    }

    /** Sends a signal such as {@code TERM} or {@code STOP}; does nothing if the process has exited. */
    void sendSignal(String signalName) {
        if (isRunning()) {
            ExternalCommand.Result result = ExternalCommand.runCommand("sh", "-c", "kill -s " + signalName + " " + pid);
            if (result.exitCode() != 0 && isRunning()) {
                throw new LauncherException(
                        "cannot send SIG%s to pid %d: %s".formatted(signalName, pid, result.output()));
            }
        }
    }

    /** Returns whether this process, as opposed to any other, listens on all of {@code ports}. */
    boolean isListening(List<Integer> ports) {
        try {
            Map<String, Integer> portsBySocket = new HashMap<>();
            readListeningSockets("tcp", portsBySocket);
            readListeningSockets("tcp6", portsBySocket);
            Set<Integer> missingPorts = new HashSet<>(ports);
            if (!portsBySocket.values().containsAll(missingPorts)) {
                return false;
            }
            try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
                descriptors.forEach(descriptor -> missingPorts.remove(portsBySocket.get(readLink(descriptor))));
            }
            return missingPorts.isEmpty();
        } catch (IOException | UncheckedIOException e) {
            // The process exited during the scan; the caller sees that through isRunning.
            return false;
        }
    }

    private void readListeningSockets(String tableName, Map<String, Integer> portsBySocket) throws IOException {
        Path table = Path.of("/proc/" + pid + "/net/" + tableName);
        if (!Files.exists(table)) {
            return;
        }
        // The kernel lists listening sockets first, so a large connection table is not read.
        try (Stream<String> lines = Files.lines(table)) {
            lines.skip(1)
                    .map(line -> line.trim().split("\\s+", -1))
                    .takeWhile(fields -> fields[3].equals(TCP_STATE_LISTEN))
                    .forEach(fields -> portsBySocket.put(
                            "socket:[" + fields[9] + "]",
                            Integer.parseInt(fields[1].substring(fields[1].indexOf(':') + 1), 16)));
        }
    }

    /** Returns an empty string for a descriptor that was closed after the directory listing. */
    private static String readLink(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException e) {
            return "";
        }
    }

    private static Optional<List<String>> readStat(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
            return Optional.of(List.of(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static String formatStartToken(List<String> stat) {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).trim() + ":"
                    + stat.get(START_TIME_INDEX);
        } catch (IOException e) {
            throw new LauncherException("cannot read the kernel's boot ID", e);
        }
    }
}
