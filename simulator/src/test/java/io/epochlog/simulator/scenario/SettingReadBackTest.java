package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.setting.ClusterSettings;
import io.epochlog.metadata.setting.TopicSetting;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource.Type;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DescribeConfigs returns every setting that IncrementalAlterConfigs has accepted. */
final class SettingReadBackTest {
    private static final String TOPIC = Scenario.TOPIC_NAME;
    private static final String REPLICAS_KEY = "leader.replication.throttled.replicas";
    private static final String LEADER_RATE_KEY = "leader.replication.throttled.rate";
    private static final String FOLLOWER_RATE_KEY = "follower.replication.throttled.rate";

    private final ClusterScenario scenario = new ClusterScenario();
    private final KafkaTestClient client = scenario.connectClient(A);

    @ParameterizedTest
    @CsvSource({
        "BROKER, leader.replication.throttled.rate, 10000000",
        "BROKER, follower.replication.throttled.rate, 10000000",
        "TOPIC, leader.replication.throttled.replicas, '0:1,0:0'",
        "TOPIC, follower.replication.throttled.replicas, *",
        "TOPIC, message.format.version, 3.0-IV1",
        "TOPIC, message.timestamp.difference.max.ms, 9223372036854775807"
    })
    void settingOfKafkaToolReadsBack(Type type, String key, String value) {
        assertReadBack(type, type == Type.TOPIC ? TOPIC : Integer.toString(A), key, value);
    }

    @Test
    void everySettingOfTheCatalogsReadsBack() {
        for (TopicSetting setting : TopicSetting.values()) {
            assertReadBack(Type.TOPIC, TOPIC, setting.getKey(), setting.getDefaultValue());
        }
        ClusterSettings.DEFAULTS.listValues().forEach((key, value) -> assertReadBack(Type.BROKER, "", key, value));
    }

    @Test
    void editsAndDeletesListOfThrottledReplicas() {
        alterConfigs(createResource(Type.TOPIC, TOPIC, OpType.APPEND, REPLICAS_KEY, "0:2,0:1"));
        alterConfigs(createResource(Type.TOPIC, TOPIC, OpType.APPEND, REPLICAS_KEY, "0:0"));
        alterConfigs(createResource(Type.TOPIC, TOPIC, OpType.SUBTRACT, REPLICAS_KEY, "0:1"));
        assertThat(describeValues(Type.TOPIC, TOPIC, REPLICAS_KEY)).isEqualTo("[0:2,0:0]");

        alterConfigs(createResource(Type.TOPIC, TOPIC, OpType.DELETE, REPLICAS_KEY, ""));
        assertThat(describeValues(Type.TOPIC, TOPIC, REPLICAS_KEY)).isEqualTo("[]");
    }

    @Test
    void refusesMalformedListAndOneThatExceedsThePartitions() {
        for (String list : List.of("0", "0:1,*", "0:1,".repeat(1_000) + "0:1")) {
            assertThat(alterConfigs(createResource(Type.TOPIC, TOPIC, OpType.SET, REPLICAS_KEY, list)))
                    .isEqualTo("INVALID_CONFIG");
        }
    }

    @Test
    void refusesSecondRateOfOneRequest() {
        assertThat(alterConfigs(createResource(
                        Type.BROKER, "0", OpType.SET, LEADER_RATE_KEY, "1000", FOLLOWER_RATE_KEY, "2000")))
                .isEqualTo("INVALID_CONFIG");
        assertThat(alterConfigs(
                        createResource(
                                Type.BROKER, "0", OpType.SET, LEADER_RATE_KEY, "3000", FOLLOWER_RATE_KEY, "3000"),
                        createResource(Type.BROKER, "1", OpType.SET, LEADER_RATE_KEY, "3000"),
                        createResource(Type.BROKER, "2", OpType.SET, LEADER_RATE_KEY, "4000")))
                .isEqualTo("NONE NONE INVALID_CONFIG");
        assertThat(describeValues(Type.BROKER, "", LEADER_RATE_KEY)).isEqualTo("[3000]");
    }

    @Test
    void refusedRateChangesNoDefault() {
        assertThat(alterConfigs(createResource(
                        Type.BROKER, "", OpType.SET, "log.retention.ms", "3600000", LEADER_RATE_KEY, "fast")))
                .isEqualTo("INVALID_CONFIG");
        assertThat(describeValues(Type.TOPIC, TOPIC, "retention.ms")).isEqualTo("[-1]");
    }

    @Test
    void refusesToResetAMisspelledDefault() {
        assertThat(alterConfigs(createResource(Type.BROKER, "", OpType.DELETE, "log.retenton.ms", "")))
                .isEqualTo("INVALID_CONFIG");

        // kafka-reassign-partitions.sh deletes this key.
        String directoryRateKey = "replica.alter.log.dirs.io.max.bytes.per.second";
        assertThat(alterConfigs(createResource(Type.BROKER, "0", OpType.DELETE, directoryRateKey, "")))
                .isEqualTo("NONE");
    }

    private void assertReadBack(Type type, String name, String key, String value) {
        assertThat(alterConfigs(createResource(type, name, OpType.SET, key, value)))
                .as(key)
                .isEqualTo("NONE");
        assertThat(describeValues(type, name, key)).as(key).isEqualTo("[" + value + "]");
    }

    /** Returns the error of each resource. */
    private String alterConfigs(AlterConfigsResource... resources) {
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().addAll(List.of(resources));
        client.sendRequest(request, 1);
        return client.receiveResult(
                IncrementalAlterConfigsResponseData.class,
                response -> response.responses().stream()
                        .map(result -> Errors.forCode(result.errorCode()).name())
                        .collect(Collectors.joining(" ")));
    }

    private String describeValues(Type type, String name, String key) {
        client.sendRequest(
                new DescribeConfigsRequestData()
                        .setResources(List.of(new DescribeConfigsRequestData.DescribeConfigsResource()
                                .setResourceType(type.id())
                                .setResourceName(name)
                                .setConfigurationKeys(List.of(key)))),
                4);
        return client.receiveResult(
                DescribeConfigsResponseData.class,
                response -> response.results().getFirst().configs().stream()
                        .map(entry -> entry.value())
                        .toList()
                        .toString());
    }

    private static AlterConfigsResource createResource(
            Type type, String name, OpType operation, String... keysAndValues) {
        var resource = new AlterConfigsResource().setResourceType(type.id()).setResourceName(name);
        for (int index = 0; index < keysAndValues.length; index += 2) {
            resource.configs()
                    .add(new AlterableConfig()
                            .setConfigOperation(operation.id())
                            .setName(keysAndValues[index])
                            .setValue(keysAndValues[index + 1]));
        }
        return resource;
    }
}
