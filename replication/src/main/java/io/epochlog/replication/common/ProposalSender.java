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
import java.util.random.RandomGenerator;

/** Sends the proposals of all partitions in one message, and repeats each until it is withdrawn. */
public final class ProposalSender {
    private static final long RESEND_INTERVAL_MS = 250;

    /** The controller commits this many proposals of each of 60 brokers in about half a second. */
    private static final int MIN_OPEN_COUNT_FOR_DEFERRAL = 64;

    /** The failover that caused the backlog is meant to have ended by then. */
    private static final long MIN_DEFERRAL_MS = 5_000;

    private static final long MAX_DEFERRAL_MS = 10_000;

    private final EventLoop loop;
    private final ControllerChannel controller;
    private final Map<PartitionId, OpenProposal> openProposals = new LinkedHashMap<>();
    private final RandomGenerator random;
    private final PacedTask sendTask;
    private List<PartitionProposal> unsentProposals = new ArrayList<>();

    public ProposalSender(EventLoop loop, RandomGenerator random, ControllerChannel controller) {
        this.random = random;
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
        openProposals.put(
                proposals.getFirst().partitionId(),
                new OpenProposal(proposals, loop.getMonotonicMs() + RESEND_INTERVAL_MS));
        proposals.forEach(this::sendOnce);
    }

    /**
     * Like {@link #submitProposal}, for one that no request waits for. While many are open, it is first sent seconds later or by {@link
     * #sendOpenProposal}, so that it delays no other. Returns whether it was deferred.
     */
    public boolean submitDeferrableProposal(PartitionProposal proposal) {
        if (openProposals.size() < MIN_OPEN_COUNT_FOR_DEFERRAL) {
            submitProposal(proposal);
            return false;
        }
        long dueMs = loop.getMonotonicMs() + random.nextLong(MIN_DEFERRAL_MS, MAX_DEFERRAL_MS);
        openProposals.put(proposal.partitionId(), new OpenProposal(List.of(proposal), dueMs));
        return true;
    }

    /** Sends the partition's open proposal now, if it has one. */
    public void sendOpenProposal(PartitionId partitionId) {
        OpenProposal open = openProposals.get(partitionId);
        if (open != null) {
            submitProposals(open.proposals());
        }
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
        for (Map.Entry<PartitionId, OpenProposal> entry : openProposals.entrySet()) {
            if (nowMs >= entry.getValue().dueMs()) {
                List<PartitionProposal> proposals = entry.getValue().proposals();
                entry.setValue(new OpenProposal(proposals, nowMs + RESEND_INTERVAL_MS));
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

    private record OpenProposal(List<PartitionProposal> proposals, long dueMs) {}
}
