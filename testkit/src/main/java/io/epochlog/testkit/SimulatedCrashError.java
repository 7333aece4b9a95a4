package io.epochlog.testkit;

/** Unwinds a task at the file operation chosen by {@link SimulatedDisk#crashAfterOperations}. */
public final class SimulatedCrashError extends Error {
    SimulatedCrashError() {
        super("injected crash");
    }
}
