package io.epochlog.metadata;

import java.util.concurrent.TimeUnit;

/**
 * R16: each recovery of the metadata from the brokers begins a generation. It forms the high bits of every counter, so
 * the new values exceed those that the lost controllers issued, including ones that no surviving node has seen.
 */
public final class Generations {
    /** Leader epochs have 31 bits. */
    public static final int MAX_GENERATION = 126;

    /**
     * A forced election increases the epoch by this much, and a recovery presumably does. So the epoch of a consumer shows the leader of a
     * restored backup whether its history can have lost records of that backup.
     */
    public static final int FORCED_EPOCH_INCREMENT = 1_024;

    private static final int EPOCH_BITS = 24;
    private static final int INCARNATION_BITS = 32;
    private static final int INDEX_BITS = 40;
    private static final int PRODUCER_ID_BITS = 48;

    private Generations() {}

    /** Also applies to Raft terms. */
    public static int getFirstEpoch(int generation) {
        return generation << EPOCH_BITS;
    }

    /**
     * Returns the lowest epoch above {@code lowerEpoch} whose low bits are the seconds of {@code wallClockMs}. Two histories that began with
     * one backup can repeat a generation, so only the clock distinguishes their epochs. Half of the generation remains for elections.
     */
    public static long selectEpochAbove(int lowerEpoch, long wallClockMs) {
        long epoch = getFirstEpoch(extractFromEpoch(lowerEpoch))
                + Math.floorMod(TimeUnit.MILLISECONDS.toSeconds(wallClockMs), 1L << (EPOCH_BITS - 1));
        return epoch > lowerEpoch ? epoch : epoch + (1L << EPOCH_BITS);
    }

    /** Also applies to barriers. */
    public static long getFirstIndex(int generation) {
        return (long) generation << INDEX_BITS;
    }

    public static long getFirstProducerId(int generation) {
        return (long) generation << PRODUCER_ID_BITS;
    }

    /** Returns the incarnation of every broker and ISR member in a recovered image. No process ever has it. */
    public static long getRecoveredIncarnation(int generation) {
        return (long) generation << INCARNATION_BITS;
    }

    public static boolean isRecoveredIncarnation(long incarnation) {
        return incarnation > 0 && incarnation == getRecoveredIncarnation(extractFromIncarnation(incarnation));
    }

    public static int extractFromEpoch(int epoch) {
        return epoch >> EPOCH_BITS;
    }

    public static int extractFromIncarnation(long incarnation) {
        return (int) (incarnation >> INCARNATION_BITS);
    }

    public static int extractFromIndex(long index) {
        return (int) (index >> INDEX_BITS);
    }
}
