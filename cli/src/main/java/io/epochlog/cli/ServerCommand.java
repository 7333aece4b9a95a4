package io.epochlog.cli;

import io.epochlog.server.ServerMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in this JVM. bin/epochlog has already selected the JVM options of its role. */
@Command(name = "server", description = "Run one broker or controller in the foreground.")
final class ServerCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The node's configuration file.")
    Path configFile = Path.of("");

    @Override
    public Integer call() throws InterruptedException {
        ServerMain.runNode(configFile);
        return CommandLine.ExitCode.OK;
    }
}
