package io.epochlog.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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

    @Option(names = "--config", paramLabel = "KEY=VALUE", description = "Setting to change. Repeatable.")
    List<String> settingTexts = new ArrayList<>();

    @Option(names = "--delete-config", paramLabel = "KEY", description = "Setting to reset to its default. Repeatable.")
    List<String> resetKeys = new ArrayList<>();

    @Override
    protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
        List<AlterConfigOp> operations = new ArrayList<>();
        resetKeys.forEach(
                key -> operations.add(new AlterConfigOp(new ConfigEntry(key, null), AlterConfigOp.OpType.DELETE)));
        TopicSettings.parseSettings(command, settingTexts)
                .forEach((key, value) ->
                        operations.add(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET)));
        if (operations.isEmpty() && partitionCount == null) {
            throw new CommandException("nothing to change; give --partitions, --config or --delete-config");
        }
        addPartitions(admin, new CreatePartitionsOptions().validateOnly(true));
        if (!operations.isEmpty()) {
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, name), operations))
                    .all()
                    .get();
        }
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
