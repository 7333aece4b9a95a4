package io.epochlog.launcher;

/** Whether node processes outlive the JVM that starts them. */
public enum ProcessLifetime {
    /** The kernel kills the nodes when this JVM exits, even if it is killed itself. */
    ATTACHED,
    /** The nodes run until they are stopped. */
    DETACHED
}
