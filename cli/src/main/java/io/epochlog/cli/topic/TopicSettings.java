package io.epochlog.cli.topic;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Parses the {@code --config} options of a topic. In picocli's own maps, a repeated key silently takes its last value. */
public final class TopicSettings {
    private TopicSettings() {}

    public static Map<String, String> parseSettings(CommandSpec command, List<String> texts) {
        Map<String, String> settings = new LinkedHashMap<>();
        for (String text : texts) {
            String[] keyAndValue = text.split("=", 2);
            if (keyAndValue.length < 2) {
                throw new ParameterException(command.commandLine(), "--config '" + text + "' is not KEY=VALUE");
            }
            if (settings.put(keyAndValue[0], keyAndValue[1]) != null) {
                throw new ParameterException(
                        command.commandLine(), "--config sets " + keyAndValue[0] + " more than once");
            }
        }
        return settings;
    }
}
