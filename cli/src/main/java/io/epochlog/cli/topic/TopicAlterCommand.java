package io.epochlog.cli.topic;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.CommandException;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Changes a topic. If any part of the change is invalid, none is applied. */
@Command(name = "alter", description = "Change a topic's settings or add partitions.")
final class TopicAlterCommand extends AdminCommand {
    @Spec
    CommandSpec command;

    @Parameters(paramLabel = "TOPIC", description = "Topic name.")
    String name;

    @Option(
            names = "--partitions",
            paramLabel = "COUNT",
            description = "New, higher number of partitions. Keys then map to other partitions.")
    @Nullable
    Integer partitionCount;

    @Mixin
    SettingChangeOptions change;

    @Override
    protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
        if (change.isEmpty() && partitionCount == null) {
            throw new CommandException("nothing to change; give --partitions, --config or --delete-config");
        }
        addPartitions(admin, new CreatePartitionsOptions().validateOnly(true));
        change.applyChange(admin, connection, name);
        addPartitions(admin, new CreatePartitionsOptions());
        output.print(Map.of("altered", name), () -> "Altered topic " + name + ".");
    }

    private void addPartitions(Admin admin, CreatePartitionsOptions options)
            throws ExecutionException, InterruptedException {
        if (partitionCount != null) {
            admin.createPartitions(Map.of(name, NewPartitions.increaseTo(partitionCount)), options)
                    .all()
                    .get();
        }
    }
}
