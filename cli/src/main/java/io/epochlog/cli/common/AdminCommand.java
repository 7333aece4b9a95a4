package io.epochlog.cli.common;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

/** A command that runs with one admin client and prints one result. */
public abstract class AdminCommand implements Callable<Integer> {
    @Mixin
    public ConnectionOptions connection;

    @Mixin
    public OutputOptions output;

    protected abstract void runCommand(Admin admin) throws ExecutionException, InterruptedException;

    @Override
    public final Integer call() throws ExecutionException, InterruptedException {
        try (Admin admin = connection.createAdmin()) {
            runCommand(admin);
        }
        return CommandLine.ExitCode.OK;
    }
}
