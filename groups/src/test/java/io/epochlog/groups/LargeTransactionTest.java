package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that gets its partitions in separate writes of the offsets log. */
class LargeTransactionTest {
    private static final int PARTITION_COUNT = 400;

    private CoordinatorFixture fixture;
    private InitProducerIdResponseData producer;

    /** Release 0.4.0 reads only whole registrations. */
    @ParameterizedTest
    @CsvSource({"5, 0, 300", "4, 2000, 10000"})
    void logGrowsLinearlyFromFeatureVersion5(int featureVersion, long minBytes, long maxBytes) {
        initProducer(CoordinatorFixture.SETTINGS, featureVersion);

        IntStream.range(0, PARTITION_COUNT).forEach(this::addPartition);

        assertThat(fixture.log.getSizeBytes() / (long) PARTITION_COUNT).isBetween(minBytes, maxBytes);
        fixture.restartBroker();
        assertThat(listPartitions()).hasSize(PARTITION_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void keepsEachPartitionThroughCompactionsAndFailovers(int seed) {
        initProducer(CoordinatorFixture.SMALL_LOG_SETTINGS, FeatureVersion.V5);
        // Compactions then copy the registration some writes after their start.
        IntStream.range(0, 10).forEach(index -> fixture.callTransactionApi(createInit("other-" + index), 4));
        producer = (InitProducerIdResponseData) fixture.callTransactionApi(createInit("billing"), 4);
        Random random = new Random(seed);
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, PARTITION_COUNT).boxed().toList());
        Collections.shuffle(indexes, random);
        OffsetClient committer = new OffsetClient(fixture, "audit", "scans", fixture.createTopic("scans", 1));

        for (int count = 1; count <= PARTITION_COUNT; count++) {
            addPartition(indexes.get(count - 1));
            committer.commitOffset(count, 0);
            if (random.nextInt(8) == 0) {
                fixture.failOver();
                assertThat(listPartitions())
                        .isEqualTo(indexes.stream().limit(count).sorted().toList());
            }
        }

        assertThat(fixture.getCount("group_compactions_total")).isGreaterThan(2);
    }

    private void initProducer(GroupSettings settings, int featureVersion) {
        fixture = CoordinatorFixture.startCoordinator(1, settings);
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(featureVersion)));
        fixture.createTopic("events", PARTITION_COUNT);
        producer = (InitProducerIdResponseData) fixture.callTransactionApi(createInit("billing"), 4);
    }

    private static InitProducerIdRequestData createInit(String transactionalId) {
        return new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(900_000);
    }

    private void addPartition(int index) {
        AddPartitionsToTxnRequestData request = new AddPartitionsToTxnRequestData()
                .setV3AndBelowTransactionalId("billing")
                .setV3AndBelowProducerId(producer.producerId())
                .setV3AndBelowProducerEpoch(producer.producerEpoch());
        request.v3AndBelowTopics()
                .add(new AddPartitionsToTxnTopic().setName("events").setPartitions(List.of(index)));
        fixture.callTransactionApi(request, 3);
    }

    private List<Integer> listPartitions() {
        var response = (DescribeTransactionsResponseData) fixture.callTransactionApi(
                new DescribeTransactionsRequestData().setTransactionalIds(List.of("billing")), 0);
        return response.transactionStates().getFirst().topics().find("events").partitions();
    }
}
