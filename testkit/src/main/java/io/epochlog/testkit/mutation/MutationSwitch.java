package io.epochlog.testkit.mutation;

import java.util.Objects;

/** Selects the mutation that the patched classes of one {@link MutantLoader} execute. */
public final class MutationSwitch {
    private static final ThreadLocal<String> THREAD_MUTATION_NAME = new ThreadLocal<>();
    private static volatile String enabledMutationName = "";

    private MutationSwitch() {}

    public static void enableMutation(String mutationName) {
        enabledMutationName = mutationName;
    }

    /** Overrides {@link #enableMutation} on the current thread. */
    public static void enableThreadMutation(String mutationName) {
        THREAD_MUTATION_NAME.set(mutationName);
    }

    public static boolean isEnabled(String mutationName) {
        return Objects.requireNonNullElse(THREAD_MUTATION_NAME.get(), enabledMutationName)
                .equals(mutationName);
    }
}
