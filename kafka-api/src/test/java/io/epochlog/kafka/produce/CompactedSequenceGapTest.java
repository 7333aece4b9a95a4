package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.api.LogCompaction;
import java.util.List;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P4: a renumbered batch does not follow its successors, although compaction has removed the sequence gap. */
class CompactedSequenceGapTest extends ProducerSequenceFixture {
    /** The topic has no compaction policy when the leader skips sequence 1. */
    @ParameterizedTest(name = "compacted={0}")
    @ValueSource(booleans = {false, true})
    void failsRenumberedBatchFromSkippedRange(boolean compacted) {
        raiseFeatureVersion(FeatureVersion.V4);
        assertThat(produceKeyedRecord(0, 0)).isEqualTo("0");
        assertThat(produceKeyedRecord(0, 2)).isEqualTo(RETRY);
        for (int sequence = 2; sequence < 40; sequence++) {
            assertThat(produceKeyedRecord(0, sequence)).isEqualTo("" + (sequence - 1));
        }
        LogCompaction compaction = getLog().getCompaction();
        compaction.setState(compaction.getState().raisePoint(compacted ? 39 : 0));
        cluster.simulation.runForMs(5_000);
        assertThat(compaction.getState().isPassDue()).isFalse();

        SimpleRecord skipped = new SimpleRecord(timestampMs, new byte[1], new byte[] {1});
        assertThat(produceBatch(createBatch(1, 0, skipped))).isEqualTo(FAIL);
    }

    /** The batches that compaction has removed can hide a gap that a leader before 0.4.0 did not flag. */
    @ParameterizedTest(name = "predatesFinalization={0}")
    @ValueSource(booleans = {false, true})
    void treatsRemovedSequencesOfEarlierProducerAsSkipped(boolean predatesFinalization) {
        raiseFeatureVersion(FeatureVersion.V4);
        cluster.controller.commitRecords(
                List.of(new MetadataRecord.SetFirstFlaggedProducerId(PRODUCER_ID + (predatesFinalization ? 1 : 0))));
        for (int sequence = 0; sequence < 40; sequence++) {
            assertThat(produceKeyedRecord(0, sequence)).isEqualTo("" + sequence);
        }
        LogCompaction compaction = getLog().getCompaction();
        compaction.setState(compaction.getState().raisePoint(40));
        cluster.simulation.runForMs(5_000);
        assertThat(compaction.getState().isPassDue()).isFalse();

        SimpleRecord renumbered = new SimpleRecord(timestampMs, new byte[1], new byte[] {99});
        assertThat(produceBatch(createBatch(1, 0, renumbered))).isEqualTo(predatesFinalization ? FAIL : "40");
    }

    private String produceKeyedRecord(int epoch, int sequence) {
        return produceBatch(
                createBatch(epoch, sequence, new SimpleRecord(timestampMs, new byte[1], new byte[] {(byte) sequence})));
    }
}
