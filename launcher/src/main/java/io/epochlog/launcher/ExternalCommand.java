package io.epochlog.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs a short helper program to completion. */
public final class ExternalCommand {
    record Result(int exitCode, String output) {}

    private ExternalCommand() {}

    static Result runCommand(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            process.getOutputStream().close();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            return new Result(process.onExit().join().exitValue(), output.trim());
        } catch (IOException e) {
            throw new LauncherException("cannot run " + String.join(" ", command), e);
        }
    }

    public static void runChecked(String... command) {
        Result result = runCommand(command);
        if (result.exitCode() != 0) {
            throw new LauncherException("'%s' exited with status %d: %s"
                    .formatted(String.join(" ", command), result.exitCode(), result.output()));
        }
    }
}
