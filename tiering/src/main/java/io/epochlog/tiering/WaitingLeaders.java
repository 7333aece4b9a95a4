package io.epochlog.tiering;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The elected leaders that cannot start without the bucket (S6, S11), for {@code cluster health}. Confined to the state thread. */
final class WaitingLeaders {
    private final ControllerChannel controller;
    private final Map<PartitionId, Wait> waits = new TreeMap<>();

    private record Wait(BooleanSupplier canceled, String cause) {}

    WaitingLeaders(ControllerChannel controller) {
        this.controller = controller;
    }

    /** The leader waits until a request succeeds, or it is {@code canceled}. */
    <T> CompletableFuture<T> trackRequest(
            PartitionId partitionId, BooleanSupplier canceled, CompletableFuture<T> request) {
        Wait previous = waits.get(partitionId);
        Wait wait = new Wait(
                canceled,
                previous == null || previous.canceled().getAsBoolean() ? "it has not answered yet" : previous.cause());
        waits.put(partitionId, wait);
        return request.whenComplete((_, failure) -> {
            if (waits.remove(partitionId, wait) && failure != null && !canceled.getAsBoolean()) {
                waits.put(
                        partitionId,
                        new Wait(
                                canceled,
                                String.valueOf(Futures.unwrapFailure(failure).getMessage())));
            }
        });
    }

    List<String> listProblems() {
        waits.values().removeIf(wait -> wait.canceled().getAsBoolean());
        return waits.entrySet().stream()
                .map(entry -> "the leader of " + formatPartition(entry.getKey()) + " waits for the bucket: "
                        + entry.getValue().cause())
                .toList();
    }

    private String formatPartition(PartitionId partitionId) {
        Topic topic = controller.getImage().findTopic(partitionId.topicId());
        return topic == null ? partitionId.toString() : topic.name() + "-" + partitionId.index();
    }
}
