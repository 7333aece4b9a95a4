package io.epochlog.server.config;

import io.epochlog.metadata.BrokerProfile;
import io.epochlog.runtime.HostNotReadyException;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.server.loop.Transport;
import io.epochlog.server.os.Linux;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's validated configuration. Every error is an {@link OperatorException} that names the key. Immutable. */
public final class NodeConfig {
    private static final int DEFAULT_BROKER_PEER_PORT = 9093;
    private static final String ENVIRONMENT_PREFIX = "EPOCHLOG_CONFIG_";
    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final long AUTO_MAX_SERIES_COUNT = 50_000;
    private static final int MAX_AUTO_NETWORK_THREADS = 4;

    /** Keys of earlier releases that have no effect. A file that sets them still starts a node. */
    private static final Set<String> OBSOLETE_KEYS = Set.of("fetch.pacing.response.rate");

    private final Map<String, String> textsByKey = new TreeMap<>();
    private final InetAddress listenAddress;
    private final Path baseDirectory;
    private final Map<String, NodeConfig> listenersByName = new LinkedHashMap<>();

    /** A relative path starts at {@code baseDirectory}. */
    public NodeConfig(Map<String, String> entries, Path baseDirectory) {
        entries.forEach((key, text) -> {
            if (ListenerKeys.isListenerKey(key)) {
                textsByKey.put(key, text.strip());
            } else if (!OBSOLETE_KEYS.contains(key)) {
                textsByKey.put(Catalog.getSetting(key).key(), text.strip());
            }
        });
        for (Setting<?> setting : Catalog.getSettings()) {
            String text = textsByKey.getOrDefault(setting.key(), setting.defaultText());
            if (text == null) {
                throw new OperatorException(
                        setting.key() + " is required: " + setting.type().expectedForm());
            }
            var _ = setting.parseValue(text);
            textsByKey.put(setting.key(), text);
        }
        this.baseDirectory = baseDirectory;
        listenAddress = resolveHost(getValue(Catalog.LISTEN_HOST));
        textsByKey.put(
                Catalog.DATA_DIRECTORY.key(),
                getValue(Catalog.DATA_DIRECTORY).stream()
                        .map(path -> baseDirectory.resolve(path).toString())
                        .collect(Collectors.joining(",")));
        checkRole();
        checkDataDirectories();
        listenersByName.put(BrokerProfile.DEFAULT_LISTENER, this);
        listenersByName.putAll(ListenerKeys.parseListeners(entries, baseDirectory));
        checkListeners();
    }

    /** Reads a properties file in UTF-8, if there is one. A variable such as {@code EPOCHLOG_CONFIG_NODE_ID} overrides its key. */
    public static NodeConfig readConfig(@Nullable Path file, Map<String, String> environment) {
        Map<String, String> overrides = new TreeMap<>();
        environment.forEach((name, value) -> {
            if (name.startsWith(ENVIRONMENT_PREFIX)) {
                overrides.put(
                        name.substring(ENVIRONMENT_PREFIX.length())
                                .toLowerCase(Locale.ROOT)
                                .replace('_', '.'),
                        value);
            }
        });
        try {
            Map<String, String> entries = file == null ? new TreeMap<>() : readEntries(file);
            entries.putAll(overrides);
            return new NodeConfig(
                    entries,
                    file == null
                            ? Path.of("").toAbsolutePath()
                            : file.toAbsolutePath().resolveSibling(""));
        } catch (OperatorException failure) {
            String variables = "the " + ENVIRONMENT_PREFIX + "* variables";
            String source = file == null
                    ? variables + " (no --config)"
                    : file + (overrides.isEmpty() ? "" : " with " + variables);
            throw new OperatorException(source + ": " + failure.getMessage(), failure);
        }
    }

    /** Applies {@code mapper} to the name and configuration of each listener for clients, the default one first. */
    public <T> List<T> mapListeners(BiFunction<String, NodeConfig, T> mapper) {
        return listenersByName.entrySet().stream()
                .map(entry -> ListenerKeys.renameKeysInErrors(
                        entry.getKey(), () -> mapper.apply(entry.getKey(), entry.getValue())))
                .toList();
    }

    public <T> T getValue(Setting<T> setting) {
        return setting.parseValue(Objects.requireNonNull(textsByKey.get(setting.key())));
    }

    /** Returns every key with its effective value. */
    public Map<String, String> getEntries() {
        return Collections.unmodifiableMap(textsByKey);
    }

    /** Returns a module's settings record with the configured values in place of its defaults. */
    public <R extends Record> R applySettings(R defaults) {
        Map<String, Object> replacements = new HashMap<>();
        for (var component : defaults.getClass().getRecordComponents()) {
            if (SettingsRecords.readComponent(defaults, component.getName()) instanceof Record nestedDefaults) {
                replacements.put(component.getName(), applySettings(nestedDefaults));
            }
        }
        for (Setting<?> setting : Catalog.getSettings()) {
            var target = setting.target();
            if (target != null && target.getDeclaringRecord().isInstance(defaults)) {
                replacements.put(target.getName(), getValue(setting));
            }
        }
        return SettingsRecords.replaceComponents(defaults, replacements);
    }

    public int getNodeId() {
        return getValue(Catalog.NODE_ID).intValue();
    }

    public boolean isBroker() {
        return getValue(Catalog.NODE_ROLE).equals("broker");
    }

    /** Returns whether any listener authenticates its clients, which turns ACLs on for all. */
    public boolean enforcesAcls() {
        return listenersByName.values().stream().anyMatch(NodeConfig::authenticatesClients);
    }

    /** Returns whether the clients of the default listener must authenticate. */
    public boolean authenticatesClients() {
        return !getValue(SecurityCatalog.SASL_MECHANISMS).isEmpty()
                || getValue(SecurityCatalog.CLIENT_CA_FILE).isPresent();
    }

    public Path resolvePath(Path path) {
        return baseDirectory.resolve(path);
    }

    /** Returns the directory of a controller, or of a broker's shard 0. */
    public Path getDataDirectory() {
        return getDataDirectories().getFirst();
    }

    public List<Path> getDataDirectories() {
        return getValue(Catalog.DATA_DIRECTORY).stream().map(Path::of).toList();
    }

    /** systemd sets {@code RUNTIME_DIRECTORY} in {@code environment} for a unit with {@code RuntimeDirectory=}. */
    public Path getProofDirectory(Map<String, String> environment) {
        return baseDirectory.resolve(getValue(Catalog.PROOF_DIRECTORY)
                .orElseGet(() ->
                        environment.getOrDefault("RUNTIME_DIRECTORY", "/dev/shm") + "/epochlog-" + Linux.getUserId()));
    }

    public InetSocketAddress getKafkaAddress() {
        return new InetSocketAddress(listenAddress, getValue(Catalog.KAFKA_PORT).intValue());
    }

    public InetSocketAddress getMetricsAddress() {
        return new InetSocketAddress(
                listenAddress, getValue(Catalog.METRICS_PORT).intValue());
    }

    /** ACLs hide the names of topics and groups, so by default the unauthenticated metrics port does too. */
    public long getMaxSeriesCount() {
        return getValue(Catalog.METRICS_MAX_SERIES).orElse(enforcesAcls() ? 0 : AUTO_MAX_SERIES_COUNT);
    }

    public InetSocketAddress getPeerAddress() {
        Endpoint voter = getValue(Catalog.CONTROLLERS).get(getNodeId());
        int defaultPort = voter == null ? DEFAULT_BROKER_PEER_PORT : voter.port();
        return new InetSocketAddress(
                listenAddress, getValue(Catalog.PEER_PORT).map(Long::intValue).orElse(defaultPort));
    }

    public BrokerProfile getBrokerProfile() {
        String host = getAdvertisedEndpoint().host();
        Map<String, Endpoint> endpoints = new TreeMap<>();
        listenersByName.forEach((name, listener) -> endpoints.put(name, listener.getAdvertisedEndpoint()));
        endpoints.remove(BrokerProfile.DEFAULT_LISTENER);
        return new BrokerProfile(
                getAdvertisedEndpoint(),
                new Endpoint(host, getPeerAddress().getPort()),
                getValue(Catalog.RACK),
                getValue(Catalog.MACHINE).orElse(host),
                endpoints);
    }

    public Transport selectTransport() {
        Transport transport = getValue(Catalog.TRANSPORT)
                .map(name -> Transport.valueOf(name.toUpperCase(Locale.ROOT)))
                .orElseGet(Transport::selectDefault);
        if (!transport.isAvailable()) {
            throw new OperatorException("network.transport=" + textsByKey.get(Catalog.TRANSPORT.key())
                    + " is not available on this system");
        }
        return transport;
    }

    /** Leaves a core each to the state thread and to the disk, group and collector threads. */
    public int computeNetworkThreadCount(int coreCount) {
        return getValue(Catalog.NETWORK_THREADS)
                .map(Long::intValue)
                .orElse(Math.min(coreCount / 2, MAX_AUTO_NETWORK_THREADS));
    }

    private Endpoint getAdvertisedEndpoint() {
        return new Endpoint(
                getValue(Catalog.ADVERTISED_HOST).orElse(getValue(Catalog.LISTEN_HOST)),
                getValue(Catalog.ADVERTISED_KAFKA_PORT)
                        .orElse(getValue(Catalog.KAFKA_PORT))
                        .intValue());
    }

    private void checkRole() {
        int controllerCount = getValue(Catalog.CONTROLLERS).size();
        if (controllerCount != 1 && controllerCount != 3 && controllerCount != 5) {
            throw new OperatorException("controllers lists " + controllerCount + " nodes; expected 1, 3 or 5");
        }
        if (isBroker() == getValue(Catalog.CONTROLLERS).containsKey(getNodeId())) {
            throw new OperatorException("node.id=%d with node.role=%s must %sbe listed in controllers"
                    .formatted(getNodeId(), getValue(Catalog.NODE_ROLE), isBroker() ? "not " : ""));
        }
    }

    private void checkDataDirectories() {
        List<Path> paths = getDataDirectories().stream().map(Path::normalize).toList();
        long maxCount = isBroker() ? getValue(Catalog.SHARD_COUNT).orElse((long) BrokerProfile.MAX_SHARD_COUNT) : 1;
        if (paths.size() > maxCount) {
            throw new OperatorException("data.directory lists " + paths.size() + " directories, but "
                    + (isBroker()
                            ? "each needs a shard, and shard.count is at most " + maxCount
                            : "a controller takes one"));
        }
        for (Path path : paths) {
            if (paths.stream().filter(other -> other.startsWith(path)).count() > 1) {
                throw new OperatorException("data.directory lists " + path + " twice, or a directory inside it");
            }
        }
    }

    private void checkListeners() {
        String listenHost = "listen.host=" + getValue(Catalog.LISTEN_HOST);
        new SecurityChecks(this).checkKeys();
        List<Long> ports = mapListeners((_, listener) -> listener.getValue(Catalog.KAFKA_PORT));
        if (Set.copyOf(ports).size() < ports.size()) {
            throw new OperatorException("kafka.port and each listener.NAME.port must differ, but they are " + ports);
        }
        if (isBroker()
                && listenAddress.isAnyLocalAddress()
                && getValue(Catalog.ADVERTISED_HOST).isEmpty()) {
            throw new OperatorException(listenHost + " is a wildcard, so advertised.host is required");
        }
        if (getValue(Catalog.ADVERTISED_HOST)
                .filter(host -> host.matches("[0.:]+"))
                .isPresent()) {
            throw new OperatorException("advertised.host is a wildcard, to which clients cannot connect");
        }
        if (getPeerAddress().equals(getMetricsAddress())
                || (isBroker() && List.of(getPeerAddress(), getMetricsAddress()).contains(getKafkaAddress()))) {
            throw new OperatorException("kafka.port=%d, peer.port=%d and metrics.port=%d must differ"
                    .formatted(
                            getKafkaAddress().getPort(),
                            getPeerAddress().getPort(),
                            getMetricsAddress().getPort()));
        }
    }

    private static InetAddress resolveHost(String host) {
        try {
            return InetAddress.getByName(host);
        } catch (UnknownHostException failure) {
            throw new HostNotReadyException("listen.host=" + host + " cannot be resolved", failure);
        }
    }

    private static Map<String, String> readEntries(Path file) {
        Map<String, String> entries = new LinkedHashMap<>();
        Properties parser = new Properties() {
            @Override
            public synchronized @Nullable Object put(Object key, Object value) {
                if (entries.put((String) key, (String) value) != null) {
                    throw new OperatorException(key + " is set more than once");
                }
                return null;
            }
        };
        try {
            if (Files.size(file) > MAX_FILE_BYTES) {
                throw new OperatorException("the file is larger than " + MAX_FILE_BYTES + " bytes");
            }
            parser.load(new StringReader(Files.readString(file).replaceFirst("^\\uFEFF", "")));
        } catch (NoSuchFileException failure) {
            throw new OperatorException("no such file", failure);
        } catch (CharacterCodingException failure) {
            throw new OperatorException("the file is not in UTF-8", failure);
        } catch (IOException | IllegalArgumentException failure) {
            throw new OperatorException("cannot read the file: " + failure, failure);
        }
        return entries;
    }
}
