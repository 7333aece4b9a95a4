package io.epochlog.cli.bench;

import io.epochlog.bench.ShardFiles;
import io.epochlog.bench.cluster.TopicAdmin;
import io.epochlog.cli.common.OutputOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Completes a sharded run. */
@Command(name = "merge", description = "Verify and report a sharded run from its result files.")
final class BenchMergeCommand implements Callable<Integer> {
    @Mixin
    OutputOptions output;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The result file of every shard.")
    List<Path> files = new ArrayList<>();

    @Option(
            names = "--bootstrap-server",
            paramLabel = "HOST:PORT",
            description = "Also delete the run's topics and groups from this cluster.")
    @Nullable
    String bootstrapServers;

    @Override
    public Integer call() {
        ShardFiles.MergedRun run = ShardFiles.mergeResults(files);
        int exitCode = BenchCommand.printReport(output, run.report());
        if (bootstrapServers != null) {
            try (TopicAdmin admin = new TopicAdmin(run.workload(), bootstrapServers, run.names())) {
                admin.deleteTopicsAndGroups();
            }
        }
        return exitCode;
    }
}
