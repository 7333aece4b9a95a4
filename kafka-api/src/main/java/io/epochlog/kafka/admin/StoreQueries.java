package io.epochlog.kafka.admin;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.ShardCall;
import io.epochlog.kafka.session.ShardRouter;
import io.epochlog.kafka.session.UsageSampler;
import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.epoch.EpochEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Answers one operator's request from the stores of all online shards. Call on the shard of {@code session}. */
record StoreQueries(Session session, Consumer<OperatorResponse> callback) {
    /** For each replica of a request that names several, so that the response does not grow with their age. */
    private static final int MAX_LISTED_EPOCHS = 64;

    /** Precedes the names of the quarantined files of a shard above 0, since two stores can use one name. */
    private static final Pattern SHARD_PREFIX = Pattern.compile("shard-(\\d{1,2})\\.(.*)");

    void describeReplicas(List<PartitionId> partitionIds) {
        concatenateLists(context -> describeOwnReplicas(context, partitionIds), OperatorResponse.Replicas::new);
    }

    void listWritablePartitions() {
        concatenateLists(
                context -> context.store().listPartitions().stream()
                        .filter(partitionId -> isWritable(context, partitionId))
                        .toList(),
                OperatorResponse.WritablePartitions::new);
    }

    void listBucketProblems() {
        concatenateLists(
                context -> context.remoteStorage() == null
                        ? List.of()
                        : context.remoteStorage().listProblems(),
                OperatorResponse.BucketProblems::new);
    }

    void describeUsage() {
        ShardCall.<OperatorResponse.Usage>queryShards(
                session,
                (shard, reply) ->
                        reply.accept(shard.sessions().getUsageSampler().createReport()),
                reports -> callback.accept(UsageSampler.mergeReports(reports)));
    }

    void previewSettings(OperatorRequest.PreviewSettings preview) {
        mergeResponses(
                (context, reply) -> new SettingsPreview(context, preview).listDeletions(reply),
                OperatorResponse.Deletions.class,
                OperatorResponse.Deletions::mergeParts);
    }

    void checksumRange(OperatorRequest.ChecksumRange range) {
        ShardCall call = ShardCall.selectOwner(
                session,
                session.getContext().getImage().findTopic(range.partitionId().topicId()),
                range.partitionId().index());
        call.start(() -> new RangeChecksummer(call.owner(), range, call.replyTo(callback)).readNextBatches());
    }

    void listQuarantineFiles() {
        mergeResponses(
                (context, reply) -> {
                    int shardIndex = context.runtime().shardIndex();
                    String prefix = shardIndex == 0 ? "" : "shard-" + shardIndex + ".";
                    context.store()
                            .getQuarantine()
                            .listFileNames(
                                    names -> reply.accept(new OperatorResponse.QuarantineFiles(names.stream()
                                            .map(name -> prefix + name)
                                            .toList())),
                                    failure -> reply.accept(describeReadFailure(failure)));
                },
                OperatorResponse.QuarantineFiles.class,
                parts -> new OperatorResponse.QuarantineFiles(parts.stream()
                        .flatMap(part -> part.fileNames().stream())
                        .toList()));
    }

    void readQuarantineFile(String listedName, long position) {
        Matcher matcher = SHARD_PREFIX.matcher(listedName);
        int shardIndex = matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
        String name = matcher.matches() ? matcher.group(2) : listedName;
        for (ShardRouter.Shard shard : session.getContext().shards().listShards()) {
            if (shard.getIndex() == shardIndex) {
                ShardCall call = new ShardCall(session, session.getContext(), shard.context());
                Consumer<OperatorResponse> reply = call.replyTo(callback);
                call.start(() -> call.owner()
                        .store()
                        .getQuarantine()
                        .readFile(
                                name,
                                position,
                                range -> reply.accept(new OperatorResponse.QuarantineBytes(range)),
                                failure -> reply.accept(describeReadFailure(failure))));
                return;
            }
        }
        callback.accept(new OperatorResponse.Failure(
                "cannot read the quarantine: shardIndex=" + shardIndex + " is not online"));
    }

    private <T> void concatenateLists(
            Function<BrokerContext, List<T>> query, Function<List<T>, OperatorResponse> responseFactory) {
        ShardCall.<List<T>>queryShards(
                session,
                (shard, reply) -> reply.accept(query.apply(shard.context())),
                lists -> callback.accept(responseFactory.apply(
                        lists.stream().flatMap(List::stream).toList())));
    }

    /** A shard's response of another type is a failure, and becomes the result. */
    private <T extends OperatorResponse> void mergeResponses(
            BiConsumer<BrokerContext, Consumer<OperatorResponse>> query,
            Class<T> type,
            Function<List<T>, OperatorResponse> merger) {
        ShardCall.<OperatorResponse>queryShards(
                session,
                (shard, reply) -> query.accept(shard.context(), reply),
                responses -> callback.accept(responses.stream()
                        .filter(response -> !type.isInstance(response))
                        .findFirst()
                        .orElseGet(() ->
                                merger.apply(responses.stream().map(type::cast).toList()))));
    }

    private static boolean isWritable(BrokerContext context, PartitionId partitionId) {
        PartitionLeader leader = context.leaders()
                .findServingLeader(context.getImage().findTopic(partitionId.topicId()), partitionId.index(), -1);
        return leader != null && leader.canCommit();
    }

    private static OperatorResponse describeReadFailure(IOException failure) {
        return new OperatorResponse.Failure("cannot read the quarantine: " + failure);
    }

    private static List<ReplicaState> describeOwnReplicas(BrokerContext context, List<PartitionId> partitionIds) {
        List<ReplicaState> replicas = new ArrayList<>();
        for (PartitionId partitionId : new LinkedHashSet<>(partitionIds)) {
            PartitionLog log = context.store().findLog(partitionId);
            if (log != null && context.shards().isOwner(partitionId)) {
                List<EpochEntry> history = log.getEpochHistory().getEntries();
                replicas.add(new ReplicaState(
                        partitionId,
                        partitionIds.size() == 1
                                ? history
                                : history.subList(Math.max(0, history.size() - MAX_LISTED_EPOCHS), history.size()),
                        log.getLogStartOffset(),
                        log.getHighWatermark(),
                        log.getLogEndOffset(),
                        log.getDurablePosition(),
                        log.getSizeBytes()));
            }
        }
        return replicas;
    }
}
