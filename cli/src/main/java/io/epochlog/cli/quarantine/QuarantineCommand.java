package io.epochlog.cli.quarantine;

import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** Groups the commands for records that an election removed from a log (R9). */
@Command(
        name = "quarantine",
        description = "List and restore the records that forced elections removed.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {QuarantineListCommand.class, QuarantineRestoreCommand.class})
public final class QuarantineCommand {
    private static final int INCOMPLETE_EXIT_CODE = 3;

    private QuarantineCommand() {}

    static int getExitCode(List<String> problems) {
        return problems.isEmpty() ? CommandLine.ExitCode.OK : INCOMPLETE_EXIT_CODE;
    }

    static String formatProblems(List<String> problems) {
        return problems.stream().map(problem -> "\nIncomplete: " + problem).collect(Collectors.joining());
    }
}
