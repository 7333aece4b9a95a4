package io.epochlog.cli.quarantine;

import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.cli.operator.LeaderClient;
import io.epochlog.cli.operator.OperatorClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Appends removed records to their partitions again. It keeps no state of its own, so it can be interrupted and repeated. */
@Command(
        name = "restore",
        description = "Preview the removed records that the logs lack; append them, once each, with --execute.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:complete",
            "1:failed",
            "2:invalid arguments",
            "3:incomplete: a broker, shard, file or partition was unavailable, or a transaction has no marker"
        })
final class QuarantineRestoreCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Mixin
    QuarantineCatalog.Selection selection;

    @Option(names = "--execute", description = "Append the missing records.")
    boolean isExecuted;

    @Option(
            names = "--include-uncertain",
            description =
                    "Also append the UNCERTAIN records. They can be duplicates, supersede newer values, or belong to an aborted transaction.")
    boolean includesUncertain;

    /** The record counts before this run appended anything. */
    record PartitionEntry(
            String topic,
            int partition,
            long missingCount,
            long restoredCount,
            long retriedCount,
            long deletedCount,
            long uncertainCount,
            long uncommittedCount) {}

    record Report(boolean executed, List<PartitionEntry> partitions, List<String> problems) {
        String formatText() {
            Table table = new Table(
                    "TOPIC", "PARTITION", "MISSING", "RESTORED", "RETRIED", "DELETED", "UNCERTAIN", "UNCOMMITTED");
            partitions.forEach(row -> table.addRow(
                    row.topic(),
                    row.partition(),
                    row.missingCount(),
                    row.restoredCount(),
                    row.retriedCount(),
                    row.deletedCount(),
                    row.uncertainCount(),
                    row.uncommittedCount()));
            long missingCount =
                    partitions.stream().mapToLong(PartitionEntry::missingCount).sum();
            return table + (executed ? "\n\nAppended " : "\n\nPreview only. Add --execute to append ") + missingCount
                    + " missing records." + QuarantineCommand.formatProblems(problems);
        }
    }

    @Override
    public Integer call() {
        Report report = ClusterView.queryCluster(connection, this::restorePartitions);
        output.print(report, report::formatText);
        return QuarantineCommand.getExitCode(report.problems());
    }

    private Report restorePartitions(ClusterView cluster) {
        QuarantineCatalog catalog = new QuarantineCatalog(cluster, selection);
        List<PartitionEntry> entries = new ArrayList<>();
        List<String> problems = new ArrayList<>();
        try (OperatorClient client = new OperatorClient(connection.getClientProperties(), connection.getTimeout())) {
            catalog.visitPartitions((topic, index, quarantine) -> {
                // An old commit in the offsets topic would replace a newer one.
                if (topic.isInternal() || quarantine.getFileLocations().isEmpty()) {
                    return;
                }
                RestorePlan plan = new RestorePlan(
                        quarantine,
                        new LeaderClient(cluster, client, connection.getTimeout(), topic, index),
                        topic.config().isCompacted(),
                        includesUncertain);
                plan.getProblems().forEach(problem -> problems.add(topic.name() + "-" + index + ": " + problem));
                if (isExecuted) {
                    plan.appendMissingRecords();
                }
                entries.add(new PartitionEntry(
                        topic.name(),
                        index,
                        plan.countRecords(RestorePlan.Status.MISSING),
                        plan.countRecords(RestorePlan.Status.RESTORED),
                        plan.countRecords(RestorePlan.Status.RETRIED),
                        plan.countRecords(RestorePlan.Status.DELETED),
                        plan.countRecords(RestorePlan.Status.UNCERTAIN),
                        plan.countRecords(RestorePlan.Status.UNCOMMITTED)));
            });
        }
        problems.addAll(catalog.getProblems());
        return new Report(isExecuted, entries, problems);
    }
}
