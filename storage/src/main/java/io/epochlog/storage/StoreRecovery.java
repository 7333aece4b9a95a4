package io.epochlog.storage;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.checkpoint.CheckpointJob;
import io.epochlog.storage.checkpoint.OrphanFiles;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.DirectoryIdentity;
import io.epochlog.storage.file.WalCursor;
import io.epochlog.storage.file.WalFile;
import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.repair.ScrubState;
import io.epochlog.storage.segment.Extent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a data directory into a state from which the store can continue. Blocks; any step can be repeated. */
public final class StoreRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);

    private StoreRecovery() {}

    /** The recovered store, and the damaged ranges that recovery has found. */
    public record Result(StoreLoader loader, List<ScrubState.DamageMarks> damage) {}

    public static Result recoverStore(StoreContext context, DirectoryIdentity identity) throws IOException {
        Disk disk = context.disk();
        StoreLoader loader = new StoreLoader(disk, identity, context.settings());
        completeExtentMoves(disk, loader);
        quarantineUnassignedExtents(context, loader.getCheckpoint());
        context.metrics().historyRepairs.add(loader.getRepairCount());
        Set<Long> addresses = loader.getWalReader().getUnverifiedBatchAddresses();
        int salvagedFrameCount = loader.getWalReader().getSalvagedFrameCount();
        List<ScrubState.DamageMarks> damage = List.of();
        if (salvagedFrameCount > 0) {
            damage = SalvagedBatches.requestReplacements(
                    loader.getState(), loader.getCache().getView(), addresses);
            LOG.error(
                    "Damaged WAL: replayed frameCount={} with wrong checksums; to repair: {}",
                    salvagedFrameCount,
                    damage);
            context.metrics().damageDetections.add(salvagedFrameCount);
        }
        if (loader.hasUnattributedDamage()) {
            context.metrics().damageDetections.increment();
            restartWal(context, loader);
            loader = new StoreLoader(disk, identity, context.settings());
        } else if (salvagedFrameCount > 0) {
            writeCheckpoint(context, loader, loader.getWalEnd());
            loader = new StoreLoader(disk, identity, context.settings());
        }

        // Without damage, these files hold no frame after the end of the WAL. Otherwise they are in quarantine.
        for (String path : loader.getWalReader().getUnidentifiedPaths()) {
            FileIo.deleteUnlessDamaged(disk, path);
        }
        for (String name : disk.listDirectory(DataDirectory.WAL)) {
            if (name.endsWith(FileIo.TEMPORARY_SUFFIX)) {
                disk.delete(DataDirectory.WAL + "/" + name);
            }
        }

        return new Result(loader, damage);
    }

    private static void completeExtentMoves(Disk disk, StoreLoader loader) throws IOException {
        List<Extent> extents = loader.listUnmovedExtents();
        for (Extent extent : extents) {
            // A backup can hold both files. The extent was full when it was copied, and the WAL file may not have been.
            if (extent.isMoved(disk)) {
                disk.delete(extent.walFile().getPath());
            }
        }
        Extent.moveFiles(disk, extents);
        loader.getWalReader().removeExtents(extents);
    }

    /** Later checkpoints assign these IDs again, and WAL files repeat their headers after a restore. */
    private static void quarantineUnassignedExtents(StoreContext context, Checkpoint checkpoint) throws IOException {
        Disk disk = context.disk();
        List<String> paths = new OrphanFiles(disk, checkpoint, true, _ -> false).listUnassignedExtents();
        if (paths.isEmpty()) {
            return;
        }
        LOG.warn(
                "Moving extentCount={} that are newer than the checkpoint to directory={}, from path={} on",
                paths.size(),
                DataDirectory.QUARANTINE,
                paths.getFirst());
        String label = createQuarantineLabel(context);
        for (String path : paths) {
            disk.rename(path, DataDirectory.getQuarantinePath(path, label));
        }
        FileIo.syncDirectory(disk, DataDirectory.QUARANTINE);
        paths.stream()
                .map(path -> path.substring(0, path.lastIndexOf('/')))
                .distinct()
                .forEach(directory -> FileIo.syncDirectory(disk, directory));
    }

    private static String createQuarantineLabel(StoreContext context) {
        return "recovery-" + context.loop().getWallClockMs();
    }

    /**
     * Quarantines what cannot be replayed, checkpoints the verified state together with the damage, and continues the WAL
     * at an address above all existing frames, so that none of them ever validates.
     */
    private static void restartWal(StoreContext context, StoreLoader loader) throws IOException {
        Disk disk = context.disk();
        WalCursor end = loader.getWalEnd();
        LOG.error(
                "Synced data after WAL sequence={} is lost. The broker continues from there and repairs its replicas"
                        + " from their leaders; the unusable files are in directory={}",
                end.sequence(),
                DataDirectory.QUARANTINE);
        String label = createQuarantineLabel(context);
        List<String> unidentifiedPaths = loader.getWalReader().getUnidentifiedPaths();
        List<String> copiedPaths = new ArrayList<>(unidentifiedPaths);
        long restartAddress = end.address();
        for (WalFile file : loader.getWalReader().getFiles()) {
            if (file.getEndAddress() > end.address()) {
                copiedPaths.add(file.getPath());
                restartAddress = file.getEndAddress();
            }
        }
        for (String path : copiedPaths) {
            FileIo.copyFile(disk, path, DataDirectory.getQuarantinePath(path, label));
        }
        // The lost state may have named these files, so they are no evidence of a deletion.
        OrphanFiles orphans = new OrphanFiles(disk, loader.getCheckpoint(), true, _ -> false);
        List<String> directories = orphans.listDirectories();
        for (String directory : directories) {
            for (String path : orphans.listOrphans(directory)) {
                disk.rename(path, DataDirectory.getQuarantinePath(path, label));
            }
        }
        FileIo.syncDirectory(disk, DataDirectory.QUARANTINE);
        for (String directory : directories) {
            FileIo.syncDirectory(disk, directory);
        }

        boolean hasWalFiles = !loader.getWalReader().getFiles().isEmpty();
        writeCheckpoint(
                context,
                loader,
                new WalCursor(restartAddress, hasWalFiles ? end.sequence() : 0, end.checksum(), end.incarnation()));
        for (String path : unidentifiedPaths) {
            FileIo.deleteUnlessDamaged(disk, path);
        }
        FileIo.syncDirectory(disk, DataDirectory.WAL);
    }

    private static void writeCheckpoint(StoreContext context, StoreLoader loader, WalCursor walCursor)
            throws IOException {
        CheckpointJob job = new CheckpointJob(
                context,
                loader.getCheckpoint(),
                loader.getState(),
                loader.getCache().getView());
        job.writeLogs(
                context.threads().getMaintenanceWorker(),
                0,
                job.getCapturedLogs().size());
        job.syncLogs(0, job.getCapturedLogs().size());
        job.commitCheckpoint(loader.createCheckpointWriter(), walCursor);
    }
}
