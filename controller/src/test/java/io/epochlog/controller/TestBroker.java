package io.epochlog.controller;

import io.epochlog.controller.client.BrokerDiskStatus;
import io.epochlog.controller.client.ControllerClient;
import io.epochlog.controller.client.ControllerClientSettings;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.disk.ProofFile;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.AliasedNetwork;
import io.epochlog.testkit.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * A broker without logs: the production client, a disk described by fields, and the proposals that replicas send. Its
 * followers are always caught up.
 */
public final class TestBroker implements BrokerDiskStatus {
    private static final long RESEND_INTERVAL_MS = 250;

    public final SimulatedNode node;
    public final int brokerId;
    public final Map<PartitionId, LogPosition> positions = new HashMap<>();
    public final List<MetadataUpdate> updates = new ArrayList<>();
    public ControllerClient client;
    public EventLoop loop;
    public UUID clusterId;
    public UUID directoryId;
    public WalPosition walPosition = new WalPosition(0, 0);

    /** One for each shard above 0, from the next start. */
    public List<UUID> furtherDirectoryIds = List.of();

    public long metadataIndex;
    public long walStallMs;
    public boolean diskFull;
    /** Whether connections to the peer port are refused although the process runs, as by a firewall. */
    public boolean refusesConnections;

    public List<PartitionId> damagedPartitions = List.of();
    /** Whether each log is reported as an offsets log that lacks the copy of a compaction. */
    public boolean reportsIncompleteLogs;

    public boolean startsEpochs = true;
    public boolean changesIsr = true;

    private final TestCluster cluster;
    private final List<UUID> provenProcessIds = new ArrayList<>();

    TestBroker(TestCluster cluster, int machineId) {
        this.cluster = cluster;
        node = cluster.simulation.getNode(machineId);
        brokerId = machineId % AliasedNetwork.DUPLICATE_OFFSET;
        wipeDisk();
    }

    public void startProcess() {
        NodeRuntime runtime = AliasedNetwork.startRuntime(node);
        loop = runtime.loop();
        ProofFile proofFile = runtime.proofDirectory().openFile("test");
        if (!proofFile.readContent().hasRemaining()) {
            provenProcessIds.clear();
        }
        proofFile.writeContent(ByteBuffer.allocate(1));
        provenProcessIds.add(runtime.processId());
        Endpoint endpoint = new Endpoint(
                "localhost", node.getNodeId() + (refusesConnections ? AliasedNetwork.DUPLICATE_OFFSET : 0));
        client = new ControllerClient(
                runtime,
                cluster.voters,
                new BrokerProfile(endpoint, endpoint, "", "host" + node.getNodeId())
                        .withShards(1 + furtherDirectoryIds.size(), List.of()),
                ControllerClientSettings.DEFAULTS,
                this);
        updates.clear();
        client.setRecoveryListener(this::registerIncarnation);
        client.addMetadataListener(update -> {
            if (update.image().getIndex() < metadataIndex) {
                throw new IllegalStateException("index=" + update.image().getIndex() + " is below " + metadataIndex);
            }
            metadataIndex = update.image().getIndex();
            updates.add(update);
            sendProposals();
        });
        runtime.loop().repeatEveryMs(RESEND_INTERVAL_MS, this::sendProposals);
        registerIncarnation();
    }

    void registerIncarnation() {
        Map<Integer, DiskReport> reports = new HashMap<>();
        reports.put(
                0,
                new DiskReport(
                        clusterId,
                        directoryId,
                        walPosition,
                        metadataIndex,
                        false,
                        damagedPartitions,
                        List.copyOf(provenProcessIds),
                        null,
                        false));
        for (UUID furtherId : furtherDirectoryIds) {
            reports.put(
                    reports.size(), new DiskReport(clusterId, furtherId, walPosition, metadataIndex, false, List.of()));
        }
        client.register(reports, () -> {
            clusterId = client.getImage().getClusterId();
            walPosition = new WalPosition(getIdentity().incarnation(), walPosition.sequence() + 1);
            damagedPartitions = List.of();
            sendProposals();
        });
    }

    public void wipeDisk() {
        node.getDisk().wipe();
        provenProcessIds.clear();
        directoryId = new UUID(cluster.simulation.getRandom().nextLong(), 0);
        clusterId = null;
        walPosition = new WalPosition(0, 0);
        metadataIndex = 0;
        positions.clear();
    }

    public BrokerIncarnation getIdentity() {
        return client.getIdentity();
    }

    @Override
    public WalPosition getDurableWalPosition() {
        return walPosition;
    }

    @Override
    public long getAppendStallMs() {
        return walStallMs;
    }

    @Override
    public boolean isDiskFull() {
        return diskFull;
    }

    private void sendProposals() {
        if (getIdentity() == null) {
            return;
        }
        List<PartitionProposal> proposals = new ArrayList<>();
        TestCluster.listPartitions(client.getImage()).forEach((partitionId, state) -> {
            LogPosition position = positions.getOrDefault(partitionId, LogPosition.EMPTY);
            if (state.leader() == null && state.replicas().contains(brokerId)) {
                if (reportsIncompleteLogs) {
                    proposals.add(new PartitionProposal.HandOver(partitionId, state.epoch(), false));
                }
                proposals.add(new PartitionProposal.ReportPosition(
                        partitionId, state.epoch(), position, client.isLogLost(partitionId), true));
            } else if (getIdentity().equals(state.leader()) && !state.isEpochStarted() && startsEpochs) {
                LineageEntry start = new LineageEntry(state.epoch(), position.offset(), position.epoch());
                proposals.add(new PartitionProposal.StartEpoch(
                        partitionId, state.version(), start, buildIsr(state, state.isr())));
            } else if (getIdentity().equals(state.leader()) && state.isEpochStarted() && changesIsr) {
                List<BrokerIncarnation> isr = buildIsr(state, listDesiredMembers(state));
                if (!Set.copyOf(isr).equals(Set.copyOf(state.isr()))) {
                    proposals.add(new PartitionProposal.ChangeIsr(partitionId, state.epoch(), state.version(), isr));
                }
            }
        });
        client.sendProposals(proposals);
    }

    private List<BrokerIncarnation> listDesiredMembers(PartitionState state) {
        List<BrokerIncarnation> targets =
                LeaderElections.listLiveIncarnations(client.getImage(), state.targetReplicas());
        return targets.contains(getIdentity())
                        && targets.size() == state.targetReplicas().size()
                        && state.isr().containsAll(targets)
                ? targets
                : LeaderElections.listLiveIncarnations(client.getImage(), state.replicas());
    }

    private List<BrokerIncarnation> buildIsr(PartitionState state, List<BrokerIncarnation> members) {
        Set<BrokerIncarnation> isr = new LinkedHashSet<>(List.of(getIdentity()));
        members.stream().filter(client.getImage()::isLive).forEach(isr::add);
        if (isr.size() < 2) {
            isr.add(state.isr().stream()
                    .filter(member -> member.brokerId() != brokerId)
                    .findFirst()
                    .orElseThrow());
        }
        return List.copyOf(isr);
    }
}
