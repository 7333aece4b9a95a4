package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.replication.api.RemoteStorage;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.runtime.objectstore.ObjectStore;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.common.TaskLimiter;
import io.epochlog.tiering.format.TieringException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of tiered storage, for the leaders and followers of one {@link LogStore}. Without a bucket and tiered topics it sets no timer. Confined to the state thread. */
public final class TieredStorage implements RemoteStorage {
    private static final Logger LOG = LoggerFactory.getLogger(TieredStorage.class);
    private static final long REQUEST_TIMEOUT_MS = 2_000;
    private static final int RENEWING_BROKER_COUNT = 3;
    private static final int MAX_PROBLEM_COUNT = 10;
    private static final long INITIAL_CHECK_BACKOFF_MS = 5_000;

    /** Each check leaves versions in a bucket with versioning. */
    private static final long MAX_CHECK_BACKOFF_MS = 3_600_000;

    private final TieringContext context;
    private final Uploader.Shared shared;
    private final List<LogMaintenance> logs = new ArrayList<>();
    private final WaitingLeaders waitingLeaders;
    private final Job renewal;
    private boolean ticking;
    private boolean bucketChecked;
    private boolean bucketCompatible;
    private long checkBackoffMs = INITIAL_CHECK_BACKOFF_MS;
    private long nextCheckMs;

    /** {@code localLogs} reads {@code logStore}. */
    public TieredStorage(
            NodeRuntime runtime,
            SharedTiering broker,
            ControllerChannel controller,
            LogStore logStore,
            RepairSource localLogs) {
        context = new TieringContext(runtime, broker.settings, broker.store, controller);
        waitingLeaders = new WaitingLeaders(controller);
        renewal = new Job(context, "renew this cluster's claim in the bucket", this::renewClaim);
        BlockReader reader = new BlockReader(context);
        shared = new Uploader.Shared(
                new TaskLimiter(runtime.loop(), broker.settings.uploadCount()),
                new ArrayPool(context, broker.settings.objectBytes() + broker.settings.blockBytes()),
                new Verifier(context, logStore, reader, broker.verifications),
                reader,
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
        TieredLog log = new TieredLog(context, leader, objects, shared.reader());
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
    public void prepareLeader(
            PartitionLog log,
            PartitionState state,
            boolean readsMarkers,
            BooleanSupplier canceled,
            Consumer<@Nullable Preparation> callback) {
        PartitionId partitionId = log.getPartitionId();
        ObjectChecks checks = new ObjectChecks(context, new PartitionObjects(context, partitionId), shared.reader());
        CompletableFuture<Preparation> preparation = Futures.createCompleted()
                .thenCompose(_ -> new LeaderPreparation(checks, log, state, canceled).prepareLog(readsMarkers));
        context.handleResult(
                waitingLeaders.trackPreparation(partitionId, canceled, preparation),
                "read the uploads of partition=" + partitionId + ", without which its leader cannot start",
                result -> context.loop.execute(() -> callback.accept(canceled.getAsBoolean() ? null : result)));
    }

    @Override
    public void checkObject(PartitionId partitionId, long startOffset, LongConsumer callback) {
        PartitionObjects objects = new PartitionObjects(context, partitionId);
        RemotePointer pointer = context.controller.getImage().getRemote().getPointer(partitionId);
        CompletableFuture<Long> intactEndOffset = objects.loadRoot(pointer)
                .thenCompose(root -> new ObjectChecks(context, objects, shared.reader())
                        .checkObjectAt(root, startOffset, (_, _) -> Futures.createCompleted()))
                .thenApply(result -> {
                    TieringException.checkCondition(
                            result.intact(),
                            "the bucket has lost object="
                                    + result.entry().range().name()
                                    + ", which the leader lacks; make this broker the leader, which uploads it again");
                    return result.entry().endOffset();
                });
        context.handleResult(
                intactEndOffset,
                "drop the records of partition=" + partitionId + " from offset=" + startOffset,
                result -> context.loop.execute(() -> callback.accept(result == null ? startOffset : result)));
    }

    @Override
    public List<String> listProblems() {
        return Stream.of(
                        Stream.ofNullable(context.claims.findConflict()),
                        Stream.ofNullable(renewal.findProblem()),
                        waitingLeaders.listProblems().stream(),
                        logs.stream()
                                .filter(log -> !log.hasEnded())
                                .flatMap(log -> Stream.ofNullable(log.findProblem())))
                .flatMap(problems -> problems)
                .limit(MAX_PROBLEM_COUNT)
                .toList();
    }

    @Override
    public void claimBucket(LongConsumer callback, Consumer<String> onFailure) {
        context.handleResult(
                context.claims.releaseOtherClaims().whenComplete((remainingMs, failure) -> {
                    if (failure == null) {
                        callback.accept(remainingMs);
                    } else {
                        onFailure.accept(
                                String.valueOf(Futures.unwrapFailure(failure).getMessage()));
                    }
                }),
                "claim the bucket",
                _ -> {});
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
        context.loop.repeatEveryMs(context.settings.claimIntervalMs(), renewal::startIfIdle);
    }

    /** S18: an idle cluster shows that it runs, too. Without a pointer it refers to no object. */
    private CompletableFuture<Boolean> renewClaim() {
        return context.controller.getImage().getRemote().pointers().isEmpty()
                        || !context.isAmongLowestLiveBrokers(RENEWING_BROKER_COUNT)
                ? completedFuture(false)
                : context.claims.renewClaim().thenApply(_ -> false);
    }

    /** The controller refuses {@code remote.storage.enable} until a bucket has passed the check of a broker. A wrong setting shows in the log until then. */
    private CompletableFuture<Boolean> registerBucket(String bucketName) {
        MetadataImage image = context.controller.getImage();
        boolean registered = !image.getRemote().bucketName().isEmpty();
        // A transient fault, such as a corrupted response, can cause a negative result.
        if (!bucketChecked || (!bucketCompatible && !registered && context.loop.getMonotonicMs() >= nextCheckMs)) {
            return context.callStore(ObjectStore::findIncompatibility).thenApply(incompatibility -> {
                incompatibility.ifPresent(cause ->
                        LOG.warn("object.store.bucket={} is unsuitable for tiered storage: {}", bucketName, cause));
                bucketCompatible = incompatibility.isEmpty();
                bucketChecked = true;
                nextCheckMs = context.loop.getMonotonicMs() + checkBackoffMs;
                checkBackoffMs = Math.min(2 * checkBackoffMs, MAX_CHECK_BACKOFF_MS);
                return true;
            });
        }
        if (!bucketCompatible || image.getFeatureVersion() < FeatureVersion.V4 || registered) {
            return completedFuture(false);
        }
        CompletableFuture<Boolean> call = new CompletableFuture<>();
        context.controller.sendRequest(
                new ControllerRequest.RegisterBucket(bucketName), REQUEST_TIMEOUT_MS, _ -> call.complete(false));
        return call;
    }
}
