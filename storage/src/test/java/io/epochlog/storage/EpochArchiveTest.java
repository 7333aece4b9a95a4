package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R15: the old entries of an epoch history are on disk, and every lookup stays exact. */
class EpochArchiveTest {
    private static final int MAX_RESIDENT_COUNT = 6;
    private static final int EPOCH_COUNT = 50;
    private static final StorageSettings SETTINGS = StorageSettings.TINY.withMaxResidentEpochs(MAX_RESIDENT_COUNT);

    /** The batches start a checkpoint every few epochs, so that changes also fall inside running checkpoints. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void matchesAResidentHistoryThroughTruncationsCheckpointsAndRestarts(int seed) {
        StoreFixture fixture = new StoreFixture(seed, SETTINGS);
        fixture.openStore();
        RandomGenerator random = new SplittableRandom(seed);
        EpochHistory expected = new EpochHistory();
        for (int epoch = 1; epoch <= 400; epoch++) {
            PartitionLog log = fixture.getLog();
            expected.addEntry(new EpochEntry(epoch, log.getLogEndOffset()));
            fixture.appendEpoch(epoch, log.getLogEndOffset() + random.nextInt(3), 3_000);
            if (random.nextInt(12) == 0) {
                LogPosition position = expected.findEpochEnd(epoch - random.nextInt(15), log.getLogEndOffset());
                expected.removeEntriesAbove(position.epoch());
                fixture.awaitCompletion(
                        done -> log.runWithEpochHistory(() -> log.truncate(position, false, done), () -> {}));
            }
            if (random.nextInt(40) == 0) {
                fixture.awaitDurable();
                fixture.restartAfterPowerLoss();
            }
            fixture.simulation.runForMs(random.nextInt(3));
            fixture.waitUntil(() -> !fixture.store.isBacklogged());
            int probedEpoch = random.nextInt(-1, epoch + 1);
            long probedOffset = random.nextLong(-1, fixture.getLog().getLogEndOffset() + 1);
            Function<EpochHistory, List<Object>> lookup = history -> List.of(
                    history.getLastEpoch(),
                    history.findEpochEnd(probedEpoch, Long.MAX_VALUE),
                    history.findEpochAt(probedOffset),
                    List.copyOf(history.listEntriesBelow(probedOffset)));
            assertThat(fixture.lookUpEpochs(lookup)).isEqualTo(lookup.apply(expected));
        }
        fixture.evictCache();
        assertHistoryIsArchived(fixture, expected.getEntries());
    }

    @Test
    void rewriteSurvivesPowerLossAtEveryOperation() {
        int operationCount = 0;
        for (boolean crashed = true; crashed; operationCount++) {
            StoreFixture fixture = createReplicas(operationCount, 1).getStore(0);
            IntStream.range(EPOCH_COUNT, EPOCH_COUNT + 10).forEach(epoch -> fixture.appendEpoch(epoch, epoch + 1, 10));
            fixture.awaitDurable();
            fixture.disk.crashAfterOperations(operationCount);
            try {
                fixture.forceCheckpoint();
                crashed = !fixture.node.isRunning();
            } catch (StoreFixture.ProcessStoppedException e) {
                crashed = true;
            }
            fixture.restartAfterPowerLoss();
            assertHistoryIsArchived(fixture, createHistory(EPOCH_COUNT + 10));
        }
        assertThat(operationCount).isGreaterThan(15);
    }

    @Test
    void lookupFailsUntilALostArchiveIsRepairedFromAReplicaWithTheSameEpochs() {
        ReplicatedStores replicas = createReplicas(1, 3);
        StoreFixture fixture = replicas.getStore(0);
        StoreFixture diverged = replicas.getStore(1);
        diverged.awaitCompletion(done -> diverged.getLog().installSnapshot(LogSnapshot.EMPTY, false, done));
        diverged.appendEpoch(0, 5, 10);
        diverged.appendEpoch(EPOCH_COUNT, 100, 10);
        replicas.unreachableIndexes.add(2);
        fixture.listFiles(".epochs").forEach(fixture.disk::deleteTree);

        assertThat(fixture.lookUpEpochs(EpochHistory::getEntries)).isNull();
        fixture.simulation.runForMs(3_000);
        assertThat(replicas.countDamagedRanges(0)).isEqualTo(1);

        replicas.unreachableIndexes.clear();
        fixture.waitUntil(() -> replicas.countDamagedRanges(0) == 0);
        fixture.evictCache();
        assertHistoryIsArchived(fixture, createHistory(EPOCH_COUNT));
    }

    @Test
    void lostArchiveOfExpiredEpochsIsDroppedIfTheOtherReplicaHasPrunedThem() {
        ReplicatedStores replicas = createReplicas(1, 2);
        StoreFixture fixture = replicas.getStore(0);
        IntStream.range(0, 2).forEach(index -> replicas.getStore(index).getLog().advanceLogStart(EPOCH_COUNT));
        replicas.evictCaches();
        replicas.getStore(1).getLog().pruneEpochHistory(1);
        assertThat(replicas.getStore(1).getLog().getEpochHistory().findArchive())
                .isNull();
        List<EpochEntry> expected = fixture.getLog().getEpochHistory().getResidentEntries();
        fixture.listFiles(".epochs").forEach(fixture.disk::deleteTree);

        assertThat(fixture.lookUpEpochs(EpochHistory::getEntries)).isNull();
        fixture.simulation.runForMs(3_000);

        assertThat(replicas.countDamagedRanges(0)).isZero();
        assertThat(fixture.lookUpEpochs(EpochHistory::getEntries)).isEqualTo(expected);
    }

    @Test
    void scrubFindsALostArchive() {
        ReplicatedStores replicas = createReplicas(1, 2);
        StoreFixture fixture = replicas.getStore(0);
        fixture.listFiles(".epochs").forEach(fixture.disk::deleteTree);

        fixture.waitUntil(() -> fixture.getCount("repairs") == 1);

        assertHistoryIsArchived(fixture, createHistory(EPOCH_COUNT));
    }

    @Test
    void featureVersionOneWritesNoArchive() {
        StoreFixture fixture = new ReplicatedStores(1, 1, SETTINGS, FeatureVersion.V1).getStore(0);
        IntStream.range(0, EPOCH_COUNT).forEach(epoch -> fixture.appendEpoch(epoch, epoch + 1, 10));
        fixture.evictCache();

        assertThat(fixture.getLog().getEpochHistory().getEntries()).isEqualTo(createHistory(EPOCH_COUNT));
        assertThat(fixture.listFiles(".epochs")).isEmpty();
    }

    private static ReplicatedStores createReplicas(long seed, int storeCount) {
        ReplicatedStores replicas = new ReplicatedStores(seed, storeCount, SETTINGS);
        IntStream.range(0, EPOCH_COUNT).forEach(epoch -> replicas.commitEpoch(epoch, epoch + 1, 10));
        replicas.evictCaches();
        return replicas;
    }

    private static List<EpochEntry> createHistory(int epochCount) {
        return IntStream.range(0, epochCount)
                .mapToObj(epoch -> new EpochEntry(epoch, epoch))
                .toList();
    }

    private static void assertHistoryIsArchived(StoreFixture fixture, List<EpochEntry> expected) {
        fixture.forceCheckpoint();
        EpochHistory history = fixture.getLog().getEpochHistory();
        assertThat(fixture.lookUpEpochs(EpochHistory::getEntries)).isEqualTo(expected);
        assertThat(history.getResidentEntries()).hasSizeBetween(MAX_RESIDENT_COUNT / 3, MAX_RESIDENT_COUNT);
        assertThatThrownBy(history::checkLoaded)
                .as("an archive that exceeds the cache")
                .isInstanceOf(EpochsNotLoadedException.class);
        assertThat(fixture.listFiles(".epochs")).hasSize(1);
        assertThat(fixture.store.getDiskReport().damagedPartitions()).isEmpty();
    }
}
