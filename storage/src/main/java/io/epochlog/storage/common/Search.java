package io.epochlog.storage.common;

import java.util.function.IntPredicate;

/** Binary search over indexes. */
public final class Search {
    private Search() {}

    /** Returns the length of the prefix of {@code [0, size)} that satisfies {@code condition}. */
    public static int countPrefix(int size, IntPredicate condition) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
