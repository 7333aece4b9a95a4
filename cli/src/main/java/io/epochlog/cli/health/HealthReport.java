package io.epochlog.cli.health;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.RefusedProducer;
import io.epochlog.launcher.ClusterHealth;
import io.epochlog.metadata.control.EarlyRelease;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * The health of partitions and controllers. A failed controller makes an otherwise healthy cluster degraded.
 *
 * @param unreachableBrokers those that the active controller considers live, but that did not answer on their Kafka port
 * @param awaitedBrokers the brokers that are down, are not declared lost, and hold a replica of a partition without a leader
 * @param offlineShards those of live brokers, whose disks were unusable at the start
 * @param underReplicatedDeletedPartitions those of hidden topics that lack a leader or an in-sync replica
 * @param refusedProducers those of the last minutes; they do not affect the status
 */
public record HealthReport(
        @JsonUnwrapped ClusterHealth cluster,
        List<Integer> slowBrokers,
        List<Integer> unreachableBrokers,
        List<Integer> awaitedBrokers,
        List<Shard> offlineShards,
        List<String> underReplicatedDeletedPartitions,
        List<BucketProblem> bucketProblems,
        List<RefusedProducer> refusedProducers,
        ControllerHealth controllers) {

    public record BucketProblem(int brokerId, String message) {}

    public record Shard(int brokerId, int shardIndex, long replicaCount) {
        @Override
        public String toString() {
            return "shard %d of broker %d with %d replicas".formatted(shardIndex, brokerId, replicaCount);
        }
    }

    public static HealthReport fetchReport(ConnectionOptions connection) {
        try {
            return ClusterView.queryCluster(
                    connection, view -> new HealthQuery(view).fetchReport(connection.getTimeout()));
        } catch (CommandException | AuthorizationException e) {
            return createUnreachable(e);
        }
    }

    public static HealthReport createUnreachable(Exception failure) {
        ClusterHealth cluster = ClusterHealth.createUnreachable(
                failure instanceof ExecutionException
                        ? Objects.requireNonNullElse(failure.getCause(), failure)
                        : failure);
        return new HealthReport(
                cluster,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                ControllerHealth.createUnknown(cluster.error()));
    }

    /** Adds the commands that end the waits of elections. {@code connectionArguments} are as a shell reads them. */
    public String formatWithCommands(String connectionArguments) {
        StringBuilder text = new StringBuilder(formatSummary());
        EarlyRelease release = controllers.lastEarlyRelease();
        if (release != null) {
            text.append(
                    "\ndeleted data was purged early in the last 24 hours, because a disk was filling: last of topic %s, for broker %d"
                            .formatted(release.topicName(), release.brokerId()));
        }
        for (RefusedProducer producer : refusedProducers) {
            text.append("\nrefused producer: %s, topic %s: %s"
                    .formatted(
                            Table.formatCell(producer.client()),
                            producer.topic(),
                            Table.formatCell(producer.reason())));
        }
        for (BucketProblem problem : bucketProblems) {
            text.append("\nbucket, broker %d: %s".formatted(problem.brokerId(), Table.formatCell(problem.message())));
        }
        if (!bucketProblems.isEmpty()) {
            text.append(
                    "\nIf the bucket is unreachable or has lost objects, check the object.store.* settings and the credentials, or restore it. Brokers retry.");
        }
        if (!unreachableBrokers.isEmpty()) {
            text.append(
                    "\nThose brokers count as missing, and their partitions as without a leader, although connected clients may still be served."
                            + " Check client.max.connections, their advertised addresses and the network.");
        }
        if (!awaitedBrokers.isEmpty()) {
            text.append("\nStart the brokers that elections wait for. Only if a broker's disk is gone for good, run:");
        }
        for (int brokerId : awaitedBrokers) {
            text.append("\n  epochlog broker declare-lost " + brokerId + " --accept-data-loss " + connectionArguments);
        }
        if (!offlineShards.isEmpty()) {
            text.append(
                    "\nThe broker's log names the cause for each offline shard. Mount, repair or replace that disk, and restart the broker.");
        }
        if (offlineShards.stream().anyMatch(shard -> shard.replicaCount() > 0)) {
            text.append(
                            "\nTo rebuild its replicas on the broker's other shards meanwhile, run:\n  epochlog cluster rebalance --execute ")
                    .append(connectionArguments);
        }
        if (!controllers.movedBrokerIds().isEmpty()) {
            text.append(
                            "\nElections wait, because brokers have restarted on other hosts. Once their earlier processes are stopped, run:")
                    .append("\n  epochlog broker declare-stopped ");
            controllers
                    .movedBrokerIds()
                    .forEach(brokerId -> text.append(brokerId).append(' '));
            text.append(connectionArguments);
        }
        return text.toString();
    }

    public String formatSummary() {
        return cluster.hasResult()
                ? cluster.formatSummary()
                        + ClusterHealth.formatProblem(
                                "under-replicated partitions of deleted topics", underReplicatedDeletedPartitions)
                        + ClusterHealth.formatProblem(
                                "brokers that are running, but did not answer this command", unreachableBrokers)
                        + ClusterHealth.formatProblem("slow brokers", slowBrokers)
                        + ClusterHealth.formatProblem("shards with a failed disk", offlineShards)
                        + ClusterHealth.formatProblem("brokers that elections wait for", awaitedBrokers)
                        + "\n" + controllers.formatSummary()
                : cluster.formatSummary();
    }
}
