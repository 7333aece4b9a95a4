package io.epochlog.storage.scrub;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.repair.ScrubState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads and saves the {@link ScrubState}, with one write at a time. Confined to the state thread. */
final class ScrubStateFile {
    private static final Logger LOG = LoggerFactory.getLogger(ScrubStateFile.class);
    private static final long SAVE_DELAY_MS = 500;

    private final StoreContext context;
    private final StoreJournal journal;
    private final Supplier<ScrubState> stateSource;
    private final List<Runnable> savedCallbacks = new ArrayList<>();
    private boolean saving;
    private boolean changed;

    ScrubStateFile(StoreContext context, StoreJournal journal, Supplier<ScrubState> stateSource) {
        this.context = context;
        this.journal = journal;
        this.stateSource = stateSource;
    }

    /** Returns null if the file is absent or unusable. Blocks. */
    static @Nullable ScrubState loadState(Disk disk) {
        try {
            return disk.exists(DataDirectory.SCRUB) ? ScrubState.FORMAT.readFile(disk, DataDirectory.SCRUB) : null;
        } catch (DamagedDataException | IOException e) {
            LOG.warn("The scrub starts a new pass: {}", e.getMessage());
            return null;
        }
    }

    boolean isSaved() {
        return !saving;
    }

    /** Runs {@code callback} after the pending write. A later change can have started another. */
    void awaitSave(Runnable callback) {
        savedCallbacks.add(callback);
    }

    void requestSave() {
        changed = true;
        if (!saving && journal.isRangeRepairEnabled()) {
            saving = true;
            // A release without the scrub refuses the file, so the feature version is durable first.
            context.loop().scheduleMs(SAVE_DELAY_MS, () -> journal.getWal().awaitDurable(this::saveState));
        }
    }

    private void saveState() {
        changed = false;
        ScrubState state = stateSource.get();
        context.writeWithRetry(
                context.threads().getMaintenanceThread(),
                () -> {
                    ScrubState.FORMAT.writeFile(context.disk(), DataDirectory.SCRUB, state);
                    return state;
                },
                _ -> {
                    saving = false;
                    if (changed) {
                        requestSave();
                    }
                    List<Runnable> callbacks = List.copyOf(savedCallbacks);
                    savedCallbacks.clear();
                    callbacks.forEach(Runnable::run);
                });
    }
}
