package io.epochlog.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.DamagedFileTest;
import io.epochlog.storage.KeyedLog;
import io.epochlog.storage.ReplicatedStores;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.DroppedTimestamps;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T22: repairs between replicas that have compacted the same log to different degrees. */
final class CompactedRepairTest {
    private static final String PADDING = "p=" + "x".repeat(900);

    private final ReplicatedStores replicas = new ReplicatedStores(1, 2, StorageSettings.TINY);
    private final KeyedLog target = new KeyedLog(replicas.getStore(0));
    private final KeyedLog source = new KeyedLog(replicas.getStore(1));

    /** The deleted key's value is in the first segment, and its tombstone in the last. */
    @BeforeEach
    void writeLogs() {
        for (KeyedLog log : List.of(target, source)) {
            log.commitRecords("deleted=1", "kept=1");
            log.commitRecords(Collections.nCopies(12, PADDING).toArray(String[]::new));
            log.commitRecords("deleted", "p=last");
        }
        replicas.evictCaches();
    }

    @Test
    void clipsFillerOfCleanerSource() throws IOException {
        source.compactLog();
        target.fixture().disk.delete(target.fixture().listFiles(".segment").get(1));
        assertThat(target.awaitRecords()).containsExactly("1:kept=1", "14:deleted", "15:p=last");
    }

    @Test
    void lostTombstoneDoesNotRestoreKey() throws IOException {
        source.compactLog();
        source.expireTombstones();
        target.fixture().disk.delete(target.fixture().listFiles(".segment").getLast());
        assertThat(target.awaitRecords()).containsExactly("1:kept=1", "15:p=last");
    }

    /** P4: retention can drop the discarded range before its repair. */
    @Test
    void discardedPrefixKeepsItsTimestampBound() throws IOException {
        source.compactLog();
        source.expireTombstones();
        target.fixture().disk.delete(target.fixture().listFiles(".segment").getLast());
        assertThat(target.readRecords()).isNull();
        target.fixture().waitUntil(() -> target.getState().horizon() > 0);
        replicas.unreachableIndexes.add(1);
        target.fixture().forceCheckpoint();
        assertThat(target.fixture().getCount("repaired_bytes")).isZero();
        assertThat(target.fixture()
                        .loadDirectory()
                        .getState()
                        .findLog(StoreFixture.PARTITION)
                        .getStoredLog()
                        .computeTimestampsBelow(16))
                .isNotNull()
                .returns(15L, DroppedTimestamps::maxMs);
    }

    @Test
    void repairBringsDigestsOfRemovedRecords() throws IOException {
        SimpleRecord[] records = target.parseRecords("a=1");
        for (KeyedLog log : List.of(target, source)) {
            log.commitBatch(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, records)
                    .buffer());
            log.commitRecords("a=2");
            log.compactLog();
        }
        for (String path : target.fixture().listFiles(".segment")) {
            target.fixture().disk.delete(path);
        }
        assertThat(target.awaitRecords()).endsWith("15:p=last", "17:a=2");
        ByteBuffer retry = MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, records)
                .buffer();
        assertThat(target.fixture()
                        .<BatchMatch>awaitResult(callback -> target.getLog()
                                .matchBatch(retry, RetryBehavior.UNKNOWN, GapEvidence.FLAGGED, callback)))
                .isEqualTo(new BatchMatch.Stored(16, 17));
    }

    @Test
    void compactsAgainAfterRepairFromUncleanedSource() throws IOException {
        target.compactLog();
        target.fixture().disk.delete(target.fixture().listFiles(".segment").getFirst());
        assertThat(target.awaitRecords()).containsExactly("1:kept=1", "14:deleted", "15:p=last");
        assertThat(target.fixture().getCount("compaction_passes")).isEqualTo(2);
    }

    @Test
    void prefixCopyKeepsOwnRecordsUntilSourceHasReplacedThem() {
        target.compactLog();
        source.getLog().getCompaction().setState(source.getState().withBaseEpoch(5));
        replicas.unreachableIndexes.add(1);
        target.getLog().getCompaction().copyPrefix(5, 16);
        target.fixture().simulation.runForMs(10_000);
        assertThat(target.readRecords()).containsExactly("1:kept=1", "14:deleted", "15:p=last");
        replicas.unreachableIndexes.clear();
        target.fixture().waitUntil(() -> target.getState().baseEpoch() == 5);
        assertThat(target.fixture().getCount("repaired_bytes"))
                .isEqualTo(source.getLog().getSizeBytes());
    }

    @Test
    void prefixCopyIsRepeatedIfTheManifestIsOlderThanTheWal() {
        StoreFixture fixture = target.fixture();
        target.compactLog();
        fixture.forceCheckpoint();
        SimulatedDisk.Snapshot beforeCopy = fixture.disk.captureSnapshot();
        copyPrefixOfBaseEpoch(5);
        SimulatedDisk.Snapshot afterCopy = fixture.disk.captureSnapshot();
        fixture.node.losePower();
        fixture.disk.restoreSnapshot(beforeCopy.replaceFiles(afterCopy, path -> path.endsWith(".wal")));
        fixture.openStore();
        assertThat(target.getState().baseEpoch()).isEqualTo(-1);
    }

    @Test
    void completedPrefixCopySurvivesARestart() {
        copyPrefixOfBaseEpoch(5);
        target.fixture().simulation.runForMs(1_000);
        target.fixture().restartAfterPowerLoss();
        assertThat(target.getState().baseEpoch()).isEqualTo(5);
    }

    private void copyPrefixOfBaseEpoch(int baseEpoch) {
        source.getLog().getCompaction().setState(source.getState().withBaseEpoch(baseEpoch));
        target.getLog().getCompaction().copyPrefix(baseEpoch, 16);
        target.fixture().waitUntil(() -> target.getState().baseEpoch() == baseEpoch);
        target.fixture().awaitDurable();
    }

    @Test
    void pendingPrefixCopyDoesNotDelayFetch() {
        replicas.unreachableIndexes.add(1);
        target.getLog().getCompaction().copyPrefix(5, 16);
        AtomicBoolean verified = new AtomicBoolean();
        target.fixture().store.awaitVerifiedLog(StoreFixture.PARTITION, true, 1, () -> false, () -> verified.set(true));
        target.fixture().simulation.runForMs(10_000);
        assertThat(verified).isTrue();
    }

    /** A pass would delete the files that the check of the restored directory is reading. */
    @Test
    void restoredCopyIsVerifiedBeforeItsPassResumes() {
        StoreFixture fixture = target.fixture();
        target.commitRecords(Collections.nCopies(1_000, PADDING).toArray(String[]::new));
        fixture.forceCheckpoint();
        int segmentCount = fixture.listFiles(".segment").size();
        target.raisePoint(16);
        fixture.awaitDurable();
        fixture.waitUntil(() -> fixture.listFiles(".segment").size() > segmentCount);
        SimulatedDisk.Snapshot snapshot = fixture.disk.captureSnapshot();
        fixture.node.losePower();
        fixture.disk.restoreSnapshot(snapshot);
        fixture.openStore();
        long passCount = fixture.<Long>awaitResult(callback -> fixture.store.awaitVerifiedLog(
                StoreFixture.PARTITION,
                true,
                1,
                () -> false,
                () -> callback.accept(fixture.getCount("compaction_passes"))));
        assertThat(passCount).as("passCount at the end of the verification").isZero();
        assertThat(target.awaitRecords()).hasSize(1_003).startsWith("1:kept=1", "14:deleted", "15:p=last");
        assertThat(fixture.getCount("damage_detections")).isZero();
    }

    /** The extents hold batches as they were appended, and no {@code RepairAdmission} covers a search in them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void searchesExtentsOnlyFromTheCompactionPoint(boolean belowPoint) throws IOException {
        ReplicatedStores adopting = new ReplicatedStores(1, 3, DamagedFileTest.ADOPTING_SETTINGS);
        for (int epoch = 1; epoch <= 20; epoch++) {
            adopting.commitEpoch(epoch, 3L * epoch, 200);
        }
        adopting.evictCaches();
        for (StoreFixture fixture : adopting.stores) {
            DamagedFileTest.eraseFirstReferences(fixture);
            new KeyedLog(fixture).raisePoint(belowPoint ? 60 : 0);
        }
        StoreFixture fixture = adopting.getStore(0);
        assertThat(fixture.readLog(fixture.getLog())).isEmpty();
        fixture.simulation.runForMs(20_000);
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(belowPoint ? List.of() : adopting.batches);
    }

    @Test
    void refusesSourceUntilItHasCleanedUpToTheHorizon() throws IOException {
        target.compactLog();
        target.expireTombstones();
        target.fixture().disk.delete(target.fixture().listFiles(".segment").getFirst());
        assertThat(target.readRecords()).isNull();
        target.fixture().simulation.runForMs(10_000);
        assertThat(target.readRecords()).isNull();
        source.compactLog();
        assertThat(target.awaitRecords()).containsExactly("1:kept=1", "15:p=last");
    }
}
