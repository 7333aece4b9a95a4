package io.epochlog.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;

/** Accumulates the resource usage of one node from samples of /proc. Owned by the thread that runs the benchmark. */
public final class ProcessMonitor {
    /** Linux's USER_HZ. */
    private static final int TICKS_PER_SECOND = 100;

    /** The index of utime among the fields of /proc/PID/stat after the command name; stime follows it. */
    private static final int USER_TIME_FIELD_INDEX = 11;

    private long lastPid = -1;
    private long lastUserTicks;
    private long lastSystemTicks;
    private long totalUserTicks;
    private long totalSystemTicks;
    private long peakRssBytes;
    private boolean isStarted;

    /** The first sample sets the baseline. A process first seen later is counted from its start. */
    public void sample(OptionalLong pid) {
        pid.ifPresent(this::sampleProcess);
        isStarted = true;
    }

    private void sampleProcess(long pid) {
        String[] fields;
        try {
            String line = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
            fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
        } catch (IOException _) {
            return; // The process has exited.
        }
        long userTicks = Long.parseLong(fields[USER_TIME_FIELD_INDEX]);
        long systemTicks = Long.parseLong(fields[USER_TIME_FIELD_INDEX + 1]);
        if (isStarted) {
            totalUserTicks += userTicks - (pid == lastPid ? lastUserTicks : 0);
            totalSystemTicks += systemTicks - (pid == lastPid ? lastSystemTicks : 0);
        }
        lastPid = pid;
        lastUserTicks = userTicks;
        lastSystemTicks = systemTicks;
        peakRssBytes = Math.max(
                peakRssBytes,
                1024 * Long.parseLong(readStatusField(pid, "VmRSS").orElse("0")));
    }

    public ProcessUsage getUsage(double cpuTimeScale) {
        return new ProcessUsage(
                cpuTimeScale * (totalUserTicks + totalSystemTicks) / TICKS_PER_SECOND,
                cpuTimeScale * totalUserTicks / TICKS_PER_SECOND,
                peakRssBytes);
    }

    /** Returns the first word of a field of /proc/PID/status, or empty if the process has exited. */
    public static Optional<String> readStatusField(long pid, String name) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
                    .filter(line -> line.startsWith(name + ":"))
                    .map(line -> line.split("\\s+", -1)[1])
                    .findFirst();
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
