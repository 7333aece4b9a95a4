package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Like {@link DelayedAdminRequestTest}, for cluster-wide defaults, quotas, protected groups and automatic topic creation. */
final class DelayedPolicyChangeTest {
    private final ClusterScenario scenario = new ClusterScenario();

    @ParameterizedTest
    @ValueSource(strings = {"log.retention.ms", "retention.ms", " log.retention.ms"})
    void delayedDefaultDoesNotRestoreShortRetention(String delayedKey) {
        assertLaterChangeWins(
                3_600_000L,
                86_400_000L,
                (client, retentionMs) -> client.sendRequest(
                        createSettingChange(
                                ConfigResource.Type.BROKER,
                                "",
                                retentionMs == 3_600_000 ? delayedKey : "log.retention.ms",
                                retentionMs),
                        1),
                this::getRetentionMs);
    }

    @Test
    void delayedTopicSettingWithPaddedKeyDoesNotRestoreShortRetention() {
        assertLaterChangeWins(
                3_600_000L,
                86_400_000L,
                (client, retentionMs) -> client.sendRequest(
                        createSettingChange(
                                ConfigResource.Type.TOPIC,
                                Scenario.TOPIC_NAME,
                                retentionMs == 3_600_000 ? "retention.ms " : "retention.ms",
                                retentionMs),
                        1),
                this::getRetentionMs);
    }

    @Test
    void delayedQuotaDoesNotReplaceLaterOne() {
        assertLaterChangeWins(
                "1.0",
                "1000000.0",
                (client, rate) -> client.sendRequest(createQuotaChange(Double.parseDouble(rate)), 1),
                () -> scenario.getImage()
                        .getSecurity()
                        .getQuotas()
                        .values()
                        .iterator()
                        .next()
                        .get("producer_byte_rate"));
    }

    @Test
    void delayedRemovalOfProtectionKeepsLaterProtection() {
        scenario.connectClient(A).findCoordinatorId();
        assertLaterChangeWins(
                false,
                true,
                (client, enabled) -> client.sendOperatorRequest(
                        new OperatorRequest.SetProtection(Scenario.TOPIC_ID, "billing", enabled)),
                () -> scenario.getImage()
                        .findTopic(Scenario.TOPIC_ID)
                        .config()
                        .protectedGroupIds()
                        .contains("billing"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"apache-kafka-java", "librdkafka", "kgo"})
    void delayedMetadataRequestDoesNotRecreateDeletedTopic(String softwareName) {
        scenario.callController(
                B,
                new ControllerRequest.AlterClusterSettings(
                        Map.of("auto.create.topics.enable", "true"), List.of(), false));
        ApiMessage request = new MetadataRequestData()
                .setAllowAutoTopicCreation(true)
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(Scenario.TOPIC_NAME)));
        KafkaTestClient delayedClient = scenario.connectClient(A);
        delayedClient.sendSoftwareName(softwareName);
        scenario.callController(B, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID));

        delayedClient.sendRequest(request, 12);
        scenario.runForMs(5_000);
        assertThat(scenario.getImage().findTopic(Scenario.TOPIC_NAME)).isNull();
        assertThat(delayedClient.isClosed()).isTrue();

        scenario.connectClient(A).sendRequest(request, 12);
        scenario.runForMs(5_000);
        assertThat(scenario.getImage().findTopic(Scenario.TOPIC_NAME)).isNotNull();
    }

    private <T> void assertLaterChangeWins(
            T delayedValue, T laterValue, BiConsumer<KafkaTestClient, T> sender, Supplier<T> reader) {
        KafkaTestClient delayedClient = scenario.connectClient(A);
        delayedClient.sendSoftwareName("librdkafka");
        sender.accept(scenario.connectClient(B), laterValue);
        scenario.runForMs(3_000);

        sender.accept(delayedClient, delayedValue);
        scenario.runForMs(5_000);
        assertThat(reader.get()).isEqualTo(laterValue);
        assertThat(delayedClient.isClosed()).isTrue();

        sender.accept(scenario.connectClient(A), delayedValue);
        scenario.runForMs(3_000);
        assertThat(reader.get())
                .as("the value after a retry on a new connection")
                .isEqualTo(delayedValue);
    }

    private long getRetentionMs() {
        return scenario.getImage().findTopic(Scenario.TOPIC_ID).config().getRetentionMs();
    }

    private static ApiMessage createSettingChange(ConfigResource.Type type, String name, String key, long value) {
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(type.id())
                .setResourceName(name);
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName(key)
                        .setValue(Long.toString(value)));
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        return request;
    }

    private static ApiMessage createQuotaChange(double bytesPerSecond) {
        return new AlterClientQuotasRequestData()
                .setEntries(List.of(new AlterClientQuotasRequestData.EntryData()
                        .setEntity(List.of(new AlterClientQuotasRequestData.EntityData()
                                .setEntityType("client-id")
                                .setEntityName("gate")))
                        .setOps(List.of(new AlterClientQuotasRequestData.OpData()
                                .setKey("producer_byte_rate")
                                .setValue(bytesPerSecond)))));
    }
}
