package io.epochlog.testkit.controller;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A controller whose elections the test makes. It keeps the image, updates the brokers, and accepts each current proposal unless
 * it is told to hold them. A subclass answers the requests that its tests cause.
 */
public abstract class ScriptedController {
    private final Simulation simulation;
    private final List<ScriptedChannel> channels = new ArrayList<>();
    private final Set<Integer> staleBrokerIds = new HashSet<>();
    private final List<PartitionProposal> heldProposals = new ArrayList<>();
    private MetadataImage image =
            MetadataImage.EMPTY.applyRecords(1, List.of(new MetadataRecord.SetClusterId(new UUID(7, 7))));
    private boolean holdingProposals;

    protected ScriptedController(Simulation simulation) {
        this.simulation = simulation;
    }

    /** {@code callback} must run on the loop of {@code channel}, and not inside this call. */
    protected abstract void handleRequest(
            ScriptedChannel channel, ControllerRequest request, Consumer<ControllerReply> callback);

    public MetadataImage getImage() {
        return image;
    }

    public PartitionState getPartition(PartitionId partitionId) {
        return Objects.requireNonNull(image.findPartition(partitionId));
    }

    public void commitRecords(List<MetadataRecord> records) {
        image = image.applyRecords(image.getIndex() + 1, records);
        channels.forEach(ScriptedChannel::scheduleUpdate);
    }

    /** Registers the broker's next incarnation. */
    public ScriptedChannel registerBroker(NodeRuntime runtime, String machine) {
        BrokerState previous = image.findBroker(runtime.nodeId());
        BrokerIncarnation identity = new BrokerIncarnation(
                runtime.nodeId(), previous == null ? 1 : previous.identity().incarnation() + 1);
        String host = "broker" + runtime.nodeId();
        BrokerProfile profile = new BrokerProfile(new Endpoint(host, 9092), new Endpoint(host, 9093), "", machine);
        commitRecords(List.of(new MetadataRecord.PutBroker(new BrokerState(identity, profile, true, false))));
        channels.add(new ScriptedChannel(this, runtime.loop(), identity));
        return channels.getLast();
    }

    public void setBrokerLive(int brokerId, boolean live) {
        commitRecords(List.of(new MetadataRecord.PutBroker(
                Objects.requireNonNull(image.findBroker(brokerId)).withLive(live))));
    }

    /** Keeps the broker's image as it is. */
    public void holdMetadata(int brokerId) {
        staleBrokerIds.add(brokerId);
    }

    public void releaseMetadata() {
        staleBrokerIds.clear();
        channels.forEach(ScriptedChannel::scheduleUpdate);
    }

    public void holdProposals() {
        holdingProposals = true;
    }

    public List<PartitionProposal> getHeldProposals() {
        return heldProposals;
    }

    public void acceptHeldProposals() {
        holdingProposals = false;
        heldProposals.forEach(this::handleProposal);
    }

    /** Increments only the version, as the production controller does. */
    public void rejectHeldProposals() {
        holdingProposals = false;
        heldProposals.stream()
                .map(PartitionProposal::partitionId)
                .distinct()
                .forEach(partitionId -> setMinLogStartOffset(
                        partitionId, getPartition(partitionId).minLogStartOffset()));
    }

    protected void setMinLogStartOffset(PartitionId partitionId, long offset) {
        PartitionState state = getPartition(partitionId);
        changePartition(partitionId, state.leader(), state.epoch(), state.isr(), state.lastStart(), offset);
    }

    /** Begins an epoch with the same ISR. */
    protected void setLeader(PartitionId partitionId, BrokerIncarnation leader) {
        PartitionState state = getPartition(partitionId);
        changePartition(
                partitionId, leader, state.epoch() + 1, state.isr(), state.lastStart(), state.minLogStartOffset());
    }

    boolean isMetadataHeld(int brokerId) {
        return staleBrokerIds.contains(brokerId);
    }

    void receiveProposals(List<PartitionProposal> proposals) {
        simulation.scheduleMs(1, () -> proposals.forEach(this::handleProposal));
    }

    private void handleProposal(PartitionProposal proposal) {
        PartitionState state = image.findPartition(proposal.partitionId());
        if (holdingProposals) {
            heldProposals.add(proposal);
        } else if (state != null
                && proposal instanceof PartitionProposal.StartEpoch start
                && start.version() == state.version()) {
            changePartition(
                    start.partitionId(),
                    state.leader(),
                    state.epoch(),
                    start.isr(),
                    start.start(),
                    state.minLogStartOffset());
        } else if (state != null
                && proposal instanceof PartitionProposal.ChangeIsr change
                && change.version() == state.version()) {
            changePartition(
                    change.partitionId(),
                    state.leader(),
                    state.epoch(),
                    change.isr(),
                    state.lastStart(),
                    state.minLogStartOffset());
        }
    }

    private void changePartition(
            PartitionId partitionId,
            @Nullable BrokerIncarnation leader,
            int epoch,
            List<BrokerIncarnation> isr,
            @Nullable LineageEntry lastStart,
            long minLogStartOffset) {
        PartitionState state = getPartition(partitionId);
        commitRecords(List.of(new MetadataRecord.PutPartition(
                partitionId,
                new PartitionState(
                        state.replicas(),
                        List.of(),
                        leader,
                        epoch,
                        state.version() + 1,
                        isr,
                        lastStart,
                        state.lastForcedEpoch(),
                        -1,
                        minLogStartOffset,
                        List.of()))));
    }
}
