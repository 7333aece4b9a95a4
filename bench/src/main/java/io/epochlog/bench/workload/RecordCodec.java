package io.epochlog.bench.workload;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Builds records and validates them without per-record state. Immutable.
 *
 * <p>A value is a header (producer index, sequence, intended send time, fingerprint) and a slice of a seeded byte
 * pool. The fingerprint hashes the run ID and the whole {@link RecordIdentity} and selects the slice, so two valid
 * records with equal fingerprints are byte-identical, except with probability 2^-32.
 */
public final class RecordCodec {
    public static final int HEADER_SIZE = 20;
    public static final int MAX_KEY_COUNT = 1_000_000_000;

    private static final byte[] KEY_TEMPLATE = "DOVU000000000".getBytes(StandardCharsets.US_ASCII);
    private static final int KEY_PREFIX_SIZE = 4;
    private static final int SLICE_START_COUNT = 1 << 23;
    private static final int COMPRESSIBLE_UNIT_SIZE = 64;

    private final long runHash;
    private final byte[] pool;

    public RecordCodec(Workload.Traffic traffic, String runId) {
        runHash = mixBits(runId.hashCode());
        pool = new byte[SLICE_START_COUNT + traffic.getMaxValueSize()];
        new SplittableRandom(traffic.seed()).nextBytes(pool);
        int constantSize = (int) Math.round(traffic.compressibility() * COMPRESSIBLE_UNIT_SIZE);
        for (int start = 0; start + constantSize <= pool.length; start += COMPRESSIBLE_UNIT_SIZE) {
            Arrays.fill(pool, start, start + constantSize, (byte) ' ');
        }
    }

    /** The SplitMix64 finalizer: a bijection in which every input bit affects every output bit. */
    public static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    /** Returns a container number such as {@code DOVU000001234}. */
    public static byte[] encodeKey(int keyIndex) {
        byte[] key = KEY_TEMPLATE.clone();
        int position = key.length;
        for (int remainder = keyIndex; remainder > 0; remainder /= 10) {
            key[--position] = (byte) ('0' + remainder % 10);
        }
        return key;
    }

    /** Returns a hash of {@code identity} that is never 0. */
    public int computeFingerprint(RecordIdentity identity) {
        long hash = mixBits(runHash ^ ((long) identity.producerIndex() << 32 | identity.sequence()));
        hash = mixBits(hash ^ identity.intendedTimeUs());
        hash = mixBits(hash ^ ((long) identity.keyIndex() << 32 | identity.partitionIndex()));
        int fingerprint = (int) mixBits(hash ^ identity.valueSize());
        return fingerprint == 0 ? 1 : fingerprint;
    }

    public byte[] encodeValue(RecordIdentity identity) {
        int fingerprint = computeFingerprint(identity);
        return ByteBuffer.allocate(identity.valueSize())
                .putInt(identity.producerIndex())
                .putInt(identity.sequence())
                .putLong(identity.intendedTimeUs())
                .putInt(fingerprint)
                .put(pool, getSliceStart(fingerprint), identity.valueSize() - HEADER_SIZE)
                .array();
    }

    /** Returns the record's identity, or null unless every byte is as this run wrote it to that partition. */
    public @Nullable RecordIdentity decode(int partitionIndex, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        if (key == null || value == null || value.remaining() < HEADER_SIZE) {
            return null;
        }
        int start = value.position();
        RecordIdentity identity = new RecordIdentity(
                value.getInt(start),
                value.getInt(start + 4),
                value.getLong(start + 8),
                decodeKey(key),
                partitionIndex,
                value.remaining());
        int fingerprint = value.getInt(start + 16);
        if (fingerprint != computeFingerprint(identity)) {
            return null;
        }
        int bodySize = value.remaining() - HEADER_SIZE;
        ByteBuffer expectedBody = ByteBuffer.wrap(pool, getSliceStart(fingerprint), bodySize);
        return value.slice(start + HEADER_SIZE, bodySize).equals(expectedBody) ? identity : null;
    }

    /** Returns the key index, or -1 for a malformed key. */
    private static int decodeKey(ByteBuffer key) {
        if (key.remaining() != KEY_TEMPLATE.length) {
            return -1;
        }
        int keyIndex = 0;
        for (int position = 0; position < KEY_TEMPLATE.length; position++) {
            int digit = key.get(key.position() + position) - KEY_TEMPLATE[position];
            if (digit < 0 || digit > (position < KEY_PREFIX_SIZE ? 0 : 9)) {
                return -1;
            }
            keyIndex = keyIndex * 10 + digit;
        }
        return keyIndex;
    }

    private static int getSliceStart(int fingerprint) {
        return fingerprint & (SLICE_START_COUNT - 1);
    }
}
