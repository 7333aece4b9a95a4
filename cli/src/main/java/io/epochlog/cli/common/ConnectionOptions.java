package io.epochlog.cli.common;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster as a Kafka client. */
public final class ConnectionOptions {
    /** What a decoder puts in the place of invalid bytes. */
    public static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private static final String BOOTSTRAP_SERVERS_KEY = "bootstrap.servers";
    private static final String DEFAULT_BOOTSTRAP_SERVERS = "127.0.0.1:9092";
    private static final int MAX_REQUEST_TIMEOUT_MS = 5_000;
    private static final int CONNECTION_TIMEOUT_MS = 2_000;

    /** How long the first bootstrap server is preferred to the others. */
    private static final Duration FALLBACK_DELAY = Duration.ofMillis(250);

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
        // The admin client refuses an API timeout below its request timeout.
        properties.put(
                "default.api.timeout.ms",
                Integer.toString(Math.max(timeoutMs, getFileInteger("request.timeout.ms", 0))));
        properties.put("max.block.ms", Integer.toString(timeoutMs));
        // Shorter than the operation's timeout, so that a request to a frozen broker is retried at another.
        properties.put(
                "request.timeout.ms",
                Integer.toString(
                        Math.min(getFileInteger("default.api.timeout.ms", timeoutMs), MAX_REQUEST_TIMEOUT_MS)));
        properties.putAll(getFileSettings());
        properties.put(BOOTSTRAP_SERVERS_KEY, getBootstrapServers());
        return properties;
    }

    /**
     * Like {@link #getClientProperties}, with the failover timeouts of config/clients/java.properties. Admin requests keep
     * longer ones, because their retries are not idempotent.
     */
    public Properties getRecordClientProperties() {
        Map<String, String> timeouts = ClientConfigFile.readSettings(
                Installation.getHomeDirectory().resolve("config/clients/java.properties"));
        // Joining with another protocol would convert the user's group.
        timeouts.remove("group.protocol");
        timeouts.keySet().removeAll(getFileSettings().keySet());
        Properties properties = getClientProperties();
        properties.putAll(timeouts);
        return properties;
    }

    /** Like {@link #getRecordClientProperties}, with a request timeout that exceeds the time for which a broker holds a Fetch. */
    public Properties getConsumerProperties() {
        Properties properties = getRecordClientProperties();
        int maxWaitMs = getFileInteger("fetch.max.wait.ms", ConsumerConfig.DEFAULT_FETCH_MAX_WAIT_MS);
        if (!getFileSettings().containsKey("request.timeout.ms")) {
            long timeoutMs = Long.parseLong(properties.getProperty("request.timeout.ms"))
                    + Math.max(0, maxWaitMs - ConsumerConfig.DEFAULT_FETCH_MAX_WAIT_MS);
            properties.put("request.timeout.ms", Long.toString(Math.min(timeoutMs, Integer.MAX_VALUE)));
        } else if (getFileInteger("request.timeout.ms", 0) <= maxWaitMs && getFileInteger("fetch.min.bytes", 1) > 1) {
            throw new CommandException(
                    "request.timeout.ms=%s must exceed fetch.max.wait.ms=%d, or each Fetch of less than fetch.min.bytes times out"
                            .formatted(properties.get("request.timeout.ms"), maxWaitMs));
        }
        return properties;
    }

    /** Returns an admin client that the caller closes, after {@link #checkReachable}. */
    public Admin createAdmin() {
        Properties properties = getClientProperties();
        // The client picks a bootstrap server at random, and waits 10 s by default for one that is off.
        properties.putIfAbsent("socket.connection.setup.timeout.ms", Integer.toString(CONNECTION_TIMEOUT_MS));
        checkReachable();
        return Admin.create(properties);
    }

    /**
     * Fails at once if every bootstrap server refuses connections; Kafka clients would retry until their timeout. Returns the
     * servers, beginning with one that accepted a connection.
     */
    @CanIgnoreReturnValue
    public List<String> checkReachable() {
        List<String> addresses = Stream.of(getBootstrapServers().split(",", -1))
                .map(String::strip)
                .distinct()
                .toList();
        Map<String, String> failures = new ConcurrentHashMap<>();
        List<Callable<String>> probes = new ArrayList<>();
        for (String address : addresses) {
            InetSocketAddress target = parseAddress(address);
            Duration delay = probes.isEmpty() ? Duration.ZERO : FALLBACK_DELAY;
            probes.add(() -> {
                Thread.sleep(delay);
                try (Socket socket = new Socket()) {
                    socket.connect(
                            new InetSocketAddress(target.getHostString(), target.getPort()),
                            Math.clamp(timeout.toMillis(), 1, MAX_REQUEST_TIMEOUT_MS));
                    return address;
                } catch (IOException e) {
                    failures.put(
                            address,
                            switch (e) {
                                case UnknownHostException _ -> "unknown host";
                                case ConnectException _ -> "connection refused";
                                default -> String.valueOf(e.getMessage());
                            });
                    throw e;
                }
            });
        }
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            return Stream.concat(Stream.of(executor.invokeAny(probes)), addresses.stream())
                    .distinct()
                    .toList();
        } catch (ExecutionException e) {
            throw new CommandException(
                    "cannot connect to "
                            + addresses.stream()
                                    .map(address -> address + " (" + failures.get(address) + ")")
                                    .collect(Collectors.joining(", "))
                            + "; check --bootstrap-server and that the cluster is running",
                    e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    private static InetSocketAddress parseAddress(String address) {
        try {
            String host = Utils.getHost(address);
            Integer port = Utils.getPort(address);
            if (host != null && port != null && !host.isEmpty()) {
                return InetSocketAddress.createUnresolved(host, port);
            }
        } catch (IllegalArgumentException e) {
            throw new CommandException("bootstrap server '" + address + "' has a port outside 0..65535", e);
        }
        throw new CommandException("bootstrap server '" + address + "' is not HOST:PORT");
    }

    private int getFileInteger(String key, int defaultValue) {
        return (int) ConfigDef.parseType(
                key, getFileSettings().getOrDefault(key, Integer.toString(defaultValue)), ConfigDef.Type.INT);
    }

    private Map<String, String> getFileSettings() {
        if (fileSettings == null) {
            fileSettings = commandConfig == null ? Map.of() : ClientConfigFile.readSettings(commandConfig);
        }
        return fileSettings;
    }
}
