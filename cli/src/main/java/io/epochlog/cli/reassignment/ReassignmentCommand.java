package io.epochlog.cli.reassignment;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.ByteRateConverter;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Groups the commands that control replica moves, whatever started them. */
@Command(
        name = "reassignment",
        description = "Watch, throttle and cancel the moves of replicas.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            ReassignmentCommand.StatusCommand.class,
            ReassignmentCommand.ThrottleCommand.class,
            ReassignmentCommand.CancelCommand.class
        })
public final class ReassignmentCommand {
    @Command(name = "status", description = "Show the moving partitions and the throttle.")
    static final class StatusCommand extends AdminCommand {
        @Spec
        CommandSpec command;

        @Option(names = "--wait", description = "Show progress until no partition is moving.")
        boolean shouldWait;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            ReassignmentStatus status = shouldWait
                    ? ReassignmentStatus.waitForCompletion(
                            admin, connection, command.commandLine().getErr())
                    : ReassignmentStatus.fetchStatus(admin, connection);
            output.print(status, status::formatText);
        }
    }

    @Command(
            name = "throttle",
            description = "Set how fast each broker sends to added replicas. It applies at once, and persists.")
    static final class ThrottleCommand extends AdminCommand {
        @Parameters(
                paramLabel = "RATE",
                converter = ByteRateConverter.class,
                description = "Bytes per second, such as 50MiB.")
        long bytesPerSecond;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            ReassignmentRequests.setThrottle(admin, bytesPerSecond);
            output.print(
                    Map.of("throttle_bytes_per_second", bytesPerSecond),
                    () -> "Set the throttle to " + ByteRateConverter.formatBytes(bytesPerSecond)
                            + "/s per sending broker.");
        }
    }

    @Command(name = "cancel", description = "Return every moving partition to its original replicas.")
    static final class CancelCommand extends AdminCommand {
        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            int cancelledCount = ReassignmentRequests.cancelReassignments(
                    admin,
                    ReassignmentRequests.listReassignments(admin, connection).keySet());
            output.print(
                    Map.of("cancelled_count", cancelledCount), () -> "Cancelled " + cancelledCount + " reassignments.");
        }
    }
}
