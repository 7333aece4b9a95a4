package io.epochlog.controller.client;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.DiskReport;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.runtime.network.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A broker's link to the controllers. Confined to the state thread. */
public final class ControllerClient implements ControllerChannel {
    public ControllerClient(
            NodeRuntime runtime,
            Map<Integer, Endpoint> controllers,
            BrokerProfile profile,
            ControllerClientSettings settings,
            BrokerDiskStatus diskStatus) {}

    /** Registers a new incarnation. {@link #getIdentity} is null from this call until {@code onRegistered} runs. */
    @SuppressWarnings("DoNotCallSuggester")
    public void register(DiskReport report, Runnable onRegistered) {
        throw new UnsupportedOperationException();
    }

    @Override
    public MetadataImage getImage() {
        return MetadataImage.EMPTY;
    }

    @Override
    public @Nullable BrokerIncarnation getIdentity() {
        return null;
    }

    @Override
    public void addMetadataListener(Consumer<MetadataUpdate> listener) {}

    @Override
    public void sendProposals(List<PartitionProposal> proposals) {}

    @Override
    public void sendRequest(ControllerRequest request, long timeoutMs, Consumer<ControllerReply> callback) {}

    @Override
    public long getLastConfirmationMs() {
        return 0;
    }
}
