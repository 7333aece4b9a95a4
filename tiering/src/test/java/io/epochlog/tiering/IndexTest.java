package io.epochlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexPage;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectNames;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexTest {
    private static final int SEVEN_YEARS_OBJECT_COUNT = 250_000;

    private final TestBucket bucket = new TestBucket(TieringSettings.DEFAULTS);

    @Test
    void sevenYearsOfObjectsNeedSmallRootAndTwoPagesPerLookup() {
        List<IndexEntry> entries = appendObjects(SEVEN_YEARS_OBJECT_COUNT);

        assertThat(IndexPage.FORMAT.encodeValue(new IndexPage(entries)).remaining())
                .isLessThan(16 << 10);
        assertThat(entries).allMatch(entry -> entry.level() <= IndexEntry.OBJECT_LEVEL + 2);
        for (int index = 0; index < SEVEN_YEARS_OBJECT_COUNT; index += 997) {
            assertThat(findObject(entries, 10L * index + 9)).isEqualTo(TestBucket.describeObject(index, index + 1));
        }
    }

    @Test
    void removalKeepsExactlyTheObjectsFromTheStartOffset() {
        List<IndexEntry> entries =
                bucket.awaitResult(bucket.createEditor(20_000).removeBelow(appendObjects(10_000), 1_005));

        assertThat(entries.getFirst()).isEqualTo(TestBucket.describeObject(100, 101));
        assertThat(findObject(entries, 99_999).endOffset()).isEqualTo(100_000);
        assertThatThrownBy(() -> findObject(entries, 999)).hasMessageContaining("no entry at offset=999");
    }

    @Test
    void collectorDeletesExpiredAndOrphanedObjectsBeyondFirstPageOfListing() {
        List<IndexEntry> entries =
                bucket.awaitResult(bucket.createEditor(4_001).removeBelow(appendObjects(4_000), 15_000));
        ObjectWriter writer = bucket.createEditor(4_001).writer();
        RemotePointer pointer =
                bucket.awaitResult(writer.writeRoot(new IndexRoot(15_000, 40_000, 0, Map.of(), entries, List.of())));
        IntStream.range(0, 4_000).forEach(index -> storeObject(index, index + 1));
        String orphanKey = storeObject(3_000, 7);
        String laterAttemptKey = storeObject(4_000, 4_002);

        GarbageCollector collector = new GarbageCollector(bucket.objects);
        bucket.awaitResult(collector.runRound(pointer, false));
        assertThat(listDataKeys()).hasSize(2_502).contains(orphanKey);
        for (int round = 0; round < 3; round++) {
            bucket.awaitResult(collector.runRound(pointer, false));
        }
        assertThat(listDataKeys()).hasSize(2_501).contains(laterAttemptKey).doesNotContain(orphanKey);
        // Of 62 complete pages, the first 24 name an expired object.
        assertThat(bucket.store.getObjects().keySet())
                .filteredOn(key -> key.endsWith(".page1"))
                .hasSize(62 - 24);
    }

    private List<IndexEntry> appendObjects(int count) {
        List<IndexEntry> entries = List.of();
        for (int index = 0; index < count; index++) {
            entries = bucket.awaitResult(
                    bucket.createEditor(index + 1).appendEntry(entries, TestBucket.describeObject(index, index + 1)));
        }
        return entries;
    }

    private IndexEntry findObject(List<IndexEntry> entries, long offset) {
        return bucket.awaitResult(bucket.objects.findEntry(entries, offset, IndexEntry.OBJECT_LEVEL));
    }

    private String storeObject(int index, long attemptNumber) {
        String key = ObjectNames.formatPartitionPrefix(bucket.context.getClusterId(), TestBucket.PARTITION_ID)
                + TestBucket.describeObject(index, attemptNumber).range().name();
        bucket.store.getObjects().put(key, ByteBuffer.allocate(1));
        return key;
    }

    private List<String> listDataKeys() {
        return bucket.store.getObjects().keySet().stream()
                .filter(key -> key.endsWith(".data"))
                .toList();
    }
}
