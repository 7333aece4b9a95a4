package io.epochlog.server.config;

import static io.epochlog.server.config.ValueType.createChoice;
import static io.epochlog.server.config.ValueType.createRange;

import io.epochlog.controller.client.ControllerClientSettings;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.groups.api.GroupSettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.KeySpelling;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.ScrubSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.tiering.TieringSettings;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Every configuration key. A test keeps docs/reference/configuration.md equal to {@link #formatTable}. */
public final class Catalog {
    private static final long KIB = 1024;
    private static final long MIB = 1024 * KIB;
    private static final long GIB = 1024 * MIB;
    private static final long HOUR_MS = 3_600_000;
    private static final Map<String, Setting<?>> SETTINGS = new LinkedHashMap<>();

    public static final Setting<Long> NODE_ID =
            define("node.id", ValueType.NODE_ID, null, "Unique among the brokers and controllers of a cluster.");
    public static final Setting<String> NODE_ROLE =
            define("node.role", createChoice("broker", "controller"), null, "What this process is.");
    public static final Setting<List<String>> DATA_DIRECTORY = define(
            "data.directory",
            ValueType.PATHS,
            null,
            "Created if absent. A relative path starts at the directory of the configuration file. A broker takes one directory for each disk; the first must stay first.");
    public static final Setting<Optional<Long>> SHARD_COUNT = define(
            "shard.count",
            createRange("shards", 1, BrokerProfile.MAX_SHARD_COUNT).allowAuto(),
            "auto",
            "Each shard has its own thread, write-ahead log and cache; see docs/operating/shards.md. auto is one for each directory, and at least as many as exist.");
    public static final Setting<Optional<String>> PROOF_DIRECTORY = define(
            "proof.directory",
            ValueType.PATH.allowAuto(),
            "auto",
            "A directory on tmpfs that outlives the process. Its files prove that a restart lost no data. auto: `epochlog-UID` in systemd's runtime directory, or else in `/dev/shm`.");
    public static final Setting<Map<Integer, Endpoint>> CONTROLLERS = define(
            "controllers", ValueType.CONTROLLERS, null, "The peer address of every controller; the same on all nodes.");
    public static final Setting<String> LISTEN_HOST =
            define("listen.host", ValueType.HOST, "127.0.0.1", "The address that all ports bind to.");
    public static final Setting<Optional<String>> ADVERTISED_HOST = define(
            "advertised.host",
            ValueType.HOST.allowAuto(),
            "auto",
            "Where clients and other brokers reach this broker. auto is listen.host, unless that is a wildcard.");
    public static final Setting<Long> KAFKA_PORT =
            define("kafka.port", ValueType.PORT, "9092", "For Kafka clients. Controllers do not open it.");
    public static final Setting<Optional<Long>> ADVERTISED_KAFKA_PORT = define(
            "advertised.kafka.port",
            ValueType.PORT.allowAuto(),
            "auto",
            "Where clients reach kafka.port, for example behind a port mapping. auto is kafka.port.");
    public static final Setting<Optional<Long>> PEER_PORT = define(
            "peer.port",
            ValueType.PORT.allowAuto(),
            "auto",
            "For other nodes. auto is 9093 on a broker, and a controller's own port in controllers.");
    public static final Setting<Long> METRICS_PORT =
            define("metrics.port", ValueType.PORT, "9094", "HTTP: /metrics, /health/live and /health/ready.");
    public static final Setting<Optional<Long>> METRICS_MAX_SERIES = define(
            "metrics.max.series",
            createRange("series", 0, 1_000_000).allowAuto(),
            "auto",
            "Of each metric that names topics or groups. auto is 50000, or 0 if clients authenticate, because /metrics is not authenticated.");
    public static final Setting<String> RACK =
            define("rack", ValueType.LABEL, "", "Replicas of a partition go to different racks where possible.");
    public static final Setting<Optional<String>> MACHINE = define(
            "machine",
            ValueType.LABEL.allowAuto(),
            "auto",
            "The name that brokers on one host share, so that placement separates them. auto is advertised.host.");

    /**
     * Lets a node serve other hosts without certificates or users. It is off so that a changed {@code listen.host} exposes no data.
     * Turn it on only if every host that reaches the ports is trusted (journal/security.md).
     */
    public static final Setting<Boolean> ALLOW_UNAUTHENTICATED = define(
            "allow.unauthenticated",
            ValueType.BOOLEAN,
            "false",
            "Permits ports without authentication beyond loopback. Whoever reaches them can read, write and delete all data.");

    public static final Setting<String> LOG_LEVEL =
            define("log.level", createChoice("debug", "info", "warn", "error"), "info", "Of the process log.");
    public static final Setting<String> LOG_FORMAT = define(
            "log.format", createChoice("text", "json"), "text", "Of the process log; json is one object per line.");

    /**
     * {@code io_uring} batches system calls, which saved no CPU time consistently. It is off because container runtimes often block it, and
     * it excludes shards. Select it only after measuring a gain on the host (journal/server-runtime.md).
     */
    public static final Setting<Optional<String>> TRANSPORT = define(
            "network.transport",
            createChoice("epoll", "io_uring", "nio").allowAuto(),
            "auto",
            "The kernel interface for sockets. auto is epoll on Linux and nio elsewhere.");

    public static final Setting<Optional<Long>> NETWORK_THREADS = define(
            "network.threads",
            createRange("threads", 0, 64).allowAuto(),
            "auto",
            "Threads for client connections; with 0 the state thread carries them. auto is half the cores, rounded down, at most 4. Several shards have none.");

    public static final Setting<Long> PEER_CONNECT_TIMEOUT_MS = define(
            "peer.connect.timeout.ms",
            createMillis(100),
            "5000",
            "For name resolution, connect and handshake between two nodes.");

    public static final Setting<Long> PEER_MAX_CONNECTIONS = define(
            "peer.max.connections",
            createRange("connections", 16, 1_000_000),
            "8192",
            "Accepted connections on peer.port. At the limit, the oldest one without a handshake is closed.");

    public static final Setting<Boolean> WATCHDOG_ENABLE = define(
            "watchdog.enable",
            ValueType.BOOLEAN,
            "true",
            "Runs a small second process that disconnects the clients of a frozen or killed broker.");

    static {
        SecurityCatalog.SETTINGS.forEach(Catalog::addSetting);
        ObjectStoreCatalog.SETTINGS.forEach(Catalog::addSetting);
        defineTieringSettings();
        defineClientSettings();
        defineStorageSettings();
        defineBrokerSettings();
        defineControllerSettings();
    }

    private Catalog() {}

    static Collection<Setting<?>> getSettings() {
        return Collections.unmodifiableCollection(SETTINGS.values());
    }

    /** Returns the setting, or throws an error that corrects a misspelled key. */
    static Setting<?> getSetting(String key) {
        Setting<?> setting = SETTINGS.get(key);
        if (setting == null) {
            throw new OperatorException("unknown key " + key + KeySpelling.formatSuggestion(key, SETTINGS.keySet()));
        }
        return setting;
    }

    static String formatTable() {
        StringBuilder table = new StringBuilder("| Key | Default | Value | Description |\n|---|---|---|---|\n");
        for (Setting<?> setting : SETTINGS.values()) {
            String defaultText = Objects.requireNonNullElse(setting.defaultText(), "required");
            table.append("| `%s` | %s | %s | %s |\n"
                    .formatted(
                            setting.key(),
                            defaultText.isEmpty() ? "empty" : defaultText,
                            setting.type().expectedForm(),
                            setting.description()));
        }
        return table.toString();
    }

    private static void defineTieringSettings() {
        Section tiering = new Section(TieringSettings.DEFAULTS);
        tiering.expose(
                "object.store.object.bytes",
                "objectBytes",
                createRange("bytes", KIB, 256 * MIB),
                "The size at which a partition's records are uploaded. Two such objects are on the heap at once.");
        tiering.expose(
                "object.store.upload.delay.ms",
                "uploadDelayMs",
                createMillis(0),
                "How long a record waits for that size. Each upload takes up to six PUT and six LIST requests.");
        tiering.expose(
                "object.store.cache.bytes",
                "cacheBytes",
                createRange("bytes", 16 * MIB, 64 * GIB),
                "The heap for records that consumers read from the bucket. Raise -Xmx by the same amount.");
    }

    private static void defineClientSettings() {
        Section limits = new Section(ClientLimits.DEFAULTS);
        limits.expose(
                "client.max.request.bytes",
                "maxRequestBytes",
                createRange("bytes", KIB, 32 * MIB),
                "A connection that announces a larger request is closed once its earlier requests are answered.");
        limits.expose(
                "client.max.connections",
                "maxConnections",
                createRange("connections", 1, 1_000_000),
                "A further connection replaces the oldest unauthenticated one, or one that has been idle for 5 s, or is closed at once. Capped at the limit on open files, less up to 5,096 for the broker's own use.");
        limits.expose(
                "client.max.buffered.bytes",
                "maxBufferedBytes",
                createRange("bytes", MIB, 64 * GIB),
                "Unhandled requests plus unsent responses. Above it, the connection that has held the most for longest is closed.");
        limits.expose(
                "client.transfer.timeout.ms",
                "transferTimeoutMs",
                createMillis(100),
                "How long a client may take to authenticate, to send its first request, to finish a request or to take a response.");
        limits.expose(
                "client.idle.timeout.ms",
                "idleTimeoutMs",
                createMillis(1000),
                "A connection without requests or responses for this long is closed.");
        Section api = new Section(KafkaApiSettings.DEFAULTS);
        api.expose(
                "client.max.request.entries",
                "maxRequestEntries",
                createRange("entries", 16_384, 1_000_000),
                "Partitions, topics, groups and other list elements in one request. A connection that sends more is closed.");
        api.expose(
                "produce.max.decompressed.bytes",
                "maxDecompressedBytes",
                createRange("bytes", KIB, GIB),
                "What one compressed batch may expand to.");
        api.expose(
                "produce.max.pending.bytes",
                "maxBrokerRequestBytes",
                createRange("bytes", MIB, 64 * GIB),
                "Unanswered requests, over all connections, at which producers are paused.");
        api.expose(
                "produce.pacing.enable",
                "producerPacingEnabled",
                ValueType.BOOLEAN,
                "Throttles Java producers that seem to have exhausted buffer.memory, so that their batches grow again. It also delays fast producers with linger.ms=0.");
        api.expose(
                "fetch.max.bytes",
                "maxFetchBytes",
                createRange("bytes", KIB, 64 * MIB),
                "Caps the size that a Fetch request asks for.");
        api.expose(
                "fetch.max.pacing.ms",
                "maxFetchPacingMs",
                createRange("milliseconds", 0, 1000),
                "How long a busy broker may hold a record, from its arrival, to send it with others. Produce responses wait at most three quarters as long. 0 answers at once.");
    }

    private static void defineStorageSettings() {
        Section storage = new Section(StorageSettings.DEFAULTS);
        storage.expose(
                "storage.cache.bytes",
                "cacheBytes",
                createRange("bytes", 4 * MIB, 1024 * GIB),
                "Each shard's off-heap cache of recent records, allocated as it fills. A broker whose caches cannot fit into memory does not start.");
        storage.expose(
                "storage.checkpoint.interval.bytes",
                "checkpointIntervalBytes",
                createRange("bytes", MIB, 512 * GIB),
                "Write-ahead log bytes between checkpoints; at most three quarters of storage.cache.bytes.");
        storage.expose(
                "storage.commit.interval.ns",
                "commitIntervalNanos",
                createRange("nanoseconds", 0, 100_000_000),
                "The tick of write-ahead log syncs. It follows the CPU utilization, from 0 to at most twice this.");
        storage.expose(
                "storage.segment.bytes",
                "segmentBytes",
                createRange("bytes", 16 * KIB, GIB),
                "The largest size of a segment file. A partition that retains less than four times this uses smaller segments.");
        storage.expose(
                "storage.writer.threads",
                "writerThreadCount",
                createRange("threads", 1, 64),
                "Threads that write segments.");
        storage.expose(
                "storage.reader.threads",
                "readerThreadCount",
                createRange("threads", 1, 64),
                "Threads that read records that have left the cache.");
        storage.expose(
                "storage.max.resident.producers",
                "maxResidentProducers",
                createRange("entries", 1000, Integer.MAX_VALUE),
                "Pairs of producer and partition whose sequence is kept in memory; the others are on disk.");
        storage.expose(
                "storage.disk.reserve.bytes",
                "diskReserveBytes",
                createRange("bytes", 0, 1024 * GIB),
                "Free space below which writes are refused; capped at an eighth of the disk.");
        new Section(ScrubSettings.DEFAULTS)
                .expose(
                        "storage.scrub.interval.ms",
                        "intervalMs",
                        createRange("milliseconds", 1000, 31_536_000_000L),
                        "How often the broker verifies all its segments. It spreads the reads over this time.");
        new Section(AdoptionSettings.DEFAULTS)
                .expose(
                        "storage.large.batch.bytes",
                        "minBatchBytes",
                        createRange("bytes", 1, Integer.MAX_VALUE),
                        "Batches from this size on are written only once, and each is later read with a disk operation of its own.");
    }

    private static void defineBrokerSettings() {
        Section replication = new Section(ReplicationSettings.DEFAULTS);
        replication.expose(
                "replication.send.interval.ns",
                "sendIntervalNanos",
                createRange("nanoseconds", 0, 100_000_000),
                "The tick on which a leader sends to its followers. It follows the CPU utilization, from 0 to at most twice this. Below 4 ms it doubles above eight peers.");
        replication.expose(
                "replication.stall.timeout.ms",
                "stallTimeoutMs",
                createMillis(500),
                "How long a follower may make no progress before it leaves the in-sync set.");
        replication.expose(
                "replication.catch.up.window.bytes",
                "catchUpWindowBytes",
                createRange("bytes", 64 * KIB, 32 * MIB),
                "Bytes in flight from one leader to a broker that is catching up; down to a quarter with many leaders.");
        Section groups = new Section(GroupSettings.DEFAULTS);
        groups.expose(
                "group.offsets.partitions",
                "offsetsPartitionCount",
                createRange("partitions", 1, 10_000),
                "Of the topic that holds committed offsets, when it is created.");
        groups.expose(
                "group.min.session.timeout.ms",
                "minSessionTimeoutMs",
                createMillis(1),
                "The lowest session timeout that a classic group member may request.");
        groups.expose(
                "group.max.session.timeout.ms",
                "maxSessionTimeoutMs",
                createMillis(1),
                "The highest session timeout that a classic group member may request.");
        groups.expose(
                "group.initial.rebalance.delay.ms",
                "initialRebalanceDelayMs",
                createMillis(0),
                "How long an empty classic group waits for further members.");
        groups.expose(
                "group.consumer.session.timeout.ms",
                "consumerSessionTimeoutMs",
                createMillis(1),
                "The session timeout of members with group.protocol=consumer.");
        groups.expose(
                "group.consumer.heartbeat.interval.ms",
                "consumerHeartbeatIntervalMs",
                createMillis(1),
                "The heartbeat interval of those members.");
        groups.expose(
                "group.offsets.max.bytes",
                "maxOffsetBytes",
                createRange("bytes", MIB, 1L << 40),
                "The heap for groups and committed offsets. Raise -Xmx by the same amount.");
        groups.expose(
                "group.members.max.bytes",
                "maxMemberBytes",
                createRange("bytes", MIB, 1L << 40),
                "The heap for group members and their assignments. After a failover they can take a third more; raise -Xmx by that total.");
        Section client = new Section(ControllerClientSettings.DEFAULTS);
        client.expose(
                "broker.heartbeat.interval.ms",
                "heartbeatIntervalMs",
                createMillis(10),
                "The time between a broker's heartbeats to the active controller; twice that with more than 256 brokers.");
        client.expose(
                "broker.controller.timeout.ms",
                "controllerTimeoutMs",
                createMillis(50),
                "How long a connection to a controller may be silent before a broker replaces it.");
    }

    private static void defineControllerSettings() {
        Section detection = new Section(ControllerSettings.DEFAULTS.failureDetection());
        detection.expose(
                "controller.broker.timeout.ms",
                "sessionTimeoutMs",
                createMillis(200),
                "Silence after which a broker counts as failed. A killed process is detected without it.");
        detection.expose(
                "controller.disk.stall.timeout.ms",
                "walStallTimeoutMs",
                createMillis(200),
                "How long a broker may be unable to append before it counts as failed. A checkpoint gets 1.5 s more.");
        Section balance = new Section(ControllerSettings.DEFAULTS.leaderBalance());
        balance.expose(
                "controller.leader.return.delay.ms",
                "delayMs",
                createMillis(0),
                "How long a broker must be healthy before leadership returns to it.");
        balance.expose(
                "controller.leader.return.partitions",
                "movesPerBroker",
                createRange("partitions", 0, 100_000),
                "Leaderships that return to one broker at a time. 0 disables the return and load shedding.");
        balance.expose(
                "controller.leader.max.excess.percent",
                "maxExcessPercent",
                createRange("percent", 0, 1_000),
                "How far a broker's load may stay above the mean before it passes on leaderships. 0 keeps the assigned preferred leaders.");
        new Section(ControllerSettings.DEFAULTS)
                .expose(
                        "controller.peer.limit",
                        "peerLimit",
                        createRange("brokers", 4, 100_000),
                        "How many other brokers each broker shares partitions with, where racks and machines allow it.");
        Section raft = new Section(RaftSettings.DEFAULTS);
        raft.expose(
                "controller.heartbeat.interval.ms",
                "heartbeatIntervalMs",
                createRange("milliseconds", 10, 10_000),
                "The time between heartbeats among the controllers.");
        raft.expose(
                "controller.missed.heartbeats",
                "missedHeartbeatLimit",
                createRange("intervals", 2, 1000),
                "Silence after which the active controller is replaced.");
        raft.expose(
                "controller.lost.voters",
                "lostVoterIds",
                ValueType.NODE_IDS,
                "Controllers that the operator declares lost, so that a starting controller does not wait for them.");
    }

    private static ValueType<Long> createMillis(long minimum) {
        return createRange("milliseconds", minimum, 24 * HOUR_MS);
    }

    private static <T> Setting<T> define(
            String key, ValueType<T> type, @Nullable String defaultText, String description) {
        return addSetting(new Setting<>(key, type, defaultText, description, null));
    }

    @com.google.errorprone.annotations.CanIgnoreReturnValue
    private static <T> Setting<T> addSetting(Setting<T> setting) {
        Invariants.checkState(SETTINGS.put(setting.key(), setting) == null, "key=%s is defined twice", setting.key());
        return setting;
    }

    /** The keys that replace components of one module's settings record. */
    private record Section(Record defaults) {
        void expose(String key, String componentName, ValueType<?> type, String description) {
            Object value = SettingsRecords.readComponent(defaults, componentName);
            String defaultText = value instanceof Collection<?> items
                    ? items.stream().map(String::valueOf).collect(Collectors.joining(","))
                    : value.toString();
            addSetting(new Setting<>(
                    key, type, defaultText, description, SettingsRecords.findComponent(defaults, componentName)));
        }
    }
}
