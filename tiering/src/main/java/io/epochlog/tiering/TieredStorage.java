package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.replication.api.RemoteStorage;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.tiering.format.IndexRoot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entry point of tiered storage, for the leaders and followers of one {@link LogStore}. Without a bucket and tiered topics it sets no timer. Confined to the state thread. */
public final class TieredStorage implements RemoteStorage {
    private static final long REQUEST_TIMEOUT_MS = 2_000;

    private final TieringContext context;
    private final Uploader.Shared shared;
    private final List<LogMaintenance> logs = new ArrayList<>();
    private boolean ticking;
    private boolean bucketReached;

    /** {@code localLogs} reads {@code logStore}. */
    public TieredStorage(
            NodeRuntime runtime,
            SharedTiering broker,
            ControllerChannel controller,
            LogStore logStore,
            RepairSource localLogs) {
        context = new TieringContext(runtime, broker.settings, broker.store, controller);
        shared = new Uploader.Shared(
                new TaskLimiter(runtime.loop(), broker.settings.uploadCount()),
                new Verifier(context, logStore, broker.verifications),
                localLogs);
        runtime.metrics()
                .registerGauge(
                        "tiering_upload_age_seconds",
                        "The age of the oldest record of a led partition that is not uploaded yet.",
                        () -> logs.stream()
                                .filter(log -> !log.hasEnded())
                                .mapToLong(LogMaintenance::computeUploadAgeSeconds)
                                .reduce(0, Math::max));
        if (broker.store != null && runtime.shardIndex() == 0) {
            startBucketJobs(broker.store.getBucketName());
        }
    }

    @Override
    public RemoteLog openLog(PartitionLeader leader) {
        PartitionObjects objects = new PartitionObjects(context, leader.getPartitionId());
        TieredLog log = new TieredLog(context, leader, objects);
        logs.add(new LogMaintenance(context, shared, leader, log, objects));
        if (!ticking) {
            ticking = true;
            context.loop.repeatEveryMs(context.settings.tickIntervalMs(), () -> {
                logs.removeIf(LogMaintenance::hasEnded);
                List.copyOf(logs).forEach(LogMaintenance::handleTick);
            });
        }
        return log;
    }

    @Override
    public void adoptLostPointer(PartitionId partitionId, int epoch, Consumer<Boolean> callback) {
        context.handleResult(
                new PointerCommits(context, new PartitionObjects(context, partitionId))
                        .adoptLostPointer(epoch, _ -> true)
                        .thenApply(_ -> true),
                "find the newest upload of partition=" + partitionId + ", without which its leader cannot start",
                adopted -> context.loop.execute(() -> callback.accept(adopted != null)));
    }

    @Override
    public void downloadState(
            PartitionLog log,
            RemotePointer pointer,
            BooleanSupplier canceled,
            Consumer<@Nullable LogSnapshot> callback) {
        PartitionObjects objects = new PartitionObjects(context, log.getPartitionId());
        CompletableFuture<IndexRoot> root =
                new PointerCommits(context, objects).makeDurable(pointer).thenCompose(_ -> objects.loadRoot(pointer));
        StateTransfer.downloadState(context, log, root, canceled, snapshot -> {
            context.metrics.stateDownloads.add(snapshot == null ? 0 : 1);
            callback.accept(snapshot);
        });
    }

    private void startBucketJobs(String bucketName) {
        TopicPurger purger = new TopicPurger(context);
        purger.awaitStableImage(context.controller.getImage());
        context.controller.addMetadataListener(purger::handleUpdate);
        Job registration = new Job(context, "use object.store.bucket=" + bucketName, () -> registerBucket(bucketName));
        context.loop.repeatEveryMs(context.settings.tickIntervalMs(), () -> {
            registration.startIfIdle();
            purger.handleTick();
        });
    }

    /** The controller refuses {@code remote.storage.enable} until a broker has reached a bucket. A wrong setting shows in the log until then. */
    private CompletableFuture<Boolean> registerBucket(String bucketName) {
        if (!bucketReached) {
            return context.callStore(store -> store.listKeys("", "", 1)).thenApply(_ -> bucketReached = true);
        }
        MetadataImage image = context.controller.getImage();
        if (image.getFeatureVersion() < FeatureVersion.V4
                || !image.getRemote().bucketName().isEmpty()) {
            return completedFuture(false);
        }
        CompletableFuture<Boolean> call = new CompletableFuture<>();
        context.controller.sendRequest(
                new ControllerRequest.RegisterBucket(bucketName), REQUEST_TIMEOUT_MS, _ -> call.complete(false));
        return call;
    }
}
