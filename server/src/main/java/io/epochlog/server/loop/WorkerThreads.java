package io.epochlog.server.loop;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.server.os.Linux;
import java.util.function.Consumer;

/** Starts a node's threads that have no sockets. */
public record WorkerThreads(Consumer<Throwable> failureHandler) implements NodeRuntime.ThreadSource {
    /** Such a thread gets over a quarter of a contended core; with less, checkpoints fall behind on one core. */
    private static final int BACKGROUND_NICE_INCREMENT = 4;

    @Override
    public EventLoop startLoop(String threadName) {
        return ThreadLoop.createWorker(threadName, failureHandler);
    }

    @Override
    public EventLoop startBackgroundLoop(String threadName) {
        EventLoop loop = startLoop(threadName);
        loop.execute(() -> Linux.lowerThreadPriority(Linux.CALLING_THREAD_ID, BACKGROUND_NICE_INCREMENT));
        return loop;
    }
}
