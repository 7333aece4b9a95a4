package io.epochlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.file.WalFile;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A start-up tells missing WAL files from the end of the WAL, without the controller's record of the WAL position. */
final class MissingWalFileTest {
    private StoreFixture fixture;

    /** Frames of one block end at file boundaries, and the larger ones span two or more files. */
    @ParameterizedTest(name = "featureVersion={0}, valueBytes={1}")
    @CsvSource({"1, 10", "1, 9000", "2, 10", "2, 9000", "2, 40000"})
    void missingFilesThatHeldARecordAreReported(int featureVersion, int valueBytes) {
        registerStore(featureVersion);
        int lossCount = 0;
        for (int endOffset = 1; endOffset <= 24; endOffset++) {
            if (endOffset % 7 == 0) {
                fixture.forceCheckpoint();
            }
            appendRecord(valueBytes);
            fixture.node.kill();
            SimulatedDisk.Snapshot intactDisk = fixture.disk.captureSnapshot();
            for (List<String> deletedPaths : listSubsets(fixture.listFiles(".wal"))) {
                deletedPaths.forEach(fixture.disk::deleteTree);
                fixture.openStore();
                if (fixture.getLog().getLogEndOffset() < endOffset) {
                    lossCount++;
                    assertThat(isLossReported())
                            .as("deletedPaths=%s at endOffset=%d", deletedPaths, endOffset)
                            .isTrue();
                }
                fixture.node.kill();
                fixture.disk.restoreSnapshot(intactDisk);
            }
            fixture.openStore();
            assertThat(isLossReported()).isFalse();
        }
        assertThat(lossCount).isGreaterThanOrEqualTo(24);
    }

    @ParameterizedTest(name = "checkpointed={0}")
    @ValueSource(booleans = {false, true})
    void missingDirectoryIsReportedUntilTheNextIncarnation(boolean checkpointed) {
        registerStore(FeatureVersion.V2);
        if (checkpointed) {
            fixture.forceCheckpoint();
        }
        appendRecord(10);
        fixture.node.kill();
        fixture.disk.deleteTree("wal");

        fixture.openStore();
        assertThat(isLossReported()).isTrue();
        fixture.restartAfterPowerLoss();
        assertThat(isLossReported()).isTrue();
        fixture.beginIncarnation();
        appendRecord(10);
        fixture.restartAfterPowerLoss();
        assertThat(isLossReported()).isFalse();
        assertThat(fixture.getLog().getLogEndOffset()).isEqualTo(1);
    }

    @ParameterizedTest(name = "valueBytes={0}")
    @ValueSource(ints = {10, 9_000})
    void crashAtAnyFileOperationIsNotReportedAsALoss(int valueBytes) {
        for (int operationCount = 0; operationCount < 100; operationCount++) {
            registerStore(FeatureVersion.V2);
            fixture.disk.crashAfterOperations(operationCount);
            while (fixture.node.isRunning()) {
                startAppend(valueBytes);
                fixture.simulation.runForMs(50);
            }
            fixture.restartAfterPowerLoss();
            assertThat(isLossReported()).as("operationCount=%d", operationCount).isFalse();
        }
    }

    /** Releases before 0.3.0 assign a file only when they write to it, and leave the header block empty after the header. */
    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
    void walOfAnEarlierReleaseMayEndAtAFileBoundary(int featureVersion) throws IOException {
        registerStore(featureVersion);
        long endAddress;
        do {
            appendRecord(10);
            endAddress = fixture.loadDirectory().getWalEnd().address();
        } while (fixture.findWalFile(endAddress - 1).getEndAddress() != endAddress);
        long endOffset = fixture.getLog().getLogEndOffset();
        fixture.node.kill();
        fixture.disk.delete(fixture.findWalFile(endAddress).getPath());
        for (String path : fixture.listFiles(".wal")) {
            try (DiskFile file = fixture.disk.open(path)) {
                file.write(ByteBuffer.allocate(Disk.BLOCK_SIZE - WalFile.HEADER_BYTES), WalFile.HEADER_BYTES);
            }
        }

        fixture.openStore();
        fixture.restartAfterPowerLoss();

        assertThat(isLossReported()).isFalse();
        assertThat(fixture.getLog().getLogEndOffset()).isEqualTo(endOffset);
    }

    private void registerStore(int featureVersion) {
        fixture = StoreFixture.startStore(1, featureVersion);
        fixture.beginIncarnation();
    }

    private void appendRecord(int valueBytes) {
        startAppend(valueBytes);
        fixture.awaitDurable();
    }

    private void startAppend(int valueBytes) {
        int endOffset = (int) fixture.getLog().getLogEndOffset() + 1;
        fixture.appendEpoch(endOffset, endOffset, valueBytes);
    }

    private boolean isLossReported() {
        return fixture.store.getDiskReport().allPartitionsDamaged();
    }

    /** Returns the subsets that have, or lack, at most two of {@code paths}. */
    private static List<List<String>> listSubsets(List<String> paths) {
        return IntStream.range(1, 1 << paths.size())
                .filter(mask -> Integer.bitCount(mask) <= 2 || Integer.bitCount(mask) >= paths.size() - 2)
                .mapToObj(mask -> IntStream.range(0, paths.size())
                        .filter(index -> (mask & (1 << index)) != 0)
                        .mapToObj(paths::get)
                        .toList())
                .toList();
    }
}
