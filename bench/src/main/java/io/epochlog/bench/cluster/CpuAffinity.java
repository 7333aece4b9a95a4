package io.epochlog.bench.cluster;

import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.measure.ProcessMonitor;
import io.epochlog.launcher.ExternalCommand;
import io.epochlog.launcher.LauncherException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Keeps this process, and the processes that it starts, off the brokers' CPUs until closed. */
public final class CpuAffinity implements AutoCloseable {
    private static final int MAX_CPU_INDEX = 8191;
    /** taskset fails if a thread exits while it iterates over them, and thousands exit after a run. */
    private static final int MAX_ATTEMPT_COUNT = 50;

    private static final long RETRY_DELAY_NANOS = 100_000_000;

    private final BitSet originalCpus = getAllowedCpus();
    private final boolean isChanged;

    /** {@code brokerCpus} holds one CPU list per broker; an empty list changes nothing. */
    public CpuAffinity(List<String> brokerCpus) {
        isChanged = !brokerCpus.isEmpty();
        BitSet remainingCpus = (BitSet) originalCpus.clone();
        for (String cpuList : brokerCpus) {
            BitSet cpus = parseCpuList(cpuList);
            if (!cpus.stream().allMatch(originalCpus::get)) {
                throw new BenchException("broker CPUs " + cpuList + " are not all available; available: "
                        + formatCpuList(originalCpus.stream()));
            }
            remainingCpus.andNot(cpus);
        }
        if (remainingCpus.isEmpty()) {
            throw new BenchException("broker CPUs " + String.join(":", brokerCpus) + " leave no CPU for the clients");
        }
        if (isChanged) {
            setAllowedCpus(remainingCpus);
        }
    }

    /** Returns one CPU list per broker, taking the lowest available CPUs. */
    public static List<String> allocateCpus(int brokerCount, int coresPerBroker) {
        BitSet cpus = getAllowedCpus();
        if (coresPerBroker < 1 || (long) brokerCount * coresPerBroker >= cpus.cardinality()) {
            throw new BenchException("cannot give " + brokerCount + " brokers " + coresPerBroker
                    + " cores each and leave one for the clients: " + cpus.cardinality() + " CPUs are available");
        }
        return IntStream.range(0, brokerCount)
                .mapToObj(index -> formatCpuList(
                        cpus.stream().skip((long) index * coresPerBroker).limit(coresPerBroker)))
                .toList();
    }

    /** Returns the CPUs that this process may use. */
    static String getCurrentCpuList() {
        return formatCpuList(getAllowedCpus().stream());
    }

    @Override
    public void close() {
        if (isChanged) {
            setAllowedCpus(originalCpus);
        }
    }

    static BitSet parseCpuList(String cpuList) {
        BitSet cpus = new BitSet();
        for (String range : cpuList.split(",", -1)) {
            String[] bounds = range.split("-", -1);
            boolean isWellFormed = range.matches("\\d{1,4}(-\\d{1,4})?");
            int first = isWellFormed ? Integer.parseInt(bounds[0]) : 0;
            int last = isWellFormed ? Integer.parseInt(bounds[bounds.length - 1]) : -1;
            if (first > last || last > MAX_CPU_INDEX) {
                throw new BenchException("invalid CPU list '" + cpuList + "'; expected a list such as 0-1 or 0,2");
            }
            cpus.set(first, last + 1);
        }
        return cpus;
    }

    private static BitSet getAllowedCpus() {
        return parseCpuList(
                ProcessMonitor.readStatusField(ProcessHandle.current().pid(), "Cpus_allowed_list")
                        .orElse("0-" + (Runtime.getRuntime().availableProcessors() - 1)));
    }

    private static void setAllowedCpus(BitSet cpus) {
        String[] command = {
            "taskset",
            "-a",
            "-c",
            "-p",
            formatCpuList(cpus.stream()),
            Long.toString(ProcessHandle.current().pid())
        };
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                ExternalCommand.runChecked(command);
                return;
            } catch (LauncherException e) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_DELAY_NANOS);
            }
        }
    }

    private static String formatCpuList(IntStream cpus) {
        return cpus.mapToObj(Integer::toString).collect(Collectors.joining(","));
    }
}
