package io.epochlog.testkit.controller;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One broker incarnation's link to a {@link ScriptedController}. */
public final class ScriptedChannel implements ControllerChannel {
    private final ScriptedController controller;
    private final EventLoop loop;
    private final BrokerIncarnation identity;
    private final List<Consumer<MetadataUpdate>> listeners = new ArrayList<>();
    private MetadataImage appliedImage;
    private long disconnectionMs = Long.MAX_VALUE;
    private long updateDelayMs;

    ScriptedChannel(ScriptedController controller, EventLoop loop, BrokerIncarnation identity) {
        this.controller = controller;
        this.loop = loop;
        this.identity = identity;
        appliedImage = controller.getImage();
    }

    public EventLoop getLoop() {
        return loop;
    }

    public void setUpdateDelayMs(long delayMs) {
        updateDelayMs = delayMs;
    }

    /** Drops all later updates and proposals, and lets requests time out. */
    public void disconnect() {
        disconnectionMs = loop.getMonotonicMs();
    }

    /** Call on the broker's loop. */
    public void applyUpdates() {
        MetadataImage image = controller.getImage();
        if (isConnected()
                && !controller.isMetadataHeld(identity.brokerId())
                && appliedImage.getIndex() < image.getIndex()) {
            MetadataUpdate update = new MetadataUpdate(appliedImage, image, image.toRecords());
            appliedImage = image;
            listeners.forEach(listener -> listener.accept(update));
        }
    }

    @Override
    public MetadataImage getImage() {
        return appliedImage;
    }

    @Override
    public BrokerIncarnation getIdentity() {
        return identity;
    }

    @Override
    public void addMetadataListener(Consumer<MetadataUpdate> listener) {
        listeners.add(listener);
    }

    @Override
    public void sendProposals(List<PartitionProposal> proposals) {
        if (isConnected()) {
            controller.receiveProposals(List.copyOf(proposals));
        }
    }

    @Override
    public void sendRequest(ControllerRequest request, long timeoutMs, Consumer<ControllerReply> callback) {
        if (isConnected()) {
            controller.handleRequest(this, request, callback);
        } else {
            loop.scheduleMs(
                    timeoutMs,
                    () -> callback.accept(
                            new ControllerReply.Failure(ControllerError.TIMED_OUT, "no controller answered")));
        }
    }

    @Override
    public long getLastConfirmationMs() {
        return Math.min(disconnectionMs, loop.getMonotonicMs());
    }

    void scheduleUpdate() {
        if (updateDelayMs == 0) {
            loop.execute(this::applyUpdates);
        } else {
            loop.scheduleMs(updateDelayMs, this::applyUpdates);
        }
    }

    private boolean isConnected() {
        return disconnectionMs == Long.MAX_VALUE;
    }
}
