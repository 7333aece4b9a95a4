package io.epochlog.storage.scrub;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.MediaErrors;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.TransientReadException;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.DirectoryIdentity;
import io.epochlog.storage.file.IdentityFiles;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores from memory what something else deletes in the data directory: subdirectories, WAL files, the identity and the
 * checkpoint. Writes to a deleted file that is open succeed, so nothing else would notice before the next start. Stopping
 * instead would lose acknowledged records if one script ran on all replicas. Confined to the state thread.
 */
public final class DirectoryMonitor {
    public static final long CHECK_INTERVAL_MS = 500;

    private static final Logger LOG = LoggerFactory.getLogger(DirectoryMonitor.class);

    private final StoreContext context;
    private final StoreJournal journal;
    private final Supplier<DirectoryIdentity> identitySource;
    private final Disk disk;
    private boolean checking;

    /** Since when the root of the directory has been unreadable, or -1. */
    private long unreadableSinceMs = -1;

    /** Confined to the WAL thread. */
    private boolean failing;

    public DirectoryMonitor(StoreContext context, StoreJournal journal, Supplier<DirectoryIdentity> identitySource) {
        this.context = context;
        this.journal = journal;
        this.identitySource = identitySource;
        disk = context.disk();
    }

    public void startCheck() {
        if (checking) {
            return;
        }
        checking = true;
        DirectoryIdentity identity = identitySource.get();
        CacheView view = journal.getCache().getView();
        long checkpointedAddress = journal.getCache().getCheckpointedAddress();
        List<String> checkpointPaths = journal.getCheckpointer().listSettledPaths();
        context.threads().getWalThread().execute(() -> {
            boolean unreadable = isRootUnreadable();
            try {
                restoreDirectories();
                journal.getWal().getFiles().restoreLostFiles(view, checkpointedAddress, this::reportLoss);
                restoreIdentity(identity);
                restoreCheckpoint(checkpointPaths);
                failing = false;
            } catch (IOException | TransientReadException e) {
                if (!failing) {
                    LOG.warn("Cannot check or restore the data directory; retrying: {}", e.toString());
                }
                failing = true;
            }
            context.loop().execute(() -> completeCheck(unreadable));
        });
    }

    /** Returns for how long the file system has been failing every lookup, or 0. */
    public long getFailureDurationMs() {
        return unreadableSinceMs < 0 ? 0 : context.loop().getMonotonicMs() - unreadableSinceMs;
    }

    private void completeCheck(boolean unreadable) {
        checking = false;
        if (!unreadable) {
            unreadableSinceMs = -1;
        } else if (unreadableSinceMs < 0) {
            unreadableSinceMs = context.loop().getMonotonicMs();
        }
    }

    /** One bad inode does not count, since the broker can serve without that file. */
    private boolean isRootUnreadable() {
        return Stream.of(DataDirectory.IDENTITY, IdentityFiles.COPY_PATH).allMatch(path -> {
            try {
                FileIo.getFileSize(disk, path);
                return false;
            } catch (IOException e) {
                return MediaErrors.isMediaError(e);
            }
        });
    }

    private void restoreDirectories() throws IOException {
        if (!disk.exists(DataDirectory.WAL) && !disk.exists(DataDirectory.IDENTITY)) {
            // The file system may be unmounted, and new files would then go to the one beneath it.
            throw new IllegalStateException("the data directory has lost both path=" + DataDirectory.IDENTITY
                    + " and path=" + DataDirectory.WAL + "; it was emptied or unmounted");
        }
        for (String directory : DataDirectory.SUBDIRECTORIES) {
            if (!disk.exists(directory)) {
                disk.createDirectories(directory);
                FileIo.syncDirectory(disk, "");
                reportLoss(directory);
            }
        }
    }

    private void restoreIdentity(DirectoryIdentity identity) throws IOException {
        // The first registration writes the same files on another thread.
        if (identity.clusterId() != null && (isAbsent(DataDirectory.IDENTITY) || isAbsent(IdentityFiles.COPY_PATH))) {
            IdentityFiles.writeIdentity(disk, identity);
            reportLoss(DataDirectory.IDENTITY);
        }
    }

    private void restoreCheckpoint(List<String> paths) throws IOException {
        for (String path : paths) {
            if (isAbsent(path)) {
                context.loop().execute(() -> {
                    if (journal.getCheckpointer().listSettledPaths().contains(path)) {
                        reportLoss(path);
                        journal.getCheckpointer().requestCheckpoint(() -> {});
                    }
                });
            }
        }
    }

    /** A file with a corrupt inode is present, and cannot be replaced. */
    private boolean isAbsent(String path) throws IOException {
        try {
            return !disk.exists(path);
        } catch (IOException e) {
            if (MediaErrors.isMediaError(e)) {
                return false;
            }
            throw e;
        }
    }

    private void reportLoss(String path) {
        LOG.error("Restoring path={}, which was deleted or truncated while the broker ran", path);
        context.metrics().restoredFiles.increment();
    }
}
