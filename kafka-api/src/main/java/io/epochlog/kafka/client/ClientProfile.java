package io.epochlog.kafka.client;

import static io.epochlog.kafka.client.ClientBehavior.ABANDONS_BOOTSTRAP_SERVERS;
import static io.epochlog.kafka.client.ClientBehavior.ACCEPTS_CLUSTER_LISTING;
import static io.epochlog.kafka.client.ClientBehavior.COALESCES_METADATA_REQUESTS;
import static io.epochlog.kafka.client.ClientBehavior.COMMITS_EPOCH_ZERO_BY_DEFAULT;
import static io.epochlog.kafka.client.ClientBehavior.DISCONNECTS_AFTER_TIMEOUT;
import static io.epochlog.kafka.client.ClientBehavior.FOLLOWS_COORDINATOR;
import static io.epochlog.kafka.client.ClientBehavior.HANGS_AFTER_DISCONNECT;
import static io.epochlog.kafka.client.ClientBehavior.HANGS_AFTER_TOPIC_DELETION;
import static io.epochlog.kafka.client.ClientBehavior.IGNORES_LISTING_ERRORS;
import static io.epochlog.kafka.client.ClientBehavior.KEEPS_ERRORS_OF_LISTING_VERSION_0;
import static io.epochlog.kafka.client.ClientBehavior.KEEPS_TIMESTAMPS;
import static io.epochlog.kafka.client.ClientBehavior.LISTS_CONCURRENTLY;
import static io.epochlog.kafka.client.ClientBehavior.MAY_FAIL_AFTER_DISCONNECT;
import static io.epochlog.kafka.client.ClientBehavior.MAY_KEEP_TIMESTAMPS;
import static io.epochlog.kafka.client.ClientBehavior.MAY_POOL_CONNECTIONS;
import static io.epochlog.kafka.client.ClientBehavior.MAY_STALL_AFTER_FIN;
import static io.epochlog.kafka.client.ClientBehavior.MAY_STAY_AT_FORMER_LEADER;
import static io.epochlog.kafka.client.ClientBehavior.MERGES_LISTINGS;
import static io.epochlog.kafka.client.ClientBehavior.NEEDS_TOPIC_CREATION;
import static io.epochlog.kafka.client.ClientBehavior.NEVER_PIPELINES_CHANGES;
import static io.epochlog.kafka.client.ClientBehavior.NEVER_PROBES_VERSIONS;
import static io.epochlog.kafka.client.ClientBehavior.NEVER_REPEATS_END;
import static io.epochlog.kafka.client.ClientBehavior.OVERLOOKS_REFUSED_CHANGES;
import static io.epochlog.kafka.client.ClientBehavior.PRESUMABLY_KEEPS_TIMESTAMPS;
import static io.epochlog.kafka.client.ClientBehavior.PROBES_VERSIONS;
import static io.epochlog.kafka.client.ClientBehavior.REPEATS_AFTER_DISCONNECT;
import static io.epochlog.kafka.client.ClientBehavior.REPEATS_OFFSETS_WITHOUT_EPOCH;
import static io.epochlog.kafka.client.ClientBehavior.REPEATS_REFUSED_SETTINGS;
import static io.epochlog.kafka.client.ClientBehavior.RESTORES_LOCAL_STATE;
import static io.epochlog.kafka.client.ClientBehavior.RETRIES_EVERY_BATCH;
import static io.epochlog.kafka.client.ClientBehavior.RETRIES_IN_ORDER;
import static io.epochlog.kafka.client.ClientBehavior.RETURNS_TO_LEADER;
import static io.epochlog.kafka.client.ClientBehavior.SENDS_CHANGES_SYNCHRONOUSLY;
import static io.epochlog.kafka.client.ClientBehavior.SENDS_EMPTY_PRODUCE;
import static io.epochlog.kafka.client.ClientBehavior.SKIPS_LINGER_WITHOUT_BUFFERS;
import static io.epochlog.kafka.client.ClientBehavior.SPLITS_OVERSIZED_BATCHES;
import static io.epochlog.kafka.client.ClientBehavior.SPREADS_CHANGES_OVER_CONNECTIONS;
import static io.epochlog.kafka.client.ClientBehavior.TOLERATES_OMITTED_BROKERS;

import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.producer.TimestampEvidence;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** The behaviors of one connection's client: those of each rule that matches it. No other class names a library. Immutable. */
public final class ClientProfile {
    /** The software of a connection on which ApiVersions has named none. */
    public static final Software UNNAMED_SOFTWARE = new Software("", "");

    /** KafkaJS sends no name, and sets new timestamps for each retry. */
    private static final int MAX_KAFKAJS_PRODUCE_VERSION = 7;

    private static final List<Rule> RULES = List.of(
            // Bindings of librdkafka set their own name. Some, such as Karafka, mention it in their version.
            new Rule(
                    matchName(".*rdkafka.*|confluent-kafka.*")
                            .or(client -> client.software().version().contains("rdkafka")),
                    RETRIES_EVERY_BATCH,
                    HANGS_AFTER_TOPIC_DELETION,
                    MAY_STAY_AT_FORMER_LEADER,
                    RETRIES_IN_ORDER,
                    DISCONNECTS_AFTER_TIMEOUT,
                    LISTS_CONCURRENTLY),
            // These need none of librdkafka's guards. It always sends a name, and any other name can be a binding's.
            new Rule(
                    matchName("|apache-kafka-java|sarama|kafka-python|platformatic-kafka"),
                    FOLLOWS_COORDINATOR,
                    COALESCES_METADATA_REQUESTS,
                    TOLERATES_OMITTED_BROKERS,
                    KEEPS_ERRORS_OF_LISTING_VERSION_0),
            new Rule(
                    matchName("apache-kafka-java"),
                    RETRIES_IN_ORDER,
                    DISCONNECTS_AFTER_TIMEOUT,
                    SPLITS_OVERSIZED_BATCHES,
                    REPEATS_AFTER_DISCONNECT,
                    NEVER_PIPELINES_CHANGES,
                    RETURNS_TO_LEADER,
                    ABANDONS_BOOTSTRAP_SERVERS,
                    SKIPS_LINGER_WITHOUT_BUFFERS,
                    MERGES_LISTINGS,
                    ACCEPTS_CLUSTER_LISTING),
            new Rule(
                    matchName("apache-kafka-java")
                            .and(client -> client.software().version().matches("([4-9]|\\d\\d)\\..*")),
                    REPEATS_REFUSED_SETTINGS),
            // The excluded client IDs are those of Kafka's tools and of the command line.
            new Rule(
                    matchName("apache-kafka-java")
                            .and(matchClientId("adminclient-\\d+|" + OperatorProtocol.CLIENT_ID)
                                    .negate()),
                    REPEATS_OFFSETS_WITHOUT_EPOCH),
            // Java sends no name before version 2.4.
            new Rule(
                    matchName("").and(matchClientId("producer-\\d+|.*-StreamThread-.*-producer")),
                    SPLITS_OVERSIZED_BATCHES),
            // Lag exporters that use sarama describe each group at the broker that listed it.
            new Rule(
                    matchName("sarama").or(matchClientId("sarama")),
                    COMMITS_EPOCH_ZERO_BY_DEFAULT,
                    MERGES_LISTINGS,
                    IGNORES_LISTING_ERRORS),
            // aiokafka sends no name, sarama only in some versions, and kafka-python 2 only on its first connection.
            new Rule(matchName("|sarama|kafka-python"), SPREADS_CHANGES_OVER_CONNECTIONS),
            new Rule(
                    matchName("sarama|kgo")
                            .or(matchName("")
                                    .and(matchClientId("sarama|aiokafka-.*").or(Client::resemblesAiokafka))),
                    OVERLOOKS_REFUSED_CHANGES),
            // The Transport of kafka-go, which begins its connections like aiokafka.
            new Rule(matchClientId("aiokafka-.*").negate().and(Client::resemblesAiokafka), MAY_POOL_CONNECTIONS),
            // KafkaJS.
            new Rule(
                    matchName("")
                            .and(matchClientId("sarama|kafka-python.*|aiokafka-.*|producer-\\d+|.*-StreamThread-.*")
                                    .negate())
                            .and(client -> !client.resemblesKafkaPython()),
                    NEVER_REPEATS_END),
            new Rule(
                    matchName("")
                            .and(matchClientId("sarama|kafka-python.*|aiokafka-.*")
                                    .negate())
                            .and(client -> !client.resemblesKafkaPython() && !client.resemblesAiokafka()),
                    MAY_STALL_AFTER_FIN),
            // The errors that KafkaJS needs do other clients no harm, so its client ID is irrelevant.
            new Rule(
                    matchName("")
                            .and(matchClientId("kafka-python.*").negate())
                            .and(client -> !client.resemblesKafkaPython()),
                    MAY_FAIL_AFTER_DISCONNECT),
            new Rule(matchName("kafka-python|platformatic-kafka"), KEEPS_TIMESTAMPS),
            new Rule(
                    matchClientId("kafka-python-producer-\\d+"),
                    PRESUMABLY_KEEPS_TIMESTAMPS,
                    SENDS_EMPTY_PRODUCE,
                    HANGS_AFTER_DISCONNECT),
            // A disconnect leaves the admin client and the transactions of kafka-python 2 unusable, whatever their
            // client ID.
            new Rule(
                    matchName("kafka-python").or(Client::resemblesKafkaPython),
                    SENDS_CHANGES_SYNCHRONOUSLY,
                    HANGS_AFTER_DISCONNECT),
            // kafka-python and @platformatic/kafka name themselves only on their first connection.
            new Rule(matchName("").and(matchClientId("sarama").negate()), MAY_KEEP_TIMESTAMPS),
            // The readers of Kafka Streams' changelogs and global stores. Only a process ID tells the latter from an
            // application's name.
            new Rule(
                    matchClientId(".*-((StreamThread|StateUpdater)-\\d+-restore|[0-9a-f-]{36}-global)-consumer"),
                    RESTORES_LOCAL_STATE),
            // A source connector of Kafka Connect. MirrorMaker creates its topics itself, with the source's settings.
            new Rule(matchClientId("connector-producer-(?!MirrorSourceConnector).*"), NEEDS_TOPIC_CREATION),
            new Rule(matchClientId("kafka-python.*"), SENDS_CHANGES_SYNCHRONOUSLY, PROBES_VERSIONS),
            new Rule(matchClientId("kafka-python-[12]\\..*"), MERGES_LISTINGS, ACCEPTS_CLUSTER_LISTING),
            new Rule(matchClientId("(aiokafka-|kafka-python-(1|2\\.0)\\.).*"), NEVER_PROBES_VERSIONS));

    /** The profile of a connection before its first request. */
    public static final ClientProfile UNKNOWN =
            new ClientProfile(UNNAMED_SOFTWARE, EnumSet.noneOf(ClientBehavior.class));

    private final Software software;
    private final Set<ClientBehavior> behaviors;

    /** The fields of ApiVersions. */
    public record Software(String name, String version) {}

    /** The last two components follow from the connection's first request. */
    private record Client(
            Software software, String clientId, boolean resemblesKafkaPython, boolean resemblesAiokafka) {}

    private record Rule(Predicate<Client> condition, List<ClientBehavior> behaviors) {
        Rule(Predicate<Client> condition, ClientBehavior... behaviors) {
            this(condition, List.of(behaviors));
        }
    }

    private ClientProfile(Software software, Set<ClientBehavior> behaviors) {
        this.software = software;
        this.behaviors = behaviors;
    }

    public static ClientProfile resolveProfile(Software software, @Nullable String clientId) {
        return resolveProfile(new Client(software, String.valueOf(clientId), false, false));
    }

    private static ClientProfile resolveProfile(Client client) {
        Set<ClientBehavior> behaviors = EnumSet.noneOf(ClientBehavior.class);
        RULES.stream()
                .filter(rule -> rule.condition().test(client))
                .forEach(rule -> behaviors.addAll(rule.behaviors()));
        return new ClientProfile(client.software(), behaviors);
    }

    /**
     * Takes the header of a connection's first request. Of the libraries without a name, only kafka-python 2 and aiokafka count the
     * requests of each connection from 1, and only aiokafka begins each with ApiVersions.
     */
    public ClientProfile withFirstRequest(short apiKey, int correlationId, @Nullable String clientId) {
        boolean isPython = software.name().isEmpty() && correlationId == 1 && ApiKeys.hasId(apiKey);
        boolean requestsVersions = apiKey == ApiKeys.API_VERSIONS.id;
        return resolveProfile(new Client(
                software, String.valueOf(clientId), isPython && !requestsVersions, isPython && requestsVersions));
    }

    /** Takes the fields of an ApiVersions request, which are empty below version 3. */
    public ClientProfile withSoftware(String name, String version, @Nullable String clientId) {
        return name.isEmpty() ? this : resolveProfile(new Software(name, version), clientId);
    }

    public Software getSoftware() {
        return software;
    }

    public boolean hasBehavior(ClientBehavior behavior) {
        return behaviors.contains(behavior);
    }

    /** Returns whether a connection that has carried a Produce request of {@code produceVersion} must end with a reset. */
    public boolean needsResetOnClose(int produceVersion) {
        return produceVersion == MAX_KAFKAJS_PRODUCE_VERSION && hasBehavior(MAY_STALL_AFTER_FIN);
    }

    public RetryBehavior getRetryBehavior(int produceVersion, int requestTimeoutMs) {
        return new RetryBehavior(hasBehavior(RETRIES_IN_ORDER), requestTimeoutMs, getTimestampEvidence(produceVersion));
    }

    private TimestampEvidence getTimestampEvidence(int produceVersion) {
        if (hasBehavior(KEEPS_TIMESTAMPS)) {
            return TimestampEvidence.DECLARED;
        }
        return hasBehavior(PRESUMABLY_KEEPS_TIMESTAMPS)
                        || (produceVersion > MAX_KAFKAJS_PRODUCE_VERSION && hasBehavior(MAY_KEEP_TIMESTAMPS))
                ? TimestampEvidence.PRESUMED
                : TimestampEvidence.NONE;
    }

    private static Predicate<Client> matchName(String regex) {
        Predicate<String> matcher = Pattern.compile(regex).asMatchPredicate();
        return client -> matcher.test(client.software().name());
    }

    private static Predicate<Client> matchClientId(String regex) {
        Predicate<String> matcher = Pattern.compile(regex).asMatchPredicate();
        return client -> matcher.test(client.clientId());
    }
}
