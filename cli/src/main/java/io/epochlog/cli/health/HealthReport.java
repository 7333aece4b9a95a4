package io.epochlog.cli.health;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.RefusedProducer;
import io.epochlog.launcher.ClusterHealth;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * The health of partitions and controllers. A failed controller makes an otherwise healthy cluster degraded.
 *
 * @param awaitedBrokers the brokers that are down, are not declared lost, and hold a replica of a partition without a leader
 * @param refusedProducers those of the last minutes; they do not affect the status
 */
public record HealthReport(
        @JsonUnwrapped ClusterHealth cluster,
        List<Integer> slowBrokers,
        List<Integer> awaitedBrokers,
        List<RefusedProducer> refusedProducers,
        ControllerHealth controllers) {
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
                cluster, List.of(), List.of(), List.of(), ControllerHealth.createUnknown(cluster.error()));
    }

    /** Adds the commands that end the waits of elections. {@code connectionArguments} are as a shell reads them. */
    public String formatWithCommands(String connectionArguments) {
        StringBuilder text = new StringBuilder(formatSummary());
        for (RefusedProducer producer : refusedProducers) {
            text.append("\nrefused producer: %s, topic %s: %s"
                    .formatted(
                            Table.formatCell(producer.client()),
                            producer.topic(),
                            Table.formatCell(producer.reason())));
        }
        if (!awaitedBrokers.isEmpty()) {
            text.append("\nStart the brokers that elections wait for. Only if a broker's disk is gone for good, run:");
        }
        for (int brokerId : awaitedBrokers) {
            text.append("\n  epochlog broker declare-lost " + brokerId + " --accept-data-loss " + connectionArguments);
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
                ? cluster.formatSummary() + ClusterHealth.formatProblem("slow brokers", slowBrokers)
                        + ClusterHealth.formatProblem("brokers that elections wait for", awaitedBrokers)
                        + "\n" + controllers.formatSummary()
                : cluster.formatSummary();
    }
}
