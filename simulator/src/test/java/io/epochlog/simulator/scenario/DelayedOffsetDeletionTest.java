package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deletion removes the offsets of an open transaction only if its connection is newer than them. */
final class DelayedOffsetDeletionTest {
    private final ClusterScenario scenario = new ClusterScenario();

    @ParameterizedTest
    @CsvSource({"true, true, offset=40", "false, true, offset=40", "true, false, offset=-1", "false, false, offset=-1"})
    void onlyLaterDeletionRemovesPendingOffset(boolean deletesGroup, boolean isDelayed, String expectedResult) {
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        int coordinatorId = scenario.connectClient(A).findCoordinatorId();
        KafkaTestClient producer = scenario.connectClient(coordinatorId);
        assertThat(producer.commitGroupOffset(10)).isEqualTo("committed");
        KafkaTestClient earlierConnection = scenario.connectClient(coordinatorId);
        OffsetTransaction transaction = new OffsetTransaction(producer);
        transaction.addOffset(40, -1);
        KafkaTestClient admin = isDelayed ? earlierConnection : scenario.connectClient(coordinatorId);
        admin.sendSoftwareName("apache-kafka-java");
        OffsetDeleteRequestData offsetDeletion = new OffsetDeleteRequestData().setGroupId("billing");
        offsetDeletion
                .topics()
                .add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                        .setName(Scenario.TOPIC_NAME)
                        .setPartitions(List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));

        admin.callApi(
                deletesGroup ? new DeleteGroupsRequestData().setGroupsNames(List.of("billing")) : offsetDeletion, 0);
        transaction.commitTransaction();

        scenario.runForMs(1_000);
        assertThat(producer.fetchGroupOffset()).isEqualTo(expectedResult);
    }
}
