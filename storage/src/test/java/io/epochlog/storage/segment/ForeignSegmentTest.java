package io.epochlog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.ReplicatedStores;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.StorageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A segment file from another replica has the same name and passes its checksums, but holds other chunks. */
final class ForeignSegmentTest {
    private static final int BATCH_COUNT = 60;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsReturnTheRequestedBatchOrFailUntilTheRepair(boolean copiesIndex) throws IOException {
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            ReplicatedStores replicas = createWithDifferentCheckpoints(seed, random);
            StoreFixture target = replicas.getStore(0);
            List<String> paths = new ArrayList<>(target.listFiles(".segment"));
            paths.retainAll(replicas.getStore(1).listFiles(".segment"));
            copySegment(replicas.getStore(1), target, paths.get(random.nextInt(paths.size())), copiesIndex);

            for (int offset = BATCH_COUNT - 1; offset >= 0; offset--) {
                if (target.readFrom(target.getLog(), offset) instanceof ReadResult.Batches result) {
                    List<ByteBuffer> actual = TestBatches.splitBatches(result.batches());
                    assertThat(actual)
                            .as("seed=%d, offset=%d", seed, offset)
                            .isNotEmpty()
                            .isEqualTo(replicas.batches.subList(offset, offset + actual.size()));
                }
            }
            replicas.restartAll();
            replicas.awaitIntactLogs();
        }
    }

    /** The file is shorter than the manifest states, so the index checksum cannot verify its chunks. */
    @Test
    void batchesOfAnotherEpochAreNotServed() throws IOException {
        StoreFixture source = StoreFixture.startStore(1);
        source.appendEpoch(1, 2, 800);
        source.forceCheckpoint();
        StoreFixture target = StoreFixture.startStore(2);
        target.appendEpoch(2, 3, 800);
        target.forceCheckpoint();

        copySegment(source, target, target.listFiles(".segment").getFirst(), true);

        assertThat(target.readFrom(target.getLog(), 0)).isEqualTo(ReadResult.Failure.DAMAGED);
    }

    @Test
    void deletionFreesNoBlocksAtThePositionsOfForeignReferences() throws IOException {
        List<StoreFixture> fixtures = new ArrayList<>();
        for (int firstIndex = 0; firstIndex < 2; firstIndex++) {
            StoreFixture fixture = new StoreFixture(1, StorageSettings.DEFAULTS);
            fixture.openStore();
            for (int index = firstIndex; index < firstIndex + 40; index++) {
                PartitionLog log = fixture.observeLog(StoreFixture.createPartitionId(index % 2));
                log.startEpoch(index + 1);
                TestBatches.appendBatch(log, TestBatches.Sequence.NONE, 1, 40_000);
                fixture.awaitDurable();
            }
            fixture.forceCheckpoint();
            fixtures.add(fixture);
        }
        StoreFixture target = fixtures.getFirst();
        List<ByteBuffer> expected = target.readLog(target.observeLog(StoreFixture.createPartitionId(1)));
        for (String path : fixtures.getLast().listFiles(".segment")) {
            if (path.contains(StoreFixture.PARTITION + "/")) {
                copySegment(fixtures.getLast(), target, path, false);
            }
        }

        target.store.deleteLog(StoreFixture.PARTITION);
        target.forceCheckpoint();

        assertThat(target.readLog(target.observeLog(StoreFixture.createPartitionId(1))))
                .hasSize(20)
                .isEqualTo(expected);
    }

    private static ReplicatedStores createWithDifferentCheckpoints(int seed, Random random) {
        ReplicatedStores replicas = new ReplicatedStores(seed, 2, StorageSettings.TINY);
        for (int epoch = 1; epoch <= BATCH_COUNT / 3; epoch++) {
            replicas.commitEpoch(epoch, 3L * epoch, 40);
            replicas.stores.stream().filter(_ -> random.nextInt(3) == 0).forEach(StoreFixture::forceCheckpoint);
        }
        replicas.evictCaches();
        return replicas;
    }

    private static void copySegment(StoreFixture source, StoreFixture target, String path, boolean copiesIndex)
            throws IOException {
        target.node.kill();
        for (String copiedPath : copiesIndex ? List.of(path, path.replace(".segment", ".index")) : List.of(path)) {
            target.disk.replaceFile(copiedPath, source.disk.readFile(copiedPath));
        }
        target.openStore();
    }
}
