package io.epochlog.kafka.session;

import io.epochlog.runtime.MemoryAccount;
import io.epochlog.runtime.Timer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The memory that one large request reserves before it is read. Confined to the state thread. */
final class LargeRequestAdmission {
    /** A client that sends a large request slowly, but without a pause, holds its reservation for this long. */
    private static final long TIMEOUT_MS = 250;

    private MemoryAccount.@Nullable Reservation reservation;
    private @Nullable Timer timer;

    /** Runs {@code onAdmitted}, possibly inside the call, once the bytes are reserved. */
    void reserveBytes(BrokerContext context, int sizeBytes, boolean resumed, Runnable onAdmitted) {
        reservation = context.budget().largeRequests().reserveBytes(sizeBytes, resumed, granted -> {
            timer = context.getLoop().scheduleMs(TIMEOUT_MS, granted::releaseBytes);
            onAdmitted.run();
        });
    }

    /** Keeps the bytes reserved until {@code exchange} completes. */
    void transferTo(Exchange exchange) {
        exchange.holdReservation(takeReservation());
    }

    void releaseBytes() {
        takeReservation().releaseBytes();
    }

    private MemoryAccount.Reservation takeReservation() {
        if (timer != null) {
            timer.cancel();
        }
        return Objects.requireNonNull(reservation);
    }
}
