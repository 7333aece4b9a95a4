package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FailureGuard;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.runtime.objectstore.ObjectStore;
import io.epochlog.runtime.objectstore.ObjectStoreException;
import io.epochlog.tiering.common.ClaimConflictException;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.common.TieringMetrics;
import io.epochlog.tiering.format.IndexPage;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the parts of one {@link TieredStorage} share. Confined to the state thread, on which all futures of this package complete. */
final class TieringContext {
    private static final Logger LOG = LoggerFactory.getLogger(TieringContext.class);
    private static final long WARNING_INTERVAL_MS = 10_000;
    private static final int MAX_RETRY_TICKS = 16;
    private static final long REQUEST_TIMEOUT_MS = 2_000;

    final NodeRuntime runtime;
    final EventLoop loop;
    final TieringSettings settings;
    final ControllerChannel controller;
    final TieringMetrics metrics;
    final ObjectCache<IndexRoot> roots;
    final ObjectCache<IndexPage> pages;
    final ObjectCache<ByteBuffer> blocks;
    final BucketClaims claims;

    /** When the bucket last answered a read of this shard, in monotonic time. */
    long lastReadMs = Long.MIN_VALUE;

    private final FailureGuard failureGuard;
    private final @Nullable ObjectStore store;
    private @Nullable EventLoop workerLoop;
    private long nextWarningMs = Long.MIN_VALUE;

    TieringContext(
            NodeRuntime runtime, TieringSettings settings, @Nullable ObjectStore store, ControllerChannel controller) {
        this.runtime = runtime;
        this.settings = settings;
        this.store = store;
        this.controller = controller;
        loop = runtime.loop();
        failureGuard = new FailureGuard(loop, runtime.metrics());
        metrics = new TieringMetrics(runtime.metrics());
        roots = new ObjectCache<>(loop, settings.cacheBytes() / 16, false);
        pages = new ObjectCache<>(loop, settings.cacheBytes() / 16, false);
        blocks = new ObjectCache<>(loop, settings.cacheBytes(), true);
        claims = new BucketClaims(this);
    }

    UUID getClusterId() {
        return Objects.requireNonNull(controller.getImage().getClusterId());
    }

    boolean hasFeatureVersion5() {
        return controller.getImage().getFeatureVersion() >= FeatureVersion.V5;
    }

    boolean isAmongLowestLiveBrokers(int brokerCount) {
        return controller.getImage().getBrokers().stream()
                .filter(BrokerState::live)
                .limit(brokerCount)
                .anyMatch(broker -> broker.identity().brokerId() == runtime.nodeId());
    }

    /** Sends a request to the bucket, and returns its result on the state thread. */
    <T> CompletableFuture<T> callStore(Function<ObjectStore, CompletableFuture<T>> request) {
        return store == null
                ? failedFuture(new TieringException("object.store.bucket is not set on this broker"))
                : transferToLoop(request.apply(store));
    }

    CompletableFuture<Void> callController(ControllerRequest request) {
        CompletableFuture<ControllerReply> call = new CompletableFuture<>();
        controller.sendRequest(request, REQUEST_TIMEOUT_MS, call::complete);
        return call.thenAccept(reply -> {
            if (reply instanceof ControllerReply.Failure failure) {
                throw new TieringException(
                        request.getClass().getSimpleName() + " failed at the controller: " + failure.message());
            }
        });
    }

    /** Runs a long computation outside the state thread. */
    <T> CompletableFuture<T> runOnWorker(Supplier<T> task) {
        if (workerLoop == null) {
            workerLoop = runtime.threads().startBackgroundLoop("tiering");
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        workerLoop.execute(() -> {
            try {
                result.complete(task.get());
            } catch (RuntimeException failure) {
                result.completeExceptionally(failure);
            }
        });
        return transferToLoop(result);
    }

    CompletableFuture<Void> awaitDelay(long delayMs) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        loop.scheduleMs(delayMs, () -> result.complete(null));
        return result;
    }

    long computeRetryDelayMs(int failureCount) {
        return settings.tickIntervalMs() * Math.min(failureCount, MAX_RETRY_TICKS);
    }

    /**
     * Ends a chain of futures: passes its result to {@code callback}, or null after a failure. A future would swallow the exceptions of bugs, also
     * those of the callback, so they go to the {@link FailureGuard}.
     */
    <T> void handleResult(CompletableFuture<T> result, String action, Consumer<@Nullable T> callback) {
        var _ = result.handle((value, failure) -> {
                    if (failure != null) {
                        reportFailure(action, failure);
                    }
                    callback.accept(value);
                    return action;
                })
                .exceptionally(failure -> {
                    reportFailure(action, failure);
                    return action;
                });
    }

    private void reportFailure(String action, Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        if (cause instanceof ClaimConflictException) {
            LOG.debug("Cannot {}: {}", action, cause.getMessage());
            return;
        }
        if (!(cause instanceof TieringException || cause instanceof ObjectStoreException)) {
            containOrRethrow(action, cause);
            return;
        }
        metrics.failures.increment();
        if (loop.getMonotonicMs() >= nextWarningMs) {
            nextWarningMs = loop.getMonotonicMs() + WARNING_INTERVAL_MS;
            LOG.warn("Cannot {}: {}", action, cause.getMessage());
        } else {
            LOG.debug("Cannot {}: {}", action, cause.getMessage());
        }
    }

    /** What must stop the process is thrown in a task of the loop, outside any future. */
    private void containOrRethrow(String action, Throwable cause) {
        try {
            if (!(cause instanceof RuntimeException failure)) {
                throw new IllegalStateException("cannot " + action, cause);
            }
            failureGuard.containUnlessStateIsAffected(action, failure);
        } catch (RuntimeException fatal) {
            loop.execute(() -> {
                throw fatal;
            });
        }
    }

    private <T> CompletableFuture<T> transferToLoop(CompletableFuture<T> source) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var _ = source.whenComplete((value, failure) -> loop.execute(() -> {
            if (failure == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(failure);
            }
        }));
        return result;
    }
}
