package io.epochlog.cli.common;

import io.epochlog.bench.common.BenchException;
import io.epochlog.launcher.JvmShutdown;
import io.epochlog.launcher.LauncherException;
import io.epochlog.runtime.OperatorException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

/** Prints expected failures as one message. Only programming errors get a stack trace. */
public final class ErrorReporter
        implements CommandLine.IExecutionExceptionHandler, CommandLine.IParameterExceptionHandler {
    @Override
    public int handleExecutionException(Exception exception, CommandLine command, CommandLine.ParseResult parseResult) {
        // After SIGINT, a command fails only because the shutdown hooks are removing its resources.
        if (!JvmShutdown.isInProgress()) {
            command.getErr().println("error: " + describeFailure(exception));
        }
        return CommandLine.ExitCode.SOFTWARE;
    }

    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        PrintWriter errorOutput = command.getErr();
        errorOutput.println("error: " + exception.getMessage());
        if (!CommandLine.UnmatchedArgumentException.printSuggestions(exception, errorOutput)
                && !command.getSubcommands().isEmpty()) {
            command.usage(errorOutput);
        } else {
            errorOutput.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        }
        return CommandLine.ExitCode.USAGE;
    }

    public static String describeFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        if (cause != null
                && (failure instanceof ExecutionException
                        || failure instanceof CompletionException
                        || failure instanceof UncheckedIOException)) {
            return describeFailure(cause);
        }
        return switch (failure) {
            case CommandException _, LauncherException _, OperatorException _, BenchException _ ->
                String.valueOf(failure.getMessage());
            case TimeoutException _ ->
                "the cluster did not answer in time (see --timeout): " + failure.getMessage()
                        + describeTimeoutCause(failure);
            case KafkaException _ -> describeCauses(failure);
            case NoSuchFileException e -> e.getFile() + " does not exist";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case IOException _ -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
            default -> formatStackTrace(failure);
        };
    }

    /** Kafka's clients wrap the cause of an invalid setting several times. */
    private static String describeCauses(Throwable failure) {
        StringBuilder text = new StringBuilder();
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (isThrownByJaasParser(cause)) {
                // The parser's messages can quote a part of the password.
                return text + (text.isEmpty() ? "" : ": ")
                        + "sasl.jaas.config is not of the form: MODULE required username=\"NAME\" password=\"PASSWORD\";";
            }
            String message = cause instanceof FileSystemException
                    ? describeFailure(cause)
                    : Objects.requireNonNullElse(
                            cause.getMessage(), cause.getClass().getSimpleName());
            if (text.indexOf(message) < 0) {
                text.append(text.isEmpty() ? "" : ": ").append(message);
            }
        }
        return text.toString();
    }

    private static boolean isThrownByJaasParser(Throwable failure) {
        return Arrays.stream(failure.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals("org.apache.kafka.common.security.JaasConfig"));
    }

    /** Kafka's admin client reports only this timeout when a broker closes every connection. */
    private static String describeTimeoutCause(Throwable timeout) {
        return String.valueOf(timeout.getMessage()).contains("waiting for a node assignment")
                ? "; a cluster with TLS or SASL needs --command-config"
                : "";
    }

    private static String formatStackTrace(Throwable failure) {
        StringWriter text = new StringWriter();
        failure.printStackTrace(new PrintWriter(text));
        return text.toString();
    }
}
