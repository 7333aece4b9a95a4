package io.epochlog.cli;

import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import java.io.IOException;
import java.io.StringReader;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster as a Kafka client. */
public final class ConnectionOptions {
    private static final String BOOTSTRAP_SERVERS_KEY = "bootstrap.servers";
    private static final String DEFAULT_BOOTSTRAP_SERVERS = "127.0.0.1:9092";
    private static final int MAX_REQUEST_TIMEOUT_MS = 5_000;

    @Option(
            names = "--bootstrap-server",
            paramLabel = "HOST:PORT[,...]",
            description = "Brokers to connect to. Default: " + DEFAULT_BOOTSTRAP_SERVERS + ".")
    private @Nullable String bootstrapServers;

    @Option(
            names = "--command-config",
            paramLabel = "FILE",
            description = "Properties file with Kafka client settings.")
    private @Nullable Path commandConfig;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Timeout of each operation. Default: 15s.")
    private Duration timeout = Duration.ofSeconds(15);

    private @Nullable Map<String, String> fileSettings;

    public String getBootstrapServers() {
        return bootstrapServers != null
                ? bootstrapServers
                : getFileSettings().getOrDefault(BOOTSTRAP_SERVERS_KEY, DEFAULT_BOOTSTRAP_SERVERS);
    }

    /** Connects to {@code cluster} as its super user, unless options say otherwise. Call before any other method. */
    public void useLocalCluster(LocalCluster cluster) {
        if (bootstrapServers == null) {
            bootstrapServers = cluster.getBootstrapServers();
        }
        if (commandConfig == null) {
            fileSettings = cluster.getClientSettings();
        }
    }

    public Duration getTimeout() {
        return timeout;
    }

    /** Returns a new set of client settings: the timeouts, overridden by --command-config, and the brokers. */
    public Properties getClientProperties() {
        int timeoutMs = Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE);
        Properties properties = new Properties();
        // The admin client refuses an API timeout below its request timeout, and the file may set either alone.
        int apiTimeoutMs = parseFileSetting(
                "default.api.timeout.ms", Math.max(timeoutMs, parseFileSetting("request.timeout.ms", 0)));
        properties.put("default.api.timeout.ms", Integer.toString(apiTimeoutMs));
        properties.put("max.block.ms", Integer.toString(timeoutMs));
        // Shorter than the operation's timeout, so that a request to a frozen broker is retried at another.
        properties.put("request.timeout.ms", Integer.toString(Math.min(apiTimeoutMs, MAX_REQUEST_TIMEOUT_MS)));
        properties.putAll(getFileSettings());
        properties.put(BOOTSTRAP_SERVERS_KEY, getBootstrapServers());
        return properties;
    }

    /**
     * Like {@link #getClientProperties}, with the failover timeouts of config/clients/java.properties. Admin requests keep
     * longer ones, because their retries are not idempotent.
     */
    public Properties getRecordClientProperties() {
        Map<String, String> timeouts =
                readSettings(Installation.getHomeDirectory().resolve("config/clients/java.properties"));
        // Joining with another protocol would convert the user's group.
        timeouts.remove("group.protocol");
        timeouts.keySet().removeAll(getFileSettings().keySet());
        Properties properties = getClientProperties();
        properties.putAll(timeouts);
        return properties;
    }

    /** Returns an admin client that the caller closes, after {@link #checkReachable}. */
    public Admin createAdmin() {
        checkReachable();
        return Admin.create(getClientProperties());
    }

    /** Fails at once if every bootstrap server refuses connections; Kafka clients would retry until their timeout. */
    public void checkReachable() {
        Map<String, String> failures = new LinkedHashMap<>();
        for (String entry : getBootstrapServers().split(",", -1)) {
            String address = entry.strip();
            try (Socket socket = new Socket()) {
                socket.connect(parseAddress(address), Math.clamp(timeout.toMillis(), 1, MAX_REQUEST_TIMEOUT_MS));
                return;
            } catch (UnknownHostException e) {
                failures.put(address, "unknown host");
            } catch (ConnectException e) {
                failures.put(address, "connection refused");
            } catch (IOException e) {
                failures.put(address, String.valueOf(e.getMessage()));
            }
        }
        throw new CommandException("cannot connect to "
                + failures.entrySet().stream()
                        .map(failure -> failure.getKey() + " (" + failure.getValue() + ")")
                        .collect(Collectors.joining(", "))
                + "; check --bootstrap-server and that the cluster is running");
    }

    private static InetSocketAddress parseAddress(String address) {
        try {
            String host = Utils.getHost(address);
            Integer port = Utils.getPort(address);
            if (host != null && port != null && !host.isEmpty()) {
                return new InetSocketAddress(host, port);
            }
        } catch (IllegalArgumentException e) {
            throw new CommandException("bootstrap server '" + address + "' has a port outside 0..65535", e);
        }
        throw new CommandException("bootstrap server '" + address + "' is not HOST:PORT");
    }

    private int parseFileSetting(String key, int defaultValue) {
        String text = getFileSettings().get(key);
        return text == null ? defaultValue : (Integer) ConfigDef.parseType(key, text, ConfigDef.Type.INT);
    }

    private Map<String, String> getFileSettings() {
        if (fileSettings == null) {
            fileSettings = commandConfig == null ? Map.of() : readSettings(commandConfig);
        }
        return fileSettings;
    }

    private static Map<String, String> readSettings(Path file) {
        Properties properties = new Properties();
        try {
            // Editors may prepend a byte order mark.
            properties.load(new StringReader(Files.readString(file).replaceFirst("^\\x{FEFF}", "")));
        } catch (IOException | IllegalArgumentException e) {
            throw new CommandException("cannot read --command-config " + file + ": " + e, e);
        }
        Map<String, String> settings = new TreeMap<>();
        properties.forEach(
                (key, value) -> settings.put(key.toString(), value.toString().strip()));
        return settings;
    }
}
