package io.epochlog.leakcheck;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Leak detection in child processes. Netty detects a leak only after a garbage collection, which a short test may never
 * cause. Each process therefore keeps a marker file; when the test deletes it, the process collects garbage, prints its
 * leaks and creates the file again.
 */
public final class NodeLeakCheck {
    private static final String DIRECTORY_PROPERTY = "epochlog.leak.marker.directory";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private NodeLeakCheck() {}

    /** Returns the options of a JVM that keeps its marker file in its working directory. */
    public static List<String> getJvmOptions() {
        return List.of(
                "-Dio.netty.customResourceLeakDetector=" + RecordingLeakDetector.class.getName(),
                "-D" + DIRECTORY_PROPERTY + "=.");
    }

    /** Returns once each process has printed its leaks. A process that never used Netty has no marker file. */
    public static void requestReports(Path workingDirectory, List<Long> pids) throws IOException, InterruptedException {
        List<Long> pendingPids = new ArrayList<>();
        for (long pid : pids) {
            if (Files.deleteIfExists(getMarkerFile(workingDirectory, pid))) {
                pendingPids.add(pid);
            }
        }
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!pendingPids.isEmpty()) {
            if (Instant.now().isAfter(deadline)) {
                throw new AssertionError(
                        "the leak check of pids " + pendingPids + " did not complete within " + TIMEOUT);
            }
            Thread.sleep(POLL_INTERVAL);
            pendingPids.removeIf(pid -> Files.exists(getMarkerFile(workingDirectory, pid))
                    || ProcessHandle.of(pid).isEmpty());
        }
    }

    /** Returns whether {@code logFile}, the error output of a process, reports a leak. */
    public static boolean hasLeakReport(Path logFile) throws IOException {
        try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
            return lines.anyMatch(line -> line.contains(RecordingLeakDetector.REPORT_PREFIX));
        }
    }

    /** Does nothing in the test JVM, which {@link LeakCheckExtension} checks. */
    static void startResponder() {
        String directory = System.getProperty(DIRECTORY_PROPERTY);
        if (directory != null) {
            Path markerFile =
                    getMarkerFile(Path.of(directory), ProcessHandle.current().pid());
            Thread.ofPlatform().name("leak-check").daemon().start(() -> serveRequests(markerFile));
        }
    }

    private static void serveRequests(Path markerFile) {
        try {
            Files.write(markerFile, new byte[0]);
            while (true) {
                Thread.sleep(POLL_INTERVAL);
                if (!Files.exists(markerFile)) {
                    RecordingLeakDetector.collectLeaks();
                    Files.write(markerFile, new byte[0]);
                }
            }
        } catch (IOException | InterruptedException e) {
            System.err.println(RecordingLeakDetector.REPORT_PREFIX + "the check failed: " + e);
        }
    }

    private static Path getMarkerFile(Path directory, long pid) {
        return directory.resolve("leak-check-" + pid);
    }
}
