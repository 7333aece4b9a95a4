package io.epochlog.cli;

import java.time.Duration;
import picocli.CommandLine;

/** The entry point of bin/epochlog. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        if (arguments.length == 0 || !arguments[0].equals("server")) {
            System.setProperty("logback.configurationFile", "cli-logback.xml");
        }
        System.exit(createCommandLine().execute(arguments));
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
