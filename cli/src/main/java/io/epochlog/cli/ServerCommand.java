package io.epochlog.cli;

import io.epochlog.server.ServerMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in this JVM. bin/epochlog has already selected the JVM options of its role. */
@Command(name = "server", description = "Run one broker or controller in the foreground.")
final class ServerCommand implements Callable<Integer> {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The node's configuration file. EPOCHLOG_CONFIG_* variables override it.")
    @Nullable
    Path configFile;

    @Override
    public Integer call() throws InterruptedException {
        ServerMain.runNode(configFile, System.getenv());
        return CommandLine.ExitCode.OK;
    }
}
