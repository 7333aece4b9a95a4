package io.epochlog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seeded comparisons with the JDK's collections. */
class SegmentCollectionsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void versionsOfASegmentListAreIndependentAndTheirDifferencesExact() {
        List<SegmentList> versions = new ArrayList<>(List.of(SegmentList.copyOf(List.of())));
        List<List<Segment>> models = new ArrayList<>(List.of(List.of()));
        for (int step = 0; step < 3_000; step++) {
            int sourceIndex = Math.max(0, step - random.nextInt(3));
            SegmentList list = versions.get(sourceIndex);
            List<Segment> model = new ArrayList<>(models.get(sourceIndex));
            int choice = model.isEmpty() ? 9 : random.nextInt(10);
            int count = Math.min(model.size(), random.nextInt(5));
            if (choice == 0) {
                list = list.dropFirstSegments(count);
                model.subList(0, count).clear();
            } else if (choice == 1) {
                list = list.subList(0, list.size() - count);
                model.subList(model.size() - count, model.size()).clear();
            } else if (choice < 5) {
                model.add(createSegment(step, model.removeLast().baseOffset()));
                list = list.replaceLastSegment(model.getLast());
            } else {
                model.add(createSegment(
                        step, model.isEmpty() ? 0 : model.getLast().endOffset()));
                list = list.appendSegment(model.getLast());
            }
            versions.add(list);
            models.add(model);
        }

        assertThat(versions).isEqualTo(models);
        for (int index = 0; index < versions.size(); index++) {
            int otherIndex = Math.clamp(index + random.nextLong(-8, 9), 0, versions.size() - 1);
            List<Segment> expected = new ArrayList<>(models.get(index));
            expected.removeAll(models.get(otherIndex));
            assertThat(versions.get(index).listSegmentsNotIn(versions.get(otherIndex)))
                    .isEqualTo(expected);
        }
    }

    @Test
    void extentSetEnumeratesExactlyTheDifference() {
        for (int iteration = 0; iteration < 2_000; iteration++) {
            Set<Long> expectedIds = new TreeSet<>();
            Set<Long> usedIds = new TreeSet<>();
            ExtentSet released = createExtentSet(expectedIds);
            ExtentSet used = createExtentSet(usedIds);
            boolean overlapping = expectedIds.removeAll(usedIds);

            assertThat(used.overlapsSet(released)).isEqualTo(overlapping);
            assertThat(LongStream.iterate(
                            released.findNextId(0, used), id -> id >= 0, id -> released.findNextId(id + 1, used)))
                    .containsExactlyElementsOf(expectedIds);
        }
    }

    private ExtentSet createExtentSet(Set<Long> model) {
        ExtentSet extents = new ExtentSet();
        for (int remainingCount = random.nextInt(8); remainingCount > 0; remainingCount--) {
            long firstId = random.nextLong(50);
            long lastId = firstId + random.nextInt(10);
            extents.addRange(firstId, lastId);
            LongStream.rangeClosed(firstId, lastId).forEach(model::add);
        }
        return extents;
    }

    private static Segment createSegment(long fileId, long baseOffset) {
        return new Segment(
                fileId, baseOffset, baseOffset + 1, 0, IndexCursor.START, 0, false, List.of(), 0, List.of(), null);
    }
}
