package io.epochlog.replication.replica;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionState;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A local log and its role. While a truncation or snapshot is being applied, no new role may begin. */
public final class Replica {
    private final PartitionLog log;
    private final Consumer<Replica> rewriteListener;
    private @Nullable Role role;
    private boolean rewriting;

    /** Creates a replica that calls {@code rewriteListener} after each rewrite. */
    public Replica(PartitionLog log, Consumer<Replica> rewriteListener) {
        this.log = log;
        this.rewriteListener = rewriteListener;
    }

    public PartitionLog getLog() {
        return log;
    }

    public @Nullable Role getRole() {
        return role;
    }

    public void beginRole(Role newRole) {
        role = newRole;
    }

    public void closeRole(int knownEpoch) {
        Role closedRole = role;
        role = null;

        if (closedRole != null) {
            closedRole.close(knownEpoch);
        }
    }

    public boolean isRewriting() {
        return rewriting;
    }

    /** Removes everything after {@code position} in a rewrite, and quarantines it if it may have been committed (R9). */
    public void truncateLog(LogPosition position, PartitionState state, Runnable onApplied) {
        log.truncate(position, requiresQuarantine(position, state), beginRewrite(onApplied));
    }

    /** Like {@link #truncateLog}, but {@code replacement} becomes the whole log. */
    public void replaceLog(LogPosition position, PartitionState state, LogSnapshot replacement, Runnable onApplied) {
        log.installSnapshot(replacement, requiresQuarantine(position, state), beginRewrite(onApplied));
    }

    /** Marks the start of a rewrite, and returns the completion callback to pass to the log. */
    public Runnable beginRewrite(Runnable onApplied) {
        rewriting = true;
        return () -> {
            rewriting = false;
            onApplied.run();
            rewriteListener.accept(this);
        };
    }

    /** Ends a rewrite that has to wait for disk space, as a crash would. The role must be closed. */
    public void abandonWaitingRewrite() {
        if (rewriting) {
            log.abandonWaitingRewrite(beginRewrite(() -> {}));
        }
    }

    private boolean requiresQuarantine(LogPosition position, PartitionState state) {
        return state.requiresQuarantine(log.getEpochHistory().findEpochAt(position.offset()));
    }
}
