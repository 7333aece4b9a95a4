package io.epochlog.server.config;

import io.epochlog.metadata.BrokerProfile;
import io.epochlog.runtime.OperatorException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys {@code listener.NAME.SUFFIX} of a broker's further listeners. Each stands for a key of the default listener, so such
 * a listener is validated and loaded as a whole configuration with those keys replaced.
 */
final class ListenerKeys {
    private static final String PREFIX = "listener.";
    private static final Pattern KEY = Pattern.compile("listener\\.([a-z][a-z0-9]{0,31})\\.(.+)");

    private static final Map<String, Setting<?>> SETTINGS_BY_SUFFIX = new TreeMap<>(Map.of(
            "host", Catalog.LISTEN_HOST,
            "port", Catalog.KAFKA_PORT,
            "advertised.host", Catalog.ADVERTISED_HOST,
            "advertised.port", Catalog.ADVERTISED_KAFKA_PORT,
            "tls.certificate.file", SecurityCatalog.CLIENT_CERTIFICATE_FILE,
            "tls.key.file", SecurityCatalog.CLIENT_KEY_FILE,
            "tls.ca.file", SecurityCatalog.CLIENT_CA_FILE,
            "tls.provider", SecurityCatalog.CLIENT_PROVIDER,
            "sasl.mechanisms", SecurityCatalog.SASL_MECHANISMS));

    private ListenerKeys() {}

    static boolean isListenerKey(String key) {
        return key.startsWith(PREFIX);
    }

    /** Returns the configuration of each listener in {@code entries}. Of the default listener it inherits only the two hosts. */
    static Map<String, NodeConfig> parseListeners(Map<String, String> entries, Path baseDirectory) {
        Map<String, String> inherited = new TreeMap<>(entries);
        inherited
                .keySet()
                .removeIf(key -> isListenerKey(key)
                        || key.startsWith("client.tls.")
                        || key.startsWith("client.sasl.")
                        || key.endsWith(Catalog.KAFKA_PORT.key()));
        Map<String, Map<String, String>> entriesByName = new TreeMap<>();
        entries.forEach((key, text) -> {
            if (isListenerKey(key)) {
                Matcher match = KEY.matcher(key);
                Setting<?> setting = match.matches() ? SETTINGS_BY_SUFFIX.get(match.group(2)) : null;
                if (setting == null || match.group(1).equals(BrokerProfile.DEFAULT_LISTENER)) {
                    throw new OperatorException("unknown key " + key
                            + "; expected listener.NAME.SUFFIX, with a NAME of lowercase letters and digits other than "
                            + BrokerProfile.DEFAULT_LISTENER + ", and a SUFFIX from " + SETTINGS_BY_SUFFIX.keySet());
                }
                entriesByName
                        .computeIfAbsent(match.group(1), _ -> new TreeMap<>(inherited))
                        .put(setting.key(), text);
            }
        });
        Map<String, NodeConfig> listeners = new TreeMap<>();
        entriesByName.forEach((name, listenerEntries) -> {
            if (!listenerEntries.containsKey(Catalog.KAFKA_PORT.key())) {
                throw new OperatorException(PREFIX + name + ".port is required");
            }
            listeners.put(name, renameKeysInErrors(name, () -> new NodeConfig(listenerEntries, baseDirectory)));
        });
        return listeners;
    }

    /** Runs {@code action}, and makes its error name the listener's own keys. */
    static <T> T renameKeysInErrors(String name, Supplier<T> action) {
        try {
            return action.get();
        } catch (OperatorException failure) {
            if (name.equals(BrokerProfile.DEFAULT_LISTENER)) {
                throw failure;
            }
            String message = String.valueOf(failure.getMessage());
            for (Map.Entry<String, Setting<?>> entry : SETTINGS_BY_SUFFIX.entrySet()) {
                message = message.replace(entry.getValue().key(), PREFIX + name + "." + entry.getKey());
            }
            throw new OperatorException(message, failure);
        }
    }
}
