package io.epochlog.storage.common;

import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/** Locates a single flipped bit from a CRC-32C mismatch. */
public final class BitErrors {
    private static final int POLYNOMIAL = 0x82F63B78;

    private BitErrors() {}

    /**
     * Returns the index of the bit, among the last {@code sizeBytes} of the checksummed data, whose flip changes the checksum
     * by {@code checksumDifference} (an XOR), or -1. Bit 0 is the least significant bit of the first of those bytes. Other
     * damage yields an index with a probability of {@code sizeBytes / 2^29}, so callers need a second check.
     */
    public static long findFlippedBit(int checksumDifference, long sizeBytes) {
        int register = checksumDifference;
        for (long bitIndex = sizeBytes * Byte.SIZE - 1; bitIndex >= 0; bitIndex--) {
            // One step of the CRC register, backwards.
            register = register < 0 ? ((register ^ POLYNOMIAL) << 1) | 1 : register << 1;
            if (register == 1) {
                return bitIndex;
            }
        }
        return -1;
    }

    /** Tries each bit of the first {@code sizeBytes}, and keeps the first flip after which {@code isIntact} holds, if any. */
    public static boolean correctFlippedBit(ByteBuffer bytes, int sizeBytes, BooleanSupplier isIntact) {
        for (int bitIndex = 0; bitIndex < sizeBytes * Byte.SIZE; bitIndex++) {
            flipBit(bytes, bitIndex);
            if (isIntact.getAsBoolean()) {
                return true;
            }
            flipBit(bytes, bitIndex);
        }
        return false;
    }

    public static void flipBit(ByteBuffer bytes, long bitIndex) {
        int position = (int) (bitIndex / Byte.SIZE);
        bytes.put(position, (byte) (bytes.get(position) ^ (1 << (bitIndex % Byte.SIZE))));
    }
}
