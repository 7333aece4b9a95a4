package io.epochlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.InMemoryCluster;
import io.epochlog.cli.cluster.ClusterVerifyCommand.Report;
import io.epochlog.cli.cluster.ClusterVerifyCommand.Status;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.OffsetGaps;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterVerifyCommandTest {
    private final InMemoryCluster cluster = new InMemoryCluster();

    @Test
    void comparesEveryCommittedRecord() {
        assertThat(verifyCluster().formatText())
                .isEqualTo("All replicas are identical: 1 partitions, 3000 records and 100000000 bytes compared.");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 41, 42, 43, 500, 998, 999})
    void namesFirstDifferingOffset(int batchIndex) {
        cluster.logs.get(2).batches[batchIndex] = 7;
        cluster.logs.get(3).batches[999] = batchIndex == 999 ? 0 : 8;
        Report report = verifyCluster();
        assertThat(report.status()).isEqualTo(Status.DIFFERENT);
        assertThat(report.formatText())
                .startsWith("events-0 differs at offset " + 3 * batchIndex + ": brokers 1,3 against 2");
        assertThat(cluster.checksumCount).isLessThan(100);
    }

    @Test
    void comparesRangesThatOnlyTwoReplicasHold() {
        cluster.logs.get(1).highWatermark = 0;
        cluster.logs.get(2).startOffset = 301;
        cluster.logs.get(3).batches[50] = 7;
        cluster.logs.get(3).batches[700] = 7;
        assertThat(verifyCluster().formatText()).startsWith("events-0 differs at offset 2100: brokers 2 against 3");
    }

    @Test
    void ignoresUncommittedTail() {
        cluster.logs.get(3).highWatermark = 2_700;
        cluster.logs.get(3).batches[900] = 7;
        Report report = verifyCluster();
        assertThat(report.status()).isEqualTo(Status.IDENTICAL);
        assertThat(report.comparedRecordCount()).isEqualTo(3_000);
    }

    @Test
    void continuesWhileRetentionAdvancesLogStarts() {
        Random random = new Random(1);
        cluster.checksumHook = () -> cluster.logs
                .values()
                .forEach(log -> log.startOffset = Math.min(2_000, log.startOffset + random.nextInt(200)));
        assertThat(verifyCluster().status()).isEqualTo(Status.IDENTICAL);
        cluster.logs.values().forEach(log -> log.startOffset = 0);
        cluster.logs.get(1).batches[900] = 7;
        assertThat(verifyCluster().differences().getFirst().firstOffset()).isEqualTo(2_700);
    }

    @Test
    void reportsUnreachableReplicaAsIncomplete() {
        cluster.unreachableBrokerIds.add(1);
        Report report = verifyCluster();
        assertThat(report.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(report.comparedRecordCount()).isEqualTo(3_000);
        assertThat(OutputOptions.formatJson(report)).contains("\"skipped_replicas\":{\"no answer from broker 1\":1}");
    }

    @Test
    void reportsReplicaThatLosesCommittedRecordsAsIncomplete() {
        cluster.checksumHook = () -> cluster.logs.get(2).highWatermark = 0;
        assertThat(verifyCluster().skippedReplicas()).containsOnlyKeys("broker 2 cannot read committed offsets from 0");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2_997})
    void reportsOutOfSyncReplicaThatLacksCommittedRecordsAsIncomplete(long endOffset) {
        cluster.logs.get(3).highWatermark = endOffset;
        cluster.logs.get(3).endOffset = endOffset;
        Report report = verifyCluster();
        assertThat(report.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(report.skippedReplicas()).containsOnlyKeys("broker 3 is not in sync, and lacks committed records");
    }

    @Test
    void acceptsIsrMemberThatWasDescribedBeforeLaterCommits() {
        cluster.logs.get(2).highWatermark = 2_700;
        cluster.logs.get(2).endOffset = 2_700;
        assertThat(verifyCluster().status()).isEqualTo(Status.IDENTICAL);
    }

    @Test
    void countsNoRecordsBelowFirstOffsetOfRecreatedTopic() {
        cluster.gaps = new OffsetGaps(List.of(OffsetGap.createInitialGap(1, 300)));

        assertThat(verifyCluster().comparedRecordCount()).isEqualTo(2_700);
    }

    @Test
    void continuesWhenBootstrapBrokerFails() {
        ClusterView view = cluster.connectView();
        cluster.unreachableBrokerIds.add(1);
        Report report = ClusterVerifyCommand.verifyTopics(view, List.of("events"));
        assertThat(report.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(report.comparedRecordCount()).isEqualTo(3_000);
    }

    /** T22. */
    @Test
    void comparesCompactedRangeOnlyAfterEqualPasses() {
        cluster.logs.values().forEach(log -> {
            log.compactionPoint = 300;
            log.compactedAnswer = new OperatorResponse.RecordChecksum(300, 0, 300, 10, 100, 1);
        });
        assertThat(verifyCluster().formatText()).startsWith("All replicas are identical: 1 partitions, 2710 records");
        InMemoryCluster.Log second = cluster.logs.get(2);
        second.compactedAnswer = new OperatorResponse.RecordChecksum(300, 0, 300, 10, 100, 2);
        assertThat(verifyCluster().status()).isEqualTo(Status.DIFFERENT);
        for (OperatorResponse answer : List.of(
                new OperatorResponse.RecordChecksum(300, 150, 300, 9, 90, 2), new OperatorResponse.Compacting(300))) {
            second.compactedAnswer = answer;
            assertThat(verifyCluster().formatText())
                    .contains("compaction pass is in progress", "incomplete: 1 partitions, 2700 records");
        }
    }

    private Report verifyCluster() {
        return ClusterVerifyCommand.verifyTopics(cluster.connectView(), List.of("events"));
    }
}
