package io.epochlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Which connections a full broker closes for new ones. */
class IdleSessionsTest {
    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic("events", 1);

    @Test
    void closesFormerMembersFirstAndThenTheLongestIdle() {
        TestClient newer = connectAndRequestMetadata();
        TestClient older = connectAndRequestMetadata();
        cluster.simulation.runForMs(1_000);
        newer.produceRecords(topic, 0, 0, 1, 10);
        TestClient member = cluster.connectClient(1);
        member.sendRequest(new HeartbeatRequestData().setGroupId("billing").setMemberId("member"));
        cluster.simulation.runForMs(10);
        cluster.groupCallbacks
                .getFirst()
                .accept(new HeartbeatResponseData().setErrorCode(Errors.NOT_COORDINATOR.code()));
        cluster.simulation.runForMs(6_000);

        for (TestClient expected : List.of(member, older, newer)) {
            assertThat(expected.closed).isFalse();
            assertThat(evictSession()).isTrue();
            cluster.simulation.runForMs(10);
            assertThat(expected.closed).isTrue();
        }
        assertThat(evictSession()).isFalse();
        assertThat(cluster.getCount(1, "kafka_idle_evictions_total")).isEqualTo(3);
    }

    @Test
    void keepsConnectionOfClientThatHangsAfterDisconnect() {
        TestClient client = cluster.connectClient(1);
        client.clientId = "kafka-python-producer-1";
        client.callApi(new MetadataRequestData(), MetadataResponseData.class);
        cluster.simulation.runForMs(6_000);

        assertThat(evictSession()).isFalse();
    }

    @Test
    void closesConnectionWithoutRequestAfterTheIdleTime() {
        TestClient client = cluster.connectClient(1);
        cluster.simulation.runForMs(4_000);
        assertThat(evictSession()).isFalse();
        cluster.simulation.runForMs(2_000);

        assertThat(evictSession()).isTrue();
        cluster.simulation.runForMs(10);
        assertThat(client.closed).isTrue();
        assertThat(evictSession()).isFalse();
    }

    @Test
    void keepsConnectionsThatAreInUse() {
        cluster.connectClient(1).sendRequest(new JoinGroupRequestData().setGroupId("billing"));
        connectAndRequestMetadata().setUnsentBytes(1);
        connectAndRequestMetadata().announceLargeRequest(1 << 20, false, () -> {});
        cluster.simulation.runForMs(6_000);
        connectAndRequestMetadata();
        cluster.simulation.runForMs(4_000);

        assertThat(evictSession()).isFalse();
    }

    @Test
    void keepsConnectionThatWasUsedAfterTheRanking() {
        connectAndRequestMetadata();
        cluster.simulation.runForMs(1);
        TestClient resumed = connectAndRequestMetadata();
        cluster.simulation.runForMs(6_000);
        assertThat(evictSession()).isTrue();

        resumed.callApi(new MetadataRequestData(), MetadataResponseData.class);

        assertThat(evictSession()).isFalse();
    }

    @Test
    void ranksConnectionsWhoseInputArrivesDuringTheRanking() {
        Random random = new Random(1);
        List<TestClient> clients = new ArrayList<>();
        for (int count = 0; count < 1_000; count++) {
            clients.add(connectAndRequestMetadata());
        }
        Collections.shuffle(clients, random);
        for (TestClient client : clients) {
            client.callApi(new MetadataRequestData(), MetadataResponseData.class);
            cluster.simulation.runForMs(1);
            client.inputPending = () -> random.nextInt(4) == 0;
        }
        cluster.simulation.runForMs(6_000);

        // A sort detects a changing key only sometimes.
        for (int rankingCount = 0; rankingCount < 30; rankingCount++) {
            assertThat(evictSession()).isTrue();
            cluster.simulation.runForMs(600);
        }
    }

    @Test
    void executesNoRequestThatArrivesAfterTheEviction() {
        TestClient client = connectAndRequestMetadata();
        cluster.simulation.runForMs(6_000);
        assertThat(evictSession()).isTrue();

        client.sendRequest(new JoinGroupRequestData().setGroupId("billing"));
        cluster.simulation.runForMs(100);

        assertThat(cluster.groupRequests).isEmpty();
    }

    private TestClient connectAndRequestMetadata() {
        TestClient client = cluster.connectClient(1);
        client.callApi(new MetadataRequestData(), MetadataResponseData.class);
        return client;
    }

    private boolean evictSession() {
        return cluster.getBroker(1).api().evictIdleSession(List.of());
    }
}
