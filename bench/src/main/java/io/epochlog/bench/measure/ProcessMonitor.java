package io.epochlog.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** Accumulates the resource usage of one node from samples of /proc. Owned by the thread that runs the benchmark. */
public final class ProcessMonitor {
    private long lastPid = -1;
    private Duration lastCpuTime = Duration.ZERO;
    private Duration totalCpuTime = Duration.ZERO;
    private long peakRssBytes;
    private boolean isStarted;

    /** The first sample sets the baseline. A process first seen later is counted from its start. */
    public void sample(OptionalLong pid) {
        pid.ifPresent(this::sampleProcess);
        isStarted = true;
    }

    private void sampleProcess(long pid) {
        ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .ifPresent(cpuTime -> {
                    if (isStarted) {
                        totalCpuTime = totalCpuTime.plus(pid == lastPid ? cpuTime.minus(lastCpuTime) : cpuTime);
                    }
                    lastPid = pid;
                    lastCpuTime = cpuTime;
                    peakRssBytes = Math.max(
                            peakRssBytes,
                            1024 * Long.parseLong(readStatusField(pid, "VmRSS").orElse("0")));
                });
    }

    public ProcessUsage getUsage(double cpuTimeScale) {
        return new ProcessUsage(cpuTimeScale * totalCpuTime.toNanos() / 1e9, peakRssBytes);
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
