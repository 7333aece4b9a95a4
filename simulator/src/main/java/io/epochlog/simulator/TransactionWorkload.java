package io.epochlog.simulator;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.check.TransactionChecker;
import io.epochlog.simulator.client.ClientActor;
import io.epochlog.simulator.client.ReadCommittedActor;
import io.epochlog.simulator.client.RegistrationLosses;
import io.epochlog.simulator.client.TransactionalActor;
import io.epochlog.simulator.client.UnknownOutcomeOperator;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.simulator.cluster.StorageVariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The transactional clients that a share of the runs adds to the topic of the other clients. */
final class TransactionWorkload {
    /** With two, a transaction's coordinator and its group's can fail separately. */
    private static final int OFFSETS_PARTITION_COUNT = 2;

    /** For campaigns that concentrate on transactions. The first half overlaps the seeds of {@link CompactionWorkload}. */
    private static final long FIRST_DEDICATED_SEED = 75_000_000;

    private static final long LAST_DEDICATED_SEED = 84_999_999;

    /** In a million seeds from here, the producer of protocol 1 ends its transactions as KafkaJS does. */
    static final long FIRST_KAFKAJS_SEED = 81_000_000;

    private TransactionWorkload() {}

    /** Does not draw from the run's generator, so the other seeds keep their schedules. */
    static boolean isEnabled(long seed, StorageVariant variant) {
        return (seed % 4 == 0 || (seed >= FIRST_DEDICATED_SEED && seed <= LAST_DEDICATED_SEED))
                && variant.initialFeatureVersion() >= FeatureVersion.V4;
    }

    /** Otherwise too few elections remove a marker for a campaign of {@link Campaign#MIN_SEEDS_FOR_COVERAGE} seeds. */
    static boolean requiresForcedElection(long seed) {
        return seed % 16 == 0;
    }

    static List<ClientActor> startActors(
            SimulatedCluster cluster, Topic topic, ReplicaChecker replicas, boolean withRacks) {
        cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, OFFSETS_PARTITION_COUNT, Map.of());
        TransactionChecker checker = new TransactionChecker(
                (partitionIndex, offset) -> replicas.getCommittedLog(new PartitionId(topic.id(), partitionIndex))
                        .isRemovedOffset(offset));
        RegistrationLosses losses = new RegistrationLosses(cluster);
        List<ClientActor> actors = new ArrayList<>();
        long seed = cluster.getSimulation().getSeed();
        boolean modelsKafkaJs = seed >= FIRST_KAFKAJS_SEED && seed < FIRST_KAFKAJS_SEED + 1_000_000;
        actors.add(new TransactionalActor(
                cluster, topic, checker, losses, modelsKafkaJs ? TransactionalActor.KAFKAJS_END_VERSION : 2));
        actors.add(new TransactionalActor(cluster, topic, checker, losses, 5));
        actors.add(new UnknownOutcomeOperator(cluster, topic, checker, losses));
        for (int index = 0; index < TransactionalActor.countWrittenPartitions(topic); index++) {
            PartitionId partitionId = new PartitionId(topic.id(), index);
            actors.add(new ReadCommittedActor(
                    cluster, topic, partitionId, replicas.getCommittedLog(partitionId), checker));
            if (withRacks) {
                actors.add(new ReadCommittedActor(
                        cluster, topic, partitionId, replicas.getCommittedLog(partitionId), checker));
                actors.getLast().assignRack();
            }
        }
        return actors;
    }
}
