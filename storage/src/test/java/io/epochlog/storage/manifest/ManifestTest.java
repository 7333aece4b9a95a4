package io.epochlog.storage.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.OperatorException;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.WalLogStore;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.file.IdentityFiles;
import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two copies of the manifest under damage, and the formats before and after the migration. */
class ManifestTest {
    private static final String FIRST_COPY = ManifestWriter.PATHS.getFirst();
    private static final String SECOND_COPY = ManifestWriter.PATHS.getLast();

    private final StoreFixture fixture = StoreFixture.startStore(1, FeatureVersion.V1);
    private final List<ByteBuffer> batches = new ArrayList<>();

    /** Where each entry of the manifest starts. */
    private final List<Long> entryPositions = new ArrayList<>();

    @Test
    void firstVersionWritesOnlyTheFormatsOfTheFirstRelease() throws IOException {
        writeSegments(1, 60);

        for (String path : fixture.disk.listFiles("")) {
            // 0.1.0 reads only *.wal in wal/, so it ignores the second copy of the identity there.
            assertThat(path)
                    .matches("(wal/)?identity|checkpoint|wal/\\d+\\.wal|logs/[^/]+\\.(segment|index|producers)");
            assertThat(fixture.disk.readFile(path).getInt(4))
                    .as("version of path=%s", path)
                    .isEqualTo(path.equals("checkpoint") ? 2 : 1);
        }
    }

    @Test
    void migrationChangesNoSegment() throws IOException {
        writeSegments(1, 61);
        Map<String, ByteBuffer> contents = readFiles(fixture.listFiles(".segment"));

        fixture.store.raiseFeatureVersion(FeatureVersion.V2);
        fixture.waitUntil(() -> !fixture.disk.exists("checkpoint"));
        writeSegments(2, 70);
        fixture.restartAfterPowerLoss();

        assertThat(readFiles(fixture.listFiles(".segment"))).containsAllEntriesOf(contents);
        assertThat(fixture.disk.listFiles("logs/" + StoreFixture.PARTITION + "/"))
                .isNotEmpty();
        assertLogIsIntact();
    }

    @Test
    void anyDamageToOneCopyLosesNothing() throws IOException {
        writeManifestWithEntries();
        Checkpoint expected = fixture.loadDirectory().getCheckpoint();

        for (String path : ManifestWriter.PATHS) {
            ByteBuffer intact = fixture.disk.readFile(path);
            for (int position = 0; position < intact.limit(); position++) {
                fixture.disk.flipBit(path, position * 8L + position % 8);
                assertThat(readManifest())
                        .as("flip at position=%d of path=%s", position, path)
                        .isEqualTo(expected);
                fixture.disk.replaceFile(path, intact.slice(0, position));
                assertThat(readManifest())
                        .as("end at position=%d of path=%s", position, path)
                        .isEqualTo(expected);
                fixture.disk.replaceFile(path, intact.duplicate());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest.0", "manifest.1"})
    void bytesAfterTheEndOfOneCopyLoseNothing(String path) throws IOException {
        writeManifestWithEntries();
        fixture.disk.replaceFile(
                path, FileIo.concatenateBuffers(List.of(fixture.disk.readFile(path), ByteBuffer.allocate(100))));

        fixture.openStore();

        assertLogIsIntact();
    }

    @Test
    void copiesWithDamageInDifferentFramesAreCombinedAndRestored() throws IOException {
        writeManifestWithEntries();
        damageEntry(FIRST_COPY, entryPositions.get(0));
        damageEntry(SECOND_COPY, entryPositions.get(1));
        damageEntry(FIRST_COPY, entryPositions.get(2));

        fixture.openStore();
        fixture.simulation.runForMs(1_000);

        assertLogIsIntact();
        assertThat(fixture.disk.readFile(FIRST_COPY)).isEqualTo(fixture.disk.readFile(SECOND_COPY));
    }

    @Test
    void copyThatIsDeletedWhileTheStoreRunsIsRestored() throws IOException {
        fixture.store.raiseFeatureVersion(FeatureVersion.V2);
        writeSegments(1, 60);
        fixture.disk.delete(FIRST_COPY);
        writeSegments(2, 61);
        fixture.disk.delete(SECOND_COPY);
        fixture.node.kill();

        fixture.openStore();

        assertLogIsIntact();
    }

    /** Damage to the last entry must not pass for a torn write, because files were deleted on its evidence. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void lossOfAnEntryInBothCopiesIsReportedAndDeletesNothing(int entryIndex) throws IOException {
        writeManifestWithEntries();
        Collection<ByteBuffer> contents =
                readFiles(fixture.listFiles(".segment")).values();
        ManifestWriter.PATHS.forEach(path -> damageEntry(path, entryPositions.get(entryIndex)));

        fixture.openStore();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isTrue();
        fixture.beginIncarnation();
        writeSegments(9, 20);

        assertThat(fixture.store.getFeatureVersion()).isEqualTo(FeatureVersion.V2);
        assertThat(readFiles(fixture.disk.listFiles("quarantine")).values()).containsAll(contents);
    }

    @Test
    void refusesNewerFormatVersion() throws IOException {
        writeManifestWithEntries();
        fixture.loadDirectory()
                .createCheckpointWriter()
                .writeCheckpoint(Checkpoint.createEmpty(FeatureVersion.LATEST + 1));

        assertThatThrownBy(() -> WalLogStore.open(fixture.node.start(), StorageSettings.TINY))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("path=manifest.0 has formatVersion=" + (FeatureVersion.LATEST + 1));
    }

    @Test
    void snapshotReplacesTheManifestOnceItHasDoubled() {
        writeManifestWithEntries();
        fixture.openStore();
        fixture.forceCheckpoint();
        long snapshotBytes = fixture.disk.getFileSize(FIRST_COPY);
        List<Long> sizes = new ArrayList<>();

        for (int highWatermark = 1; highWatermark <= 100; highWatermark++) {
            fixture.getLog().advanceHighWatermark(highWatermark);
            fixture.forceCheckpoint();
            sizes.add(fixture.disk.getFileSize(FIRST_COPY));
        }

        long entryBytes = sizes.getFirst() - snapshotBytes;
        assertThat(entryBytes).isBetween(1L, snapshotBytes / 10);
        assertThat(Collections.max(sizes)).isBetween(2 * snapshotBytes, 2 * snapshotBytes + 2 * entryBytes);
    }

    @Test
    void missingRangeSurvivesRestartAndOnlyItsReadsFail() throws IOException {
        writeManifestWithEntries();
        StoreLoader loader = fixture.loadDirectory();
        LogImage image = loader.getCheckpoint().logs().getFirst();
        List<Segment> segments = new ArrayList<>(image.storedLog().segments());
        Segment lost = segments.get(3);
        segments.set(3, Segment.createMissing(lost.baseOffset(), lost.marks().getLast(), lost.maxTimestampMs()));
        LogImage changed = image.withContent(
                image.history(),
                image.storedLog().withSegments(segments, image.storedLog().batchEpochs()));
        loader.createCheckpointWriter().writeCheckpoint(loader.getCheckpoint().withLogs(List.of(changed), List.of()));

        fixture.openStore();
        fixture.evictCache();

        assertThat(readBatch(lost.baseOffset())).isEqualTo(ReadResult.Failure.DAMAGED);
        assertThat(readBatch(lost.endOffset()).getBatchesOrEmpty()).isEqualTo(batches.get((int) lost.endOffset()));
    }

    private ReadResult readBatch(long offset) {
        return fixture.awaitResult(
                callback -> fixture.getLog().read(offset, offset + 1, 1, ReadPriority.CONSUMER, callback));
    }

    /** Leaves a stopped store whose manifest has a snapshot and two further entries. */
    private void writeManifestWithEntries() {
        fixture.store.raiseFeatureVersion(FeatureVersion.V2);
        writeSegments(1, 100);
        fixture.node.kill();
        fixture.openStore();
        fixture.forceCheckpoint();
        entryPositions.add(0L);
        for (int epoch = 2; epoch <= 3; epoch++) {
            entryPositions.add(fixture.disk.getFileSize(FIRST_COPY));
            writeSegments(epoch, 100L + epoch);
        }
        assertThat(entryPositions).isSorted().allMatch(position -> position < fixture.disk.getFileSize(FIRST_COPY));
        fixture.node.kill();
    }

    private void writeSegments(int epoch, long endOffset) {
        batches.addAll(fixture.appendEpoch(epoch, endOffset, 700));
        fixture.forceCheckpoint();
    }

    private void damageEntry(String path, long position) {
        fixture.disk.flipBit(path, (position + 30) * 8);
    }

    private Checkpoint readManifest() throws IOException {
        try {
            return new ManifestReader(
                            fixture.disk,
                            IdentityFiles.readIdentity(fixture.disk).getChecksumSalt())
                    .readCheckpoint();
        } catch (DamagedDataException e) {
            throw new AssertionError(e);
        }
    }

    private Map<String, ByteBuffer> readFiles(List<String> paths) throws IOException {
        Map<String, ByteBuffer> contents = new TreeMap<>();
        for (String path : paths) {
            contents.put(path, fixture.disk.readFile(path));
        }
        return contents;
    }

    private void assertLogIsIntact() {
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
        assertThat(fixture.getCount("damage_detections")).isZero();
    }
}
