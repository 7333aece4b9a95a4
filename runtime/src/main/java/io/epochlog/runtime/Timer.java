package io.epochlog.runtime;

/** A scheduled task of an {@link EventLoop}. */
public interface Timer {
    /** Prevents the task from running, unless it has run. Call on the loop that scheduled it. */
    void cancel();
}
