package io.epochlog.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.producer.TimestampEvidence;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The table of {@link ClientProfile}. */
final class ClientProfileTest {
    /** An application chooses the client ID, so even the default one of kafka-python is no proof. */
    @ParameterizedTest
    @CsvSource({
        "'', kafka-python-producer-12, PRESUMED",
        "'', kafka-python-bridge, NONE",
        "'', kafka-python-producer-1-js, NONE",
        "kafka-python, billing, DECLARED"
    })
    void presumesTimestampsOnlyFromDefaultClientId(String softwareName, String clientId, TimestampEvidence expected) {
        assertThat(ClientProfile.resolveProfile(new ClientProfile.Software(softwareName, ""), clientId)
                        .getRetryBehavior(7, 0)
                        .timestampEvidence())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "librdkafka, 2.14.1",
        "confluent-kafka-go, 2.14.1",
        "karafka, v2.4.0-rdkafka-ruby-v0.17.0-librdkafka-v2.4.0"
    })
    void recognizesLibrdkafkaByNameOrVersion(String softwareName, String softwareVersion) {
        assertThat(listBehaviors(softwareName, softwareVersion))
                .containsExactly(
                        ClientBehavior.RETRIES_EVERY_BATCH,
                        ClientBehavior.HANGS_AFTER_TOPIC_DELETION,
                        ClientBehavior.RETRIES_IN_ORDER,
                        ClientBehavior.DISCONNECTS_AFTER_TIMEOUT,
                        ClientBehavior.MAY_STAY_AT_FORMER_LEADER,
                        ClientBehavior.LISTS_CONCURRENTLY);
    }

    @ParameterizedTest
    @CsvSource({"consumer-billing-1, true", "billing, true", "adminclient-1, false", "epochlog-cli, false"})
    void takesCommitsOfJavaToolsForResets(String clientId, boolean mayBeConsumer) {
        assertThat(ClientProfile.resolveProfile(new ClientProfile.Software("apache-kafka-java", "4.4.0"), clientId)
                        .hasBehavior(ClientBehavior.REPEATS_OFFSETS_WITHOUT_EPOCH))
                .isEqualTo(mayBeConsumer);
    }

    @Test
    void grantsNoExemptionAndNoGuaranteeToUnknownSoftware() {
        assertThat(listBehaviors("ClickHouse", "25.1")).isEmpty();
    }

    @Test
    void exemptsUnnamedSoftwareFromGuardsOfLibrdkafka() {
        assertThat(listBehaviors("", ""))
                .contains(ClientBehavior.FOLLOWS_COORDINATOR, ClientBehavior.TOLERATES_OMITTED_BROKERS)
                .doesNotContain(ClientBehavior.RETRIES_EVERY_BATCH, ClientBehavior.MERGES_LISTINGS);
    }

    @ParameterizedTest
    @CsvSource({"DELETE_GROUPS, 1, true", "SASL_HANDSHAKE, 1, true", "DELETE_GROUPS, 0, false", "API_VERSIONS, 1, false"
    })
    void tellsKafkaPythonFromKafkaJsByItsFirstRequest(ApiKeys apiKey, int correlationId, boolean isKafkaPython) {
        ClientProfile profile = ClientProfile.UNKNOWN.withFirstRequest(apiKey.id, correlationId, "billing");

        assertThat(profile.hasBehavior(ClientBehavior.HANGS_AFTER_DISCONNECT)).isEqualTo(isKafkaPython);
        assertThat(profile.hasBehavior(ClientBehavior.MAY_FAIL_AFTER_DISCONNECT))
                .isEqualTo(!isKafkaPython);
    }

    private static List<ClientBehavior> listBehaviors(String softwareName, String softwareVersion) {
        ClientProfile profile =
                ClientProfile.resolveProfile(new ClientProfile.Software(softwareName, softwareVersion), "billing");
        return Arrays.stream(ClientBehavior.values())
                .filter(profile::hasBehavior)
                .toList();
    }
}
