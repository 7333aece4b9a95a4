package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.Topic;
import java.util.List;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FindCoordinatorTest {
    private final CoordinatorFixture fixture = new CoordinatorFixture(1, CoordinatorFixture.SETTINGS);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void createsOffsetsTopicOnFirstUse(int version) {
        Coordinator coordinator = findCoordinator(0, version);
        assertThat(List.of(coordinator.errorCode(), coordinator.nodeId(), coordinator.host(), coordinator.port()))
                .isEqualTo(List.of((short) 0, 1, "broker-1", 9092));
        assertThat(fixture.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME)).isNotNull();
    }

    @Test
    void reportsFailedCreationAndTriesAgain() {
        fixture.controllerAvailable = false;
        Coordinator coordinator = findCoordinator(0, 6);
        assertThat(coordinator.errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
        assertThat(coordinator.errorMessage()).contains("No controller.");
        fixture.controllerAvailable = true;
        assertThat(findCoordinator(0, 6).errorCode()).isZero();
    }

    @Test
    void refusesShareKeys() {
        assertThat(findCoordinator(2, 6).errorMessage()).contains("share groups");
        assertThat(Errors.forCode(findCoordinator(2, 6).errorCode()).exception())
                .isNotInstanceOf(RetriableException.class);
        assertThat(fixture.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME)).isNull();
    }

    @Test
    void refusesGroupRequestsWithoutLeadership() {
        assertThat(new ClassicMember(fixture, 0).sendHeartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
    }

    private Coordinator findCoordinator(int keyType, int version) {
        FindCoordinatorRequestData request =
                new FindCoordinatorRequestData().setKeyType((byte) keyType).setKey("billing");
        ApiMessage versionedRequest = new FindCoordinatorRequest.Builder(request)
                .build((short) version)
                .data();
        return new FindCoordinatorResponse(fixture.<FindCoordinatorResponseData>call(versionedRequest, version))
                .coordinators()
                .getFirst();
    }
}
