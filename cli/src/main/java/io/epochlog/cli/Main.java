package io.epochlog.cli;

import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.DurationConverter;
import io.epochlog.cli.common.ErrorReporter;
import java.time.Duration;
import picocli.CommandLine;

/** The entry point of bin/epochlog. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        if (arguments.length == 0 || !arguments[0].equals("server")) {
            System.setProperty("logback.configurationFile", "cli-logback.xml");
        }
        System.exit(executeCommand(arguments));
    }

    private static int executeCommand(String[] arguments) {
        for (String argument : arguments) {
            if (argument.indexOf(ConnectionOptions.REPLACEMENT_CHARACTER) >= 0) {
                System.err.println("error: the argument '" + argument + "' cannot be decoded as UTF-8");
                return CommandLine.ExitCode.USAGE;
            }
        }
        CommandLine commandLine = createCommandLine();
        int exitCode = commandLine.execute(arguments);
        commandLine.getOut().flush();
        if (System.out.checkError()) {
            System.err.println("error: standard output is incomplete, because a write to it failed");
            return CommandLine.ExitCode.SOFTWARE;
        }
        return exitCode;
    }

    /** Returns the command tree. Tests redirect its output and execute it in their own JVM. */
    public static CommandLine createCommandLine() {
        ErrorReporter errorReporter = new ErrorReporter();
        return new CommandLine(new EpochlogCommand())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpAutoWidth(true)
                .registerConverter(Duration.class, new DurationConverter())
                .setExecutionExceptionHandler(errorReporter)
                .setParameterExceptionHandler(errorReporter);
    }
}
