package io.epochlog.server.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DataPathThreadsTest {
    private static final Path SCHEDULER_FILE = Path.of("/proc/thread-self/sched");

    @Test
    void shortensTheSliceButKeepsThePriorityAndTheSliceOfNewThreads() throws Exception {
        int[] kernelVersion = Pattern.compile("\\D+")
                .splitAsStream(System.getProperty("os.version"))
                .limit(2)
                .mapToInt(Integer::parseInt)
                .toArray();
        assumeTrue(Arrays.compare(kernelVersion, new int[] {6, 12}) >= 0 && Files.exists(SCHEDULER_FILE));
        long defaultSliceNanos = readSchedulerValue("se.slice");

        List<Long> slicesNanos = callOnThread("network-0", () -> {
            Linux.lowerThreadPriority(Linux.CALLING_THREAD_ID, 1);
            long expectedPriority = readSchedulerValue("prio");
            DataPathThreads.shortenTimeSlices();
            assertThat(readSchedulerValue("prio")).isEqualTo(expectedPriority);
            return List.of(
                    readSchedulerValue("se.slice"), callOnThread("worker", () -> readSchedulerValue("se.slice")));
        });

        assertThat(slicesNanos).containsExactly(600_000L, defaultSliceNanos);
        assertThat(readSchedulerValue("se.slice")).isEqualTo(defaultSliceNanos);
    }

    private static <T> T callOnThread(String threadName, Callable<T> task) throws Exception {
        FutureTask<T> result = new FutureTask<>(task);
        Thread.ofPlatform().name(threadName).start(result);
        return result.get();
    }

    private static long readSchedulerValue(String key) throws IOException {
        return Files.readAllLines(SCHEDULER_FILE).stream()
                .filter(line -> line.startsWith(key + " "))
                .mapToLong(line ->
                        Long.parseLong(line.substring(line.indexOf(':') + 1).strip()))
                .findFirst()
                .orElseThrow();
    }
}
