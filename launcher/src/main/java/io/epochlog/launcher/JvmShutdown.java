package io.epochlog.launcher;

/** Detects that this JVM is running its shutdown hooks, for example after SIGINT. */
public final class JvmShutdown {
    private JvmShutdown() {}

    public static boolean isInProgress() {
        try {
            // Removing an unregistered hook has no effect, but fails once the shutdown has begun.
            Runtime.getRuntime().removeShutdownHook(new Thread(() -> {}));
            return false;
        } catch (IllegalStateException e) {
            return true;
        }
    }
}
