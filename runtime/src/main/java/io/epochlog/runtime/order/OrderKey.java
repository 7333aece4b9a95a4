package io.epochlog.runtime.order;

/**
 * Names the state that a request changes. It is a hash, so its size does not depend on a client's strings. A collision can only
 * cause a needless refusal.
 */
public record OrderKey(long hash) {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    public static OrderKey createKey(Enum<?> kind) {
        return new OrderKey(0).addPart(kind.name());
    }

    public OrderKey addPart(long part) {
        return new OrderKey(mixPart(hash, part));
    }

    public OrderKey addPart(String part) {
        long result = mixPart(hash, part.length());
        for (int index = 0; index < part.length(); index++) {
            result = mixPart(result, part.charAt(index));
        }
        return new OrderKey(result);
    }

    private static long mixPart(long hash, long part) {
        return Long.rotateLeft((hash + part + 1) * MULTIPLIER, Integer.SIZE - 1);
    }
}
