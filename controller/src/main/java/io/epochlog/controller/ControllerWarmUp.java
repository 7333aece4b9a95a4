package io.epochlog.controller;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.controller.admin.FirstOffsets;
import io.epochlog.controller.admin.TopicOperations;
import io.epochlog.controller.balance.Reassignments;
import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.common.WriteQueue;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.election.RecoveryElections;
import io.epochlog.controller.health.ExitEvidence;
import io.epochlog.controller.health.FailureDetector;
import io.epochlog.controller.membership.BrokerMembership;
import io.epochlog.controller.membership.ProposalHandler;
import io.epochlog.controller.membership.ProposalInbox;
import io.epochlog.controller.placement.ReplicaPlacer;
import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.publish.DeltaLog;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.LogEntry;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Fails and restarts the brokers of an imaginary cluster, so that the JVM has compiled the failover path before the first
 * real failure. Interpreted, that path takes several times as long (journal/failover-speed.md). Confined to one thread of
 * any kind: it shares no state with the node, sends nothing and logs nothing.
 */
public final class ControllerWarmUp {
    private static final int BROKER_COUNT = 3;
    private static final int TOPIC_COUNT = 6;
    private static final int PARTITIONS_PER_TOPIC = 100;
    private static final int FAILOVER_COUNT = 12;

    private final FailureDetector detector;
    private final LeaderElections elections;
    private final BrokerMembership membership;
    private final ProposalHandler proposals;
    private final FirstOffsets firstOffsets;
    private final DeltaLog deltaLog = new DeltaLog(0);
    private final ControllerState state = new ControllerState();
    private long entryIndex;

    ControllerWarmUp(NodeRuntime runtime) {
        ControllerSettings settings = ControllerSettings.DEFAULTS;
        ControllerMetrics metrics = new ControllerMetrics(new DiscardedMetrics());
        ExitEvidence exits = new ExitEvidence();
        detector = new FailureDetector(runtime, settings.failureDetection(), () -> state, exits, () -> {});
        elections = new LeaderElections(metrics, detector::isSuspect, detector::isDiskFull);
        Reassignments reassignments = new Reassignments(metrics, elections, _ -> true, detector::isDiskFull);
        membership = new BrokerMembership(metrics, detector, exits, elections, reassignments);
        RecoveryElections recoveries = new RecoveryElections(elections, () -> 0);
        firstOffsets = new FirstOffsets(detector::getObservedMs);
        proposals = new ProposalHandler(
                metrics,
                settings.limits().lineageEpochCount(),
                elections,
                recoveries,
                reassignments,
                detector,
                firstOffsets);
    }

    /** Uses about a second of CPU time on a background thread. */
    public static void start(NodeRuntime runtime) {
        runtime.threads().startBackgroundLoop("warm-up").execute(() -> new ControllerWarmUp(runtime).runFailovers());
    }

    /** Returns the final state. */
    @CanIgnoreReturnValue
    ControllerState runFailovers() {
        for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
            registerBroker(brokerId);
        }
        createTopics();
        settlePartitions();
        for (int index = 0; index < FAILOVER_COUNT; index++) {
            int brokerId = index % BROKER_COUNT;
            commitEntry(batch -> {
                detector.recordStopping(batch.getBroker(brokerId).identity());
                membership.updateLiveness(batch, Integer.MAX_VALUE);
            });
            settlePartitions();
            registerBroker(brokerId);
            settlePartitions();
        }
        return state;
    }

    private void registerBroker(int brokerId) {
        Endpoint endpoint = new Endpoint("broker" + brokerId, 9092);
        UUID directoryId = new UUID(1, brokerId);
        DiskReport report = new DiskReport(null, directoryId, new WalPosition(entryIndex, 0), 0, false, List.of());
        BrokerProfile profile = new BrokerProfile(endpoint, endpoint, "", endpoint.host());
        commitEntry(batch -> membership.registerBroker(
                batch, brokerId, new BrokerMessage.Register(new UUID(2, entryIndex), 1, 0, profile, report)));
    }

    private void createTopics() {
        TopicOperations topics = new TopicOperations(
                ControllerSettings.DEFAULTS.limits(),
                current -> new ReplicaPlacer(current, ControllerSettings.DEFAULTS.peerLimit(), new SplittableRandom(1)),
                detector::isDiskFull,
                elections);
        for (int index = 0; index < TOPIC_COUNT; index++) {
            ControllerRequest.CreateTopic request = new ControllerRequest.CreateTopic(
                    new UUID(-index, index + 1),
                    "topic" + index,
                    PARTITIONS_PER_TOPIC,
                    BROKER_COUNT,
                    List.of(),
                    Map.of(),
                    false);
            commitEntry(batch -> batch.runAtomically(() -> topics.createTopic(batch, request)));
        }
    }

    /** Has each leader start its new epochs, and change its other ISRs to the live replicas. */
    private void settlePartitions() {
        List<Integer> brokerIds = List.of(0, 1, 2);
        List<BrokerIncarnation> liveBrokers = LeaderElections.listLiveIncarnations(state.getImage(), brokerIds);
        for (BrokerIncarnation leader : liveBrokers) {
            commitEntry(batch -> {
                BrokerMessage message =
                        new BrokerMessage.Propose(leader.incarnation(), listProposals(batch, leader, liveBrokers));
                ProposalInbox inbox = new ProposalInbox(Codec.FIRST_VERSION);
                inbox.offerMessage(BrokerMessage.CODEC.encode(message, Codec.FIRST_VERSION), 0);
                inbox.takeProposals(leader.incarnation())
                        .forEach(proposal -> proposals.handleProposal(batch, leader, proposal));
            });
        }
    }

    private static List<PartitionProposal> listProposals(
            WriteBatch batch, BrokerIncarnation leader, List<BrokerIncarnation> isr) {
        List<PartitionProposal> result = new ArrayList<>();
        for (PartitionId partitionId :
                batch.getState().getPartitionIndex().getLoad(leader.brokerId()).partitions()) {
            PartitionState partition = batch.getPartition(partitionId);
            int epoch = partition.epoch();
            if (leader.equals(partition.leader())) {
                result.add(
                        partition.isEpochStarted()
                                ? new PartitionProposal.ChangeIsr(partitionId, epoch, partition.version(), isr)
                                : new PartitionProposal.StartEpoch(
                                        partitionId,
                                        partition.version(),
                                        new LineageEntry(epoch, 1_000L * epoch, epoch - 1),
                                        isr));
            }
        }
        return result;
    }

    /** Takes the steps of {@link WriteQueue} and {@link ControllerNode}, except for commit callbacks, which log. */
    private void commitEntry(Consumer<WriteBatch> operation) {
        WriteBatch batch = new WriteBatch(state);
        operation.accept(batch);
        LogEntry entry = LogEntry.decodeEntry(new LogEntry(entryIndex, batch.getRecords())
                .encodeEntry(batch.getImage().getFeatureVersion()));
        MetadataImage previousImage = state.getImage();
        state.replayRecords(++entryIndex, entry.records());
        deltaLog.appendDelta(previousImage, state.getImage(), entry.listImageRecords());
    }

    /** Keeps imaginary elections out of the node's metrics. */
    private static final class DiscardedMetrics implements Metrics {
        @Override
        public Counter createCounter(String name, String help) {
            return _ -> {};
        }

        @Override
        public Histogram createHistogram(String name, String help) {
            return _ -> {};
        }

        @Override
        public void registerGauge(String name, String help, LongSupplier value) {}

        @Override
        public void registerGaugeFamily(GaugeFamily family) {}
    }
}
