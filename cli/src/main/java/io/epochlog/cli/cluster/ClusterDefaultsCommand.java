package io.epochlog.cli.cluster;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.topic.SettingChangeOptions;
import io.epochlog.metadata.setting.ClusterSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.config.ConfigResource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows and changes the cluster-wide defaults. */
@Command(name = "defaults", description = "Show or change the cluster-wide defaults for topics.")
final class ClusterDefaultsCommand extends AdminCommand {
    @Mixin
    SettingChangeOptions change;

    @Override
    protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
        change.applyChange(admin, connection, null);
        ConfigResource broker = new ConfigResource(
                ConfigResource.Type.BROKER,
                admin.describeCluster().controller().get().idString());
        Map<String, String> defaults = new TreeMap<>(ClusterSettings.DEFAULTS.listValues());
        admin.describeConfigs(List.of(broker))
                .all()
                .get()
                .values()
                .forEach(config -> config.entries().forEach(entry -> defaults.replace(entry.name(), entry.value())));
        Table table = new Table("KEY", "VALUE");
        defaults.forEach(table::addRow);
        output.print(defaults, () -> table);
    }
}
