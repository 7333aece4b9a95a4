package io.epochlog.server.os;

import java.util.List;

/**
 * The threads of the JVM's optimizing compiler. A failover or a burst runs new code paths, and compiling them would take
 * one of a broker's two cores exactly when it needs both (journal/failover-speed.md).
 */
public final class CompilerThreads {
    /** Such a thread gets a sixth of a contended core. */
    static final int NICE_INCREMENT = 7;

    private CompilerThreads() {}

    /** Affects the threads that exist, which with -XX:-UseDynamicNumberOfCompilerThreads are all. */
    public static void lowerPriority() {
        listThreadIds().forEach(threadId -> Linux.lowerThreadPriority(threadId, NICE_INCREMENT));
    }

    static List<Integer> listThreadIds() {
        return NativeThreads.listThreadIds("C2 Compiler");
    }
}
