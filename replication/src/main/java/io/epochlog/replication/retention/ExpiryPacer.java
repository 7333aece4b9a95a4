package io.epochlog.replication.retention;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Limits the expiries that a broker commits, because each is a metadata record that every broker persists. */
public final class ExpiryPacer {
    /** An expiry is urgent once a partition exceeds its limit by this fraction of the limit. */
    private static final long TOLERANCE_DIVISOR = 32;

    private static final int MAX_CLUSTER_EXPIRIES_PER_ROUND = 1_000;

    private ExpiryPacer() {}

    /** Returns the age or size above which an expiry under {@code limit} is urgent, or -1 for no limit. */
    public static long addTolerance(long limit) {
        return limit < 0 ? -1 : limit + Math.min(limit / TOLERANCE_DIVISOR, Long.MAX_VALUE - limit);
    }

    /** Returns the first of {@code dueExpiries}, and the urgent ones up to this broker's share of the cluster's limit. */
    public static <T> List<T> selectExpiries(List<T> dueExpiries, Predicate<T> isUrgent, int brokerCount) {
        int maxCount = Math.max(2, MAX_CLUSTER_EXPIRIES_PER_ROUND / brokerCount);
        List<T> selected = new ArrayList<>();
        for (T expiry : dueExpiries) {
            if (selected.isEmpty() || (selected.size() < maxCount && isUrgent.test(expiry))) {
                selected.add(expiry);
            }
        }
        return selected;
    }
}
