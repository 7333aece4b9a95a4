package io.epochlog.cli.common;

import io.epochlog.runtime.KeySpelling;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.PropertySyntax;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;

/** Reads the settings of Kafka's clients. A client ignores unknown keys, which can be a plugin's, so only misspelled ones are refused. */
final class ClientConfigFile {
    private static final Map<String, ConfigDef.ConfigKey> KNOWN_KEYS = new TreeMap<>();

    static {
        KNOWN_KEYS.putAll(AdminClientConfig.configDef().configKeys());
        KNOWN_KEYS.putAll(ProducerConfig.configDef().configKeys());
        KNOWN_KEYS.putAll(ConsumerConfig.configDef().configKeys());
    }

    private ClientConfigFile() {}

    static Map<String, String> readSettings(Path file) {
        Properties properties = new Properties();
        try {
            // Editors may prepend a byte order mark.
            properties.load(new StringReader(
                    new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replaceFirst("^\\x{FEFF}", "")));
        } catch (IOException | IllegalArgumentException e) {
            throw new CommandException("cannot read --command-config " + file + ": " + e, e);
        }
        Map<String, String> settings = new TreeMap<>();
        properties.forEach(
                (key, value) -> settings.put(key.toString(), value.toString().strip()));
        try {
            settings.forEach((key, value) -> checkSetting(key, value, settings.keySet()));
        } catch (OperatorException e) {
            throw new CommandException(file + ": " + e.getMessage(), e);
        }
        return settings;
    }

    private static void checkSetting(String key, String value, Set<String> fileKeys) {
        if (key.indexOf(ConnectionOptions.REPLACEMENT_CHARACTER) >= 0 || key.indexOf('\0') >= 0) {
            throw new OperatorException("the file is not in UTF-8");
        }
        if (value.indexOf(ConnectionOptions.REPLACEMENT_CHARACTER) >= 0) {
            throw new OperatorException("the value of " + key + " is not in UTF-8");
        }
        ConfigDef.ConfigKey definition = KNOWN_KEYS.get(key);
        if (definition == null) {
            // A file that librdkafka reads too can have both spellings of a key.
            String suggestion = KeySpelling.formatSuggestion(
                    key,
                    KNOWN_KEYS.keySet().stream()
                            .filter(knownKey -> !fileKeys.contains(knownKey))
                            .toList());
            if (!suggestion.isEmpty()) {
                throw new OperatorException("unknown key " + key + suggestion);
            }
        } else if (!definition.type().isSensitive()) {
            PropertySyntax.checkValue(key, value);
        }
    }
}
