package io.epochlog.controller.client;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.FollowerReport;
import io.epochlog.metadata.control.LoadReport;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.control.RequestOrigin;
import io.epochlog.metadata.control.RetentionTimeSample;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ControllerChannel} of a shard above 0. Images, confirmations and replies reach it from the {@link ControllerClient} in
 * one FIFO, so that none of them overtakes the image that it presupposes. Confined to the shard's thread, except where noted.
 */
public final class ShardChannel implements ControllerChannel {
    /** What a shard reads synchronously besides the image. */
    record ClientState(
            @Nullable BrokerIncarnation identity,
            long lastConfirmationMs,
            LostLogs lostLogs,
            @Nullable String inactiveReason) {}

    private final int shardIndex;
    private final EventLoop loop;
    private final EventLoop clientLoop;
    private final ControllerClient client;
    private final ShardReports reports;
    private final StabilityWaiters stabilityWaiters = new StabilityWaiters();
    private final List<Consumer<MetadataUpdate>> metadataListeners = new ArrayList<>();
    private Consumer<RetentionTimeSample> retentionTimeListener = _ -> {};
    private MetadataImage image = MetadataImage.EMPTY;
    private ClientState state;
    private volatile long appliedIndex;

    ShardChannel(
            NodeRuntime shard, EventLoop clientLoop, ControllerClient client, ShardReports reports, ClientState state) {
        shardIndex = shard.shardIndex();
        loop = shard.loop();
        this.clientLoop = clientLoop;
        this.client = client;
        this.reports = reports;
        this.state = state;
    }

    /** Returns the index of the last image that all listeners have applied. Thread-safe. */
    long getAppliedIndex() {
        return appliedIndex;
    }

    /** Call on the client's thread. {@code newState} confirms no later image than that of {@code update}. */
    void postUpdate(MetadataUpdate update, ClientState newState) {
        loop.execute(() -> applyUpdate(update, newState));
    }

    /** Call on the client's thread, after {@link #postUpdate} for its current image. */
    void postState(ClientState newState, @Nullable RetentionTimeSample sample) {
        loop.execute(() -> {
            state = newState;
            if (sample != null) {
                retentionTimeListener.accept(sample);
            }
        });
    }

    @Override
    public MetadataImage getImage() {
        return image;
    }

    @Override
    public long getImageIndexForNewConnection() {
        return client.getImageIndexForNewConnection();
    }

    @Override
    public @Nullable BrokerIncarnation getIdentity() {
        return state.identity();
    }

    @Override
    public long getLastConfirmationMs() {
        return state.lastConfirmationMs();
    }

    @Override
    public @Nullable String findInactiveReason() {
        return state.inactiveReason();
    }

    @Override
    public boolean isLogLost(PartitionId partitionId) {
        return state.lostLogs().containsLog(partitionId);
    }

    @Override
    public void addMetadataListener(Consumer<MetadataUpdate> listener) {
        metadataListeners.add(listener);
    }

    @Override
    public void setRetentionTimeListener(Consumer<RetentionTimeSample> listener) {
        retentionTimeListener = listener;
    }

    @Override
    public void sendProposals(List<PartitionProposal> proposals) {
        sendAsIncarnation(() -> client.sendProposals(proposals));
    }

    @Override
    public void sendFollowerReport(FollowerReport report) {
        sendAsIncarnation(() -> reports.addFollowerReport(shardIndex, report));
    }

    @Override
    public void sendLoadReport(LoadReport report) {
        sendAsIncarnation(() -> reports.addLoadReport(shardIndex, report));
    }

    @Override
    public void reportRebuild() {
        sendAsIncarnation(client::reportRebuild);
    }

    @Override
    public void reportCutLink(BrokerIncarnation leader) {
        sendAsIncarnation(() -> client.reportCutLink(leader));
    }

    @Override
    public void reportWallClock(long timeMs) {
        sendAsIncarnation(() -> client.reportWallClock(timeMs));
    }

    @Override
    public void sendRequest(ControllerRequest request, long timeoutMs, Consumer<ControllerReply> callback) {
        clientLoop.execute(() -> client.sendRequest(request, timeoutMs, reply -> postReply(callback, reply)));
    }

    /** {@code isAbandoned} runs on the client's thread. */
    @Override
    public void sendClientChange(
            ControllerRequest request,
            RequestOrigin origin,
            BooleanSupplier isAbandoned,
            long timeoutMs,
            Consumer<ControllerReply> callback) {
        clientLoop.execute(() ->
                client.sendClientChange(request, origin, isAbandoned, timeoutMs, reply -> postReply(callback, reply)));
    }

    @Override
    public void awaitStableMetadata(Runnable task) {
        stabilityWaiters.awaitStability(image, task);
    }

    @Override
    public void awaitStableLogStarts(Runnable task) {
        int generation = image.getGeneration();
        awaitStableMetadata(() -> clientLoop.execute(() -> client.awaitDurableLogStarts(() -> loop.execute(() -> {
            if (image.getGeneration() == generation) {
                task.run();
            }
        }))));
    }

    @Override
    public void awaitElections(Runnable task) {
        clientLoop.execute(() -> client.awaitElections(() -> loop.execute(task)));
    }

    private void applyUpdate(MetadataUpdate update, ClientState newState) {
        image = update.image();
        state = newState;
        List.copyOf(metadataListeners).forEach(listener -> listener.accept(update));
        appliedIndex = update.image().getIndex();
        stabilityWaiters.handleImage(image);
    }

    private void postReply(Consumer<ControllerReply> callback, ControllerReply reply) {
        loop.execute(() -> callback.accept(reply));
    }

    /** R2: what one incarnation has decided must not go out in the name of the next. */
    private void sendAsIncarnation(Runnable sender) {
        BrokerIncarnation identity = state.identity();
        clientLoop.execute(() -> {
            if (identity != null && identity.equals(client.getIdentity())) {
                sender.run();
            }
        });
    }
}
