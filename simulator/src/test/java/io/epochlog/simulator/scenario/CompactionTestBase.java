package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.simulator.client.KeyedRecords;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A cluster with one compacted partition. A record is {@code key=value}, and a tombstone {@code key}. */
abstract class CompactionTestBase {
    static final int A = Scenario.A;
    static final int B = Scenario.B;
    static final int C = Scenario.C;
    static final Map<String, String> WITHOUT_DELAYS = Map.of("max.compaction.lag.ms", "1", "delete.retention.ms", "0");

    ClusterScenario scenario;
    int nextSequence;
    private int nextRecordId;

    @Nullable
    BrokerIncarnation findIsrMember(int brokerId) {
        return scenario.getImage().findPartition(Scenario.PARTITION_ID).findIsrMember(brokerId);
    }

    BrokerIncarnation getIncarnation(int brokerId) {
        return scenario.getImage().findBroker(brokerId).identity();
    }

    void startCluster(Map<String, String> overrides) {
        startCluster(overrides, NodeSettings.FIXED_LEADERS);
    }

    void startCluster(Map<String, String> overrides, NodeSettings nodeSettings) {
        Map<String, String> settings = new TreeMap<>(overrides);
        settings.putIfAbsent("cleanup.policy", "compact");
        scenario = new ClusterScenario(3, List.of(List.of(A, B, C)), nodeSettings, settings);
    }

    void commitRecords(int leaderId, String... records) {
        KafkaTestClient client = scenario.connectClient(leaderId);
        for (String record : records) {
            assertThat(client.produceBatch(0, createBatch(record))).startsWith("offset=");
        }
    }

    MemoryRecords createBatch(String record) {
        String[] fields = record.split("=", 2);
        // The checkers need a record ID in the first eight bytes.
        byte[] value = Utils.utf8("%08d".formatted(nextRecordId++) + (fields.length == 1 ? "" : fields[1]));
        SimpleRecord content = KeyedRecords.createRecord(0, Utils.utf8(fields[0]), value, fields.length == 1);
        return MemoryRecords.withIdempotentRecords(Compression.NONE, 1, (short) 0, nextSequence++, content);
    }

    /** Waits for less than any test's {@code delete.retention.ms}. */
    void awaitRecords(String... expected) {
        scenario.runForMs(8_000);
        assertThat(List.of(A, B, C)).extracting(this::readRecords).containsOnly(List.of(expected));
        assertThat(scenario.checker.verifyWholeLogs()).isTrue();
    }

    List<String> readRecords(int brokerId) {
        List<String> records = new ArrayList<>();
        for (RecordBatch batch : scenario.readBatches(brokerId)) {
            for (Record record : batch) {
                records.add(Utils.utf8(record.key())
                        + (record.hasValue() ? "=" + Utils.utf8(record.value()).substring(Long.BYTES) : ""));
            }
        }
        return records;
    }
}
