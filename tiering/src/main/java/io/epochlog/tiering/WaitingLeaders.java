package io.epochlog.tiering;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.api.RemoteStorage.Preparation;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.tiering.common.Futures;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The elected leaders that cannot start without the bucket (S6, S11), for {@code cluster health}. Confined to the state thread. */
final class WaitingLeaders {
    private static final Logger LOG = LoggerFactory.getLogger(WaitingLeaders.class);

    private final ControllerChannel controller;
    private final Map<PartitionId, Wait> waits = new TreeMap<>();

    private record Wait(BooleanSupplier canceled, String cause, boolean conflicting) {}

    WaitingLeaders(ControllerChannel controller) {
        this.controller = controller;
    }

    /** The leader waits until a preparation succeeds without a conflict, or it is {@code canceled}. */
    CompletableFuture<Preparation> trackPreparation(
            PartitionId partitionId, BooleanSupplier canceled, CompletableFuture<Preparation> preparation) {
        Wait previous = waits.get(partitionId);
        Wait wait = previous == null || previous.canceled().getAsBoolean()
                ? new Wait(canceled, "it is reading the uploads", false)
                : new Wait(canceled, previous.cause(), previous.conflicting());
        waits.put(partitionId, wait);
        return preparation.whenComplete((result, failure) -> {
            if (!waits.remove(partitionId, wait) || canceled.getAsBoolean()) {
                return;
            }
            if (failure != null) {
                String cause = String.valueOf(Futures.unwrapFailure(failure).getMessage());
                waits.put(partitionId, new Wait(canceled, cause, false));
            } else if (result instanceof Preparation.Conflict conflict) {
                Wait conflictWait = new Wait(canceled, conflict.cause(), true);
                waits.put(partitionId, conflictWait);
                if (!wait.conflicting()) {
                    LOG.error("Not starting partition={}: {}", partitionId, describeWait(partitionId, conflictWait));
                }
            }
        });
    }

    List<String> listProblems() {
        waits.values().removeIf(wait -> wait.canceled().getAsBoolean());
        return waits.entrySet().stream()
                .map(entry -> describeWait(entry.getKey(), entry.getValue()))
                .toList();
    }

    private String describeWait(PartitionId partitionId, Wait wait) {
        Topic topic = controller.getImage().findTopic(partitionId.topicId());
        String topicName = topic == null ? partitionId.topicId().toString() : topic.name();
        String command =
                "epochlog partition force-election " + topicName + " " + partitionId.index() + " --accept-data-loss";
        String flag = "--ignore-uploads"
                + (controller.getImage().getFeatureVersion() < FeatureVersion.V5
                        ? "`, after `epochlog cluster finalize-upgrade`"
                        : "`");
        return "the leader of " + topicName + "-" + partitionId.index()
                + (wait.conflicting()
                        ? " waits for a choice: " + wait.cause() + ". `" + command
                                + "` keeps the uploads and moves the log to quarantine; to keep the log instead, add `"
                                + flag
                        : " waits for the bucket: " + wait.cause()
                                + ". To give up the uploaded records that its log lacks, run `" + command + " " + flag);
    }
}
