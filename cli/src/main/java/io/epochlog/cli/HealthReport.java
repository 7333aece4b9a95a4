package io.epochlog.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.epochlog.cli.operator.ControllerHealth;
import io.epochlog.launcher.ClusterHealth;

/** The health of partitions and controllers. A failed controller makes an otherwise healthy cluster degraded. */
record HealthReport(@JsonUnwrapped ClusterHealth cluster, ControllerHealth controllers) {
    static HealthReport addControllers(ClusterHealth cluster, ConnectionOptions connection) {
        if (cluster.status() == ClusterHealth.Status.UNREACHABLE) {
            return new HealthReport(cluster, ControllerHealth.createUnknown(cluster.error()));
        }
        ControllerHealth controllers = ControllerHealth.fetchHealth(connection);
        return new HealthReport(controllers.hasFailure() ? cluster.markDegraded() : cluster, controllers);
    }

    String formatSummary() {
        return cluster.status() == ClusterHealth.Status.UNREACHABLE
                ? cluster.formatSummary()
                : cluster.formatSummary() + "\n" + controllers.formatSummary();
    }
}
