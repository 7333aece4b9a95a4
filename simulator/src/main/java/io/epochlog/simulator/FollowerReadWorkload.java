package io.epochlog.simulator;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.client.ClientActor;
import io.epochlog.simulator.client.ConsumerActor;
import io.epochlog.simulator.client.PositionValidation;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/** The consumers with a rack that a share of the runs adds. Their brokers are in three racks. */
final class FollowerReadWorkload {
    /** For campaigns that concentrate on reads from followers. The first half overlaps the seeds of {@link TieringWorkload}. */
    private static final long FIRST_DEDICATED_SEED = 89_000_000;

    private static final long LAST_DEDICATED_SEED = 90_999_999;

    private FollowerReadWorkload() {}

    /** Does not draw from the run's generator, so the other seeds keep their schedules. */
    static boolean isEnabled(long seed) {
        return seed % 7 == 3 || (seed >= FIRST_DEDICATED_SEED && seed <= LAST_DEDICATED_SEED);
    }

    /** Starts a model of the Java consumer and one of librdkafka for each partition. */
    static List<ClientActor> startActors(SimulatedCluster cluster, Topic topic, ReplicaChecker replicas) {
        List<ClientActor> actors = new ArrayList<>();
        for (int index = 0; index < topic.partitions().size(); index++) {
            PartitionId partitionId = new PartitionId(topic.id(), index);
            for (PositionValidation validation :
                    List.of(PositionValidation.IN_EACH_EPOCH, PositionValidation.AFTER_EPOCH_INCREASE)) {
                ConsumerActor consumer = new ConsumerActor(
                        cluster, topic, partitionId, replicas.getCommittedLog(partitionId), validation);
                consumer.assignRack();
                actors.add(consumer);
            }
        }
        return actors;
    }
}
