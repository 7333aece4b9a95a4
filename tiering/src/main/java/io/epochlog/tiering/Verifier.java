package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.call.CallChannel;
import io.epochlog.replication.call.CallProtocol;
import io.epochlog.replication.call.ShardCalls;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.tiering.VerificationRequest.Reply;
import io.epochlog.tiering.VerificationRequest.Status;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.common.LocalBlock;
import io.epochlog.tiering.common.TaskLimiter;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * S4: before a commit, a follower reads the new objects from the bucket and compares them with its own log. A PUT's checksum would miss earlier
 * corruption, and a broker with another bucket. Confined to the state thread.
 */
final class Verifier {
    private static final CallProtocol<VerificationRequest, Reply> PROTOCOL = new CallProtocol<>(
            PeerService.TIERING,
            Codec.deriveFrom(VerificationRequest.class),
            Codec.deriveFrom(Reply.class),
            new Reply(Status.FAILED, "it did not answer"));
    private static final long MAX_REPLY_DELAY_MS = 400;
    private static final long RESULT_LIFETIME_MS = 10_000;
    private static final int MAX_VERIFICATION_COUNT = 2;

    private final TieringContext context;
    private final LogStore store;
    private final TaskLimiter limiter;
    private final BlockReader reader;
    private final CallChannel<VerificationRequest, Reply> calls;
    private final Map<VerificationRequest, CompletableFuture<Reply>> results = new HashMap<>();

    Verifier(
            TieringContext context,
            LogStore store,
            BlockReader reader,
            ShardCalls<VerificationRequest, Reply> shardCalls) {
        shardCalls.registerHandler(context.runtime, this::handleRequest);
        this.context = context;
        this.store = store;
        limiter = new TaskLimiter(context.loop, MAX_VERIFICATION_COUNT);
        this.reader = reader;
        calls = new CallChannel<>(
                context.runtime,
                context.controller,
                PROTOCOL,
                this::findDestinationBroker,
                (request, callback) ->
                        shardCalls.sendRequest(context.runtime, findShardIndex(request), request, callback));
    }

    /** Succeeds once a follower in the ISR has verified all objects of {@code writer}. */
    CompletableFuture<Void> verifyObjects(PartitionLeader leader, ObjectWriter writer) {
        MetadataImage image = context.controller.getImage();
        PartitionState state = image.findPartition(leader.getPartitionId());
        List<BrokerIncarnation> followers = state == null
                ? List.of()
                : state.isr().stream()
                        .filter(member -> image.isLive(member) && member.brokerId() != context.runtime.nodeId())
                        .toList();
        if (followers.isEmpty()) {
            return failedFuture(new TieringException("no follower is in sync"));
        }
        int brokerId = followers
                .get(context.runtime.random().nextInt(followers.size()))
                .brokerId();
        return pollResult(leader, writer.createVerification(brokerId, leader.getEpoch()));
    }

    private CompletableFuture<Void> pollResult(PartitionLeader leader, VerificationRequest request) {
        TieringException.checkCondition(!leader.hasEnded(), "the leadership has ended");
        CompletableFuture<Reply> call = new CompletableFuture<>();
        calls.sendRequest(request, call::complete);
        return call.thenCompose(reply -> switch (reply.status()) {
            case PENDING -> pollResult(leader, request);
            case VERIFIED -> Futures.createCompleted();
            case FAILED ->
                throw new TieringException(
                        "brokerId=" + request.brokerId() + " did not verify the upload: " + reply.problem());
        });
    }

    private int findDestinationBroker(VerificationRequest request) {
        BrokerState broker = context.controller.getImage().findBroker(request.brokerId());
        return broker != null && broker.live() ? request.brokerId() : -1;
    }

    private int findShardIndex(VerificationRequest request) {
        PartitionState state = context.controller.getImage().findPartition(request.partitionId());
        return state == null ? 0 : state.getShardIndex(request.brokerId());
    }

    private void handleRequest(VerificationRequest request, Consumer<Reply> callback) {
        CompletableFuture<Reply> result = results.get(request);
        if (result == null) {
            result = startVerification(request);
            results.put(request, result);
        }
        CompletableFuture<Reply> pending =
                context.awaitDelay(MAX_REPLY_DELAY_MS).thenApply(_ -> new Reply(Status.PENDING, ""));
        context.handleResult(
                result.applyToEither(pending, reply -> reply),
                "answer a leader",
                reply -> callback.accept(Objects.requireNonNull(reply)));
    }

    private CompletableFuture<Reply> startVerification(VerificationRequest request) {
        CompletableFuture<Reply> verification = limiter.runTask(() -> {
                    PartitionLog log = getJoinedLog(request);
                    PartitionObjects objects = new PartitionObjects(context, log.getPartitionId());
                    return Futures.runInOrder(
                                    request.smallObjects(),
                                    range -> objects.readRange(range).thenAccept(_ -> {}))
                            .thenCompose(_ -> Futures.runInOrder(
                                    request.dataObjects(),
                                    entry -> reader.visitBlocks(
                                            objects,
                                            entry,
                                            (block, batches) -> compareBlock(getJoinedLog(request), block, batches))));
                })
                .thenApply(_ -> new Reply(Status.VERIFIED, ""));
        context.handleResult(
                verification,
                "verify an upload of partition=" + request.partitionId(),
                _ -> context.loop.scheduleMs(RESULT_LIFETIME_MS, () -> results.remove(request)));
        return verification.exceptionally(failure -> new Reply(
                Status.FAILED,
                String.valueOf(
                        Objects.requireNonNullElse(failure.getCause(), failure).getMessage())));
    }

    /** The batches below the log start have expired, and are skipped. */
    private static CompletableFuture<Void> compareBlock(PartitionLog log, IndexEntry block, ByteBuffer batches) {
        long offset = Math.max(block.startOffset(), log.getLogStartOffset());
        if (offset >= block.endOffset()) {
            return Futures.createCompleted();
        }
        ByteBuffer uploaded = RemoteBlock.sliceBatches(batches, offset, block.endOffset(), Integer.MAX_VALUE);
        return LocalBlock.readFrom(log, offset, block.endOffset(), uploaded.remaining())
                .thenAccept(local -> TieringException.checkCondition(
                        local.releaseAndCompare(uploaded),
                        "the uploaded batches from offset=" + offset + " differ from the local ones"));
    }

    private PartitionLog getJoinedLog(VerificationRequest request) {
        PartitionLog log = store.findLog(request.partitionId());
        if (log == null
                || context.controller.getIdentity() == null
                || log.getEndPosition().epoch() != request.epoch()) {
            throw new TieringException("the local log is not in epoch=" + request.epoch());
        }
        return log;
    }
}
