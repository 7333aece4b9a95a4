package io.epochlog.leakcheck;

import io.netty.util.ResourceLeakDetector;
import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Netty's leak detector without sampling: it tracks every buffer, and records each one that becomes unreachable before
 * its release. The system property {@code io.netty.customResourceLeakDetector} installs it. Thread-safe.
 */
public final class RecordingLeakDetector extends ResourceLeakDetector<Object> {
    static final String REPORT_PREFIX = "LEAK: ";

    private static final List<RecordingLeakDetector> DETECTORS = new CopyOnWriteArrayList<>();
    private static final BlockingQueue<String> REPORTS = new LinkedBlockingQueue<>();

    static {
        // Higher levels also record a stack trace for each access, which would slow the nodes of fault tests.
        setLevel(Level.SIMPLE);
        NodeLeakCheck.startResponder();
    }

    /** Netty calls this constructor, once for each type of resource. */
    public RecordingLeakDetector(Class<?> resourceType, int unusedSamplingInterval) {
        super(resourceType, 1);
        DETECTORS.add(this);
    }

    /** Netty logs an error unless this obsolete constructor exists too. */
    public RecordingLeakDetector(Class<?> resourceType, int unusedSamplingInterval, long unusedMaxActive) {
        this(resourceType, unusedSamplingInterval);
    }

    /** Runs the garbage collector, and returns the leaks that were detected since the previous call. */
    static List<String> collectLeaks() throws InterruptedException {
        if (DETECTORS.isEmpty()) {
            return List.of();
        }
        // References are enqueued asynchronously, but those of one collection precede those of the next.
        collectGarbage();
        collectGarbage();
        for (RecordingLeakDetector detector : DETECTORS) {
            // Netty polls its reference queue only when it starts to track a resource.
            Object resource = new Object();
            detector.trackForcibly(resource).close(resource);
        }
        List<String> reports = new ArrayList<>();
        REPORTS.drainTo(reports);
        return reports;
    }

    private static void collectGarbage() throws InterruptedException {
        ReferenceQueue<Object> queue = new ReferenceQueue<>();
        Reference<Object> sentinel = new PhantomReference<>(new Object(), queue);
        try {
            do {
                System.gc();
            } while (queue.remove(1_000) == null);
        } finally {
            Reference.reachabilityFence(sentinel);
        }
    }

    /** The default depends on the log level, and some tests turn logging off. */
    @Override
    protected boolean needReport() {
        return true;
    }

    @Override
    protected void reportTracedLeak(String resourceType, String records) {
        String report = REPORT_PREFIX + resourceType + " was garbage-collected before its release." + records;
        REPORTS.add(report);
        System.err.println(report);
    }

    @Override
    protected void reportUntracedLeak(String resourceType) {
        reportTracedLeak(resourceType, "");
    }
}
