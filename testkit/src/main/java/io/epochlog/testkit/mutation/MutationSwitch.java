package io.epochlog.testkit.mutation;

/** Selects the mutation that the patched classes of one {@link MutantLoader} execute. */
public final class MutationSwitch {
    private static volatile String enabledMutationName = "";

    private MutationSwitch() {}

    public static void enableMutation(String mutationName) {
        enabledMutationName = mutationName;
    }

    public static boolean isEnabled(String mutationName) {
        return enabledMutationName.equals(mutationName);
    }
}
