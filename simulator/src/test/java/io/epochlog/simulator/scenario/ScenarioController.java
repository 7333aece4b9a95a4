package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.Simulation;
import io.epochlog.testkit.controller.ScriptedChannel;
import io.epochlog.testkit.controller.ScriptedController;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Elects the leaders of a scenario's topic, and answers like a controller before 0.4.0. */
final class ScenarioController extends ScriptedController {
    private static final List<Integer> REPLICAS = List.of(Scenario.A, Scenario.B, Scenario.C);

    private final int partitionCount;

    private final Map<Integer, String> machineNames = new HashMap<>();

    private int lastForcedEpoch = -1;
    private @Nullable LineageEntry lastStartOfPrunedLineage;

    ScenarioController(Simulation simulation, int partitionCount) {
        super(simulation);
        this.partitionCount = partitionCount;
    }

    ControllerChannel registerBroker(NodeRuntime runtime) {
        return registerBroker(runtime, machineNames.getOrDefault(runtime.nodeId(), "broker" + runtime.nodeId()));
    }

    /** Takes effect with the broker's next registration. */
    void setMachineName(int brokerId, String name) {
        machineNames.put(brokerId, name);
    }

    void setTopicSettings(Map<String, String> settings) {
        commitRecords(List.of(
                new MetadataRecord.PutTopic(Scenario.TOPIC_ID, Scenario.TOPIC_NAME, new TopicConfig(settings))));
    }

    void markDead(int brokerId) {
        setBrokerLive(brokerId, false);
    }

    /** Assigns every partition; the first member of the ISR leads. */
    void electLeader(int epoch, int... isrBrokerIds) {
        List<BrokerIncarnation> isr = Arrays.stream(isrBrokerIds)
                .mapToObj(
                        id -> Objects.requireNonNull(getImage().findBroker(id)).identity())
                .toList();
        List<MetadataRecord> records = new ArrayList<>();
        if (getImage().findTopic(Scenario.TOPIC_ID) == null) {
            records.add(new MetadataRecord.PutTopic(Scenario.TOPIC_ID, Scenario.TOPIC_NAME, TopicConfig.DEFAULTS));
        }
        for (int index = 0; index < partitionCount; index++) {
            PartitionId partitionId = new PartitionId(Scenario.TOPIC_ID, index);
            PartitionState previous = getImage().findPartition(partitionId);
            int version = previous == null ? 0 : previous.version() + 1;
            records.add(new MetadataRecord.PutPartition(
                    partitionId,
                    new PartitionState(
                            REPLICAS,
                            List.of(),
                            isr.getFirst(),
                            epoch,
                            version,
                            isr,
                            lastStartOfPrunedLineage,
                            lastForcedEpoch,
                            -1,
                            previous == null ? 0 : previous.minLogStartOffset(),
                            List.of())));
        }
        commitRecords(records);
    }

    /** Takes effect with the next election. */
    void setLastForcedEpoch(int epoch) {
        lastForcedEpoch = epoch;
    }

    /** Takes effect with the next election. Releases before 0.4.0 also pruned a lineage while a replica was absent. */
    void pruneLineage(LineageEntry lastStart) {
        lastStartOfPrunedLineage = lastStart;
    }

    /** Serves only the requests that scripted scenarios cause. */
    @Override
    protected void handleRequest(
            ScriptedChannel channel, ControllerRequest request, Consumer<ControllerReply> callback) {
        EventLoop loop = channel.getLoop();
        if (request instanceof ControllerRequest.AllocateProducerIds) {
            // Each broker asks at its start, but a scenario's clients choose their own IDs.
            return;
        }
        if (request instanceof ControllerRequest.GetLineage lookup && lastStartOfPrunedLineage != null) {
            loop.execute(() -> callback.accept(
                    lookup.epoch() == ControllerRequest.GetLineage.RETAINED_ANCESTORS
                            ? new ControllerReply.Lineage(List.of())
                            : new ControllerReply.PrunedLineage(-1)));
            return;
        }
        if (request instanceof ControllerRequest.ExpireRecords) {
            loop.execute(() ->
                    callback.accept(new ControllerReply.Failure(ControllerError.INVALID_REQUEST, "unknown request")));
            return;
        }
        if (request instanceof ControllerRequest.DeleteRecords deletion) {
            setMinLogStartOffset(deletion.partitionId(), deletion.offset());
            return;
        }
        assertThat(request).isInstanceOf(ControllerRequest.RefreshMetadata.class);
        loop.scheduleMs(
                1,
                () -> callback.accept(
                        channel.getImage().getIndex() == getImage().getIndex()
                                ? new ControllerReply.Success()
                                : new ControllerReply.Failure(ControllerError.TIMED_OUT, "the metadata is held")));
    }
}
