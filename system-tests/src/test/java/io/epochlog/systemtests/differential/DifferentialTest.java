package io.epochlog.systemtests.differential;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.TemporaryCluster;
import io.epochlog.systemtests.differential.ResponseFlattener.Value;
import io.epochlog.systemtests.fixture.ApacheKafka;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.WireClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Sends the requests in src/test/requests to Apache Kafka and to epochlog, in every advertised version, and compares
 * every field of the responses. docs/internals/testing.md has the scripts' syntax.
 */
@Tag("long")
class DifferentialTest {
    private static final List<String> SCRIPT_NAMES = List.of("cluster", "topics", "records", "groups", "transactions");
    private static final Pattern REQUEST_LINE = Pattern.compile(
            "(?<case>(?<api>\\w+)/\\S+) (max-version=(?<maxVersion>\\d+) )?(?<json>\\{.*})(?<bindings>.*)");
    private static final Pattern BINDING = Pattern.compile("(\\S+)=(\\S+)");
    private static final Value ABSENT = new Value("absent", "absent");

    /** epochlog's defaults, and no delays. */
    private static final Map<String, String> KAFKA_SETTINGS = Map.of(
            "auto.create.topics.enable",
            "false",
            "default.replication.factor",
            "3",
            "min.insync.replicas",
            "2",
            "log.retention.ms",
            "-1",
            "log.index.interval.bytes",
            "4096",
            "log.index.size.max.bytes",
            "10485760",
            "group.initial.rebalance.delay.ms",
            "0",
            "group.consumer.assignment.interval.ms",
            "0",
            "group.consumer.assignor.offload.enable",
            "false",
            "controller.quorum.append.linger.ms",
            "0");

    private static final Map<String, String> KAFKA_ACL_SETTINGS = Map.of(
            "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "super.users", "User:ANONYMOUS");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(
            ClusterSpec.DEFAULTS.withControllerCount(1).withSettings(Map.of("group.initial.rebalance.delay.ms", "0")));

    private final Map<ApiKeys, ApiVersion> advertisedApis = new EnumMap<>(ApiKeys.class);
    private final Set<ApiKeys> testedApis = EnumSet.noneOf(ApiKeys.class);
    private final Map<String, Set<Short>> versionsByDifference = new LinkedHashMap<>();

    @Test
    void differsFromKafkaOnlyAsDocumented() throws Exception {
        readAdvertisedApis();
        int passCount = advertisedApis.values().stream()
                .mapToInt(DifferentialTest::countVersions)
                .max()
                .orElseThrow();
        try {
            runScripts(SCRIPT_NAMES, passCount, KAFKA_SETTINGS, fixture.getCluster());
            try (TemporaryCluster secure = TemporaryCluster.start(
                    Path.of("target", "clusters"),
                    ClusterSpec.DEFAULTS
                            .withControllerCount(1)
                            .withSettings(ClusterSecurity.createSettings())
                            .withJvmOptions(List.of("-XX:TieredStopAtLevel=1")))) {
                runScripts(
                        List.of("security"),
                        countVersions(advertisedApis.get(ApiKeys.CREATE_ACLS)),
                        KAFKA_ACL_SETTINGS,
                        secure.getCluster());
            }
        } finally {
            Files.write(Path.of("target", "kafka-differences.txt"), formatDifferences(_ -> true));
        }

        IntendedDifferences intended = new IntendedDifferences(
                Files.readString(Installation.getHomeDirectory().resolve("docs/reference/kafka-differences.md")));
        SoftAssertions.assertSoftly(softly -> {
            softly.assertThat(testedApis).as("APIs with a case").containsAll(advertisedApis.keySet());
            softly.assertThat(String.join("\n", formatDifferences(difference -> !intended.matchDifference(difference))))
                    .as("differences that docs/reference/kafka-differences.md does not list")
                    .isEmpty();
            softly.assertThat(intended.listUnmatchedPatterns())
                    .as("listed differences that did not occur")
                    .isEmpty();
        });
    }

    /** Pass N uses the Nth version of each API, or its newest. */
    private void runScripts(
            List<String> scriptNames, int passCount, Map<String, String> kafkaSettings, LocalCluster cluster)
            throws IOException {
        try (TemporaryCluster kafkaCluster = ApacheKafka.startCluster(kafkaSettings);
                ScriptClient kafka = new ScriptClient(kafkaCluster.getCluster());
                ScriptClient epochlog = new ScriptClient(cluster)) {
            for (int passIndex = 0; passIndex < passCount; passIndex++) {
                int versionIndex = passIndex;
                for (String line : readScriptLines(scriptNames, passIndex)) {
                    assertDoesNotThrow(() -> executeLine(line, versionIndex, kafka, epochlog), line);
                }
            }
        }
    }

    private static int countVersions(ApiVersion api) {
        return api.maxVersion() - getOldestVersion(api) + 1;
    }

    private void readAdvertisedApis() throws IOException {
        NodeSpec broker = fixture.getCluster().getNode(0);
        try (WireClient client = new WireClient(broker.host(), broker.kafkaPort())) {
            client.sendRequest(new ApiVersionsRequest.Builder().build((short) 0), ApiVersionsResponse.class)
                    .data()
                    .apiKeys()
                    .forEach(api -> advertisedApis.put(ApiKeys.forId(api.apiKey()), api));
        }
    }

    /** Both systems advertise versions of Produce that neither serves. */
    private static int getOldestVersion(ApiVersion api) {
        return Math.max(api.minVersion(), ApiKeys.forId(api.apiKey()).oldestVersion());
    }

    private static List<String> readScriptLines(List<String> scriptNames, int passIndex) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String name : scriptNames) {
            Files.readAllLines(Path.of("src/test/requests", name + ".txt")).stream()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .forEach(line -> lines.add(line.replace("%", "-pass" + passIndex)));
        }
        return lines;
    }

    private void executeLine(String line, int versionIndex, ScriptClient kafka, ScriptClient epochlog)
            throws IOException {
        Matcher request = REQUEST_LINE.matcher(line);
        if (!request.matches()) {
            kafka.executeDirective(line.split(" "));
            epochlog.executeDirective(line.split(" "));
            return;
        }
        ApiKeys apiKey = advertisedApis.keySet().stream()
                .filter(key -> key.name.equals(request.group("api")))
                .findFirst()
                .orElseThrow();
        ApiVersion api = advertisedApis.get(apiKey);
        int maxVersion =
                request.group("maxVersion") == null ? api.maxVersion() : Integer.parseInt(request.group("maxVersion"));
        short version = (short) Math.min(getOldestVersion(api) + versionIndex, maxVersion);
        Map<String, Value> expected = sendRequest(kafka, apiKey, version, request);
        Map<String, Value> actual = sendRequest(epochlog, apiKey, version, request);
        testedApis.add(apiKey);
        Set<String> paths = new TreeSet<>(expected.keySet());
        paths.addAll(actual.keySet());
        for (String path : paths) {
            String expectedValue = expected.getOrDefault(path, ABSENT).comparable();
            String actualValue = actual.getOrDefault(path, ABSENT).comparable();
            if (!expectedValue.equals(actualValue)) {
                String difference =
                        "%s %s: %s -> %s".formatted(request.group("case"), path, expectedValue, actualValue);
                versionsByDifference
                        .computeIfAbsent(difference.replaceAll("-pass\\d+", ""), _ -> new TreeSet<>())
                        .add(version);
            }
        }
    }

    private static Map<String, Value> sendRequest(ScriptClient client, ApiKeys apiKey, short version, Matcher request)
            throws IOException {
        Map<String, Value> response = client.sendRequest(apiKey, version, request.group("json"));
        BINDING.matcher(request.group("bindings"))
                .results()
                .forEach(binding -> client.bindVariable(binding.group(1), response, binding.group(2)));
        return response;
    }

    private List<String> formatDifferences(Predicate<String> filter) {
        return versionsByDifference.keySet().stream()
                .filter(filter)
                .map(difference -> difference + " in versions " + versionsByDifference.get(difference))
                .toList();
    }
}
