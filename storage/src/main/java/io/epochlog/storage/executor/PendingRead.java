package io.epochlog.storage.executor;

import io.epochlog.runtime.Timer;
import java.util.function.Consumer;

/** Fails a read retriably once the disk hangs, so that its client can turn to the next leader. Confined to the state thread. */
public final class PendingRead<T> {
    public static final long STALL_TIMEOUT_MS = 2_000;

    private static final long CHECK_INTERVAL_MS = 500;

    private final StoreContext context;
    private final Consumer<T> callback;
    private final T stallResult;
    private Timer timer;
    private boolean completed;

    public PendingRead(StoreContext context, T stallResult, Consumer<T> callback) {
        this.stallResult = stallResult;
        this.context = context;
        this.callback = callback;
        timer = scheduleCheck();
    }

    public static boolean isDiskStalled(StoreContext context) {
        return context.disk().getReadStallMs() > STALL_TIMEOUT_MS;
    }

    /** Passes on only the first result. */
    public void completeRead(T result) {
        if (!completed) {
            completed = true;
            timer.cancel();
            callback.accept(result);
        }
    }

    private Timer scheduleCheck() {
        return context.loop().scheduleMs(CHECK_INTERVAL_MS, () -> {
            if (isDiskStalled(context)) {
                completeRead(stallResult);
            } else {
                timer = scheduleCheck();
            }
        });
    }
}
