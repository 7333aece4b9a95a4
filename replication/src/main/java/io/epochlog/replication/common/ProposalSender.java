package io.epochlog.replication.common;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.PacedTask;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Sends the proposals of all partitions in one message, and repeats each until it is withdrawn. */
public final class ProposalSender {
    private static final long RESEND_INTERVAL_MS = 250;

    private final EventLoop loop;
    private final ControllerChannel controller;
    private final Map<PartitionId, SentProposal> openProposals = new LinkedHashMap<>();
    private final PacedTask sendTask;
    private List<PartitionProposal> unsentProposals = new ArrayList<>();

    public ProposalSender(EventLoop loop, ControllerChannel controller) {
        this.loop = loop;
        this.controller = controller;
        sendTask = new PacedTask(loop, TimeUnit.MILLISECONDS.toNanos(2), this::sendUnsent);
    }

    /** Replaces the partition's open proposal. */
    public void submitProposal(PartitionProposal proposal) {
        submitProposals(List.of(proposal));
    }

    /** Like {@link #submitProposal}, for proposals of one partition that are always sent in one message, in this order. */
    public void submitProposals(List<PartitionProposal> proposals) {
        openProposals.put(proposals.getFirst().partitionId(), new SentProposal(proposals, loop.getMonotonicMs()));
        proposals.forEach(this::sendOnce);
    }

    public void sendOnce(PartitionProposal proposal) {
        unsentProposals.add(proposal);
        sendTask.requestRun();
    }

    public void withdrawProposal(PartitionId partitionId) {
        openProposals.remove(partitionId);
    }

    /** Drops what is not sent yet: a proposal must not go out in the name of a later incarnation (R2). */
    public void close() {
        openProposals.clear();
        unsentProposals.clear();
    }

    public void handleTick() {
        long nowMs = loop.getMonotonicMs();
        for (Map.Entry<PartitionId, SentProposal> entry : openProposals.entrySet()) {
            if (nowMs - entry.getValue().sentMs() >= RESEND_INTERVAL_MS) {
                List<PartitionProposal> proposals = entry.getValue().proposals();
                entry.setValue(new SentProposal(proposals, nowMs));
                proposals.forEach(this::sendOnce);
            }
        }
    }

    private void sendUnsent() {
        if (!unsentProposals.isEmpty()) {
            List<PartitionProposal> proposals = unsentProposals;
            unsentProposals = new ArrayList<>();
            controller.sendProposals(proposals);
        }
    }

    private record SentProposal(List<PartitionProposal> proposals, long sentMs) {}
}
