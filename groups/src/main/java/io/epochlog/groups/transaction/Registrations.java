package io.epochlog.groups.transaction;

import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * R15: keeps the registrations of one offsets partition within their heap limit, by removing idle ones and then refusing
 * more. New transactional IDs are refused first, so that the existing ones can still begin transactions. Group thread only.
 */
final class Registrations {
    private static final long MAX_IDLE_MS = TimeUnit.DAYS.toMillis(7);

    /** Some applications, such as Flink, use a new transactional ID for each transaction. */
    private static final long MAX_IDLE_MS_AT_LIMIT = TimeUnit.HOURS.toMillis(1);

    private static final int NEW_ID_PERCENT = 75;

    private final EventLoop clock;
    private final RecordTable<String, ProducerRegistration> table;
    private final TransactionHost host;
    private final Map<Long, String> idsByTransactionOwner = new HashMap<>();
    private final long loadWallClockMs;
    private final long loadMonotonicMs;

    Registrations(EventLoop clock, RecordTable<String, ProducerRegistration> table, TransactionHost host) {
        this.clock = clock;
        this.table = table;
        this.host = host;
        loadWallClockMs = clock.getWallClockMs();
        loadMonotonicMs = clock.getMonotonicMs();
        table.sortValues(Comparator.comparingLong(ProducerRegistration::updateTimeMs));
        table.getValues().forEach(this::addToIndex);
    }

    /** Finds the registration whose latest transaction has {@code producerId}. */
    @Nullable
    ProducerRegistration findByTransactionOwner(long producerId) {
        String id = idsByTransactionOwner.get(producerId);
        return id == null ? null : table.findValue(id);
    }

    void addRegistration(ProducerRegistration registration) {
        long limitBytes = host.getMaxHeapBytes() * NEW_ID_PERCENT / 100;
        removeIdleRegistrations(table.getHeapBytes() + registration.estimateHeapBytes() - limitBytes);
        checkLimit(registration.estimateHeapBytes(), limitBytes, "new transactional IDs");
        putRegistration(registration);
    }

    void growRegistration(ProducerRegistration previous, ProducerRegistration next) {
        checkLimit(
                next.estimateHeapBytes() - previous.estimateHeapBytes(),
                host.getMaxHeapBytes(),
                "further partitions in transactions");
        putRegistration(next);
    }

    void putRegistration(ProducerRegistration registration) {
        removeFromIndex(table.findValue(registration.transactionalId()));
        addToIndex(registration);
        table.putValue(registration.transactionalId(), registration);
    }

    private void checkLimit(long addedBytes, long limitBytes, String refusedKind) {
        if (addedBytes > 0 && table.getHeapBytes() + addedBytes > limitBytes) {
            throw host.recordRefusal(
                    Errors.POLICY_VIOLATION,
                    "an offsets partition refuses " + refusedKind + " above limitBytes=" + limitBytes
                            + "; use fewer transactional IDs, or raise group.offsets.max.bytes and the heap");
        }
    }

    /** Deletion evidence: none is needed for safety, since a removed ID has no open transaction and its producer gets an error. */
    private void removeIdleRegistrations(long excessBytes) {
        // A wall clock that jumps ahead after the load expires nothing.
        long nowMs = Math.min(clock.getWallClockMs(), loadWallClockMs + clock.getMonotonicMs() - loadMonotonicMs);
        List<ProducerRegistration> expired = new ArrayList<>();
        long freedBytes = 0;
        for (ProducerRegistration registration : table.getValues()) {
            if (nowMs - registration.updateTimeMs() < (freedBytes < excessBytes ? MAX_IDLE_MS_AT_LIMIT : MAX_IDLE_MS)) {
                break;
            }
            if (registration.transaction() == null || registration.transaction().isComplete()) {
                expired.add(registration);
                freedBytes += registration.estimateHeapBytes();
            }
        }
        expired.forEach(this::removeRegistration);
    }

    void removeRegistration(ProducerRegistration registration) {
        removeFromIndex(registration);
        table.putValue(registration.transactionalId(), null);
    }

    private void addToIndex(ProducerRegistration registration) {
        if (registration.transaction() != null) {
            idsByTransactionOwner.put(
                    registration.transaction().producer().producerId(), registration.transactionalId());
        }
    }

    private void removeFromIndex(@Nullable ProducerRegistration registration) {
        if (registration != null && registration.transaction() != null) {
            idsByTransactionOwner.remove(registration.transaction().producer().producerId());
        }
    }
}
