package io.epochlog.cli.common;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.PrintWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The --json option of listing commands. */
public final class OutputOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--json", description = "Print JSON instead of text.")
    private boolean isJson;

    /** Initialized on first use, because Jackson's start-up is slow. */
    private static final class Json {
        static final ObjectMapper MAPPER =
                new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    }

    public boolean isJson() {
        return isJson;
    }

    /** Prints {@code jsonValue} with snake_case names if --json was given, and the text otherwise. */
    public void print(Object jsonValue, Supplier<?> text) {
        PrintWriter output = command.commandLine().getOut();
        output.println(isJson ? formatJson(jsonValue) : text.get());
        output.flush();
    }

    /** Returns {@code value} as one line of JSON. */
    public static String formatJson(@Nullable Object value) {
        try {
            return Json.MAPPER.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("cannot serialize " + value, e);
        }
    }
}
