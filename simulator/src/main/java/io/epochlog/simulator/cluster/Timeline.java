package io.epochlog.simulator.cluster;

import io.epochlog.metadata.PartitionId;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The faults and partition events of one run, printed when it fails. */
public final class Timeline {
    private final Simulation simulation;
    private final List<Event> events = new ArrayList<>();

    Timeline(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Records an event of one partition, or with null of the cluster. */
    public void recordEvent(@Nullable PartitionId partitionId, String description) {
        events.add(new Event(simulation.getNowMs(), partitionId, description));
    }

    /** Lists the cluster's events and those of {@code partitionId}, or with null of every partition. */
    public String formatEvents(@Nullable PartitionId partitionId) {
        StringBuilder text = new StringBuilder();
        for (Event event : events) {
            PartitionId subject = event.partitionId();
            if (subject == null || partitionId == null || subject.equals(partitionId)) {
                String label =
                        subject == null ? "*" : subject.topicId().toString().substring(0, 4) + "-" + subject.index();
                text.append(String.format("%7d ms  %-7s %s%n", event.timeMs(), label, event.description()));
            }
        }
        return text.toString();
    }

    private record Event(long timeMs, @Nullable PartitionId partitionId, String description) {}
}
