package io.epochlog.storage.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EpochListTest {
    @Test
    void agreesWithAnArrayListUnderRandomChanges() {
        SplittableRandom random = new SplittableRandom(1);
        EpochList list = EpochList.EMPTY;
        List<EpochEntry> expected = new ArrayList<>();
        for (int step = 0; step < 3_000; step++) {
            EpochList previous = list;
            List<EpochEntry> previousExpected = List.copyOf(expected);
            if (random.nextInt(4) == 0) {
                int toIndex = random.nextInt(list.size() / 2, list.size() + 1);
                int fromIndex = random.nextBoolean() ? 0 : random.nextInt(toIndex + 1);
                list = list.subList(fromIndex, toIndex);
                expected = new ArrayList<>(expected.subList(fromIndex, toIndex));
            }
            for (int count = random.nextInt(random.nextBoolean() ? 3 : 100); count > 0; count--) {
                EpochEntry last = expected.isEmpty() ? new EpochEntry(0, 0) : expected.getLast();
                expected.add(new EpochEntry(
                        last.epoch() + random.nextInt(1, 4),
                        last.startOffset() + random.nextLong(1L << random.nextInt(42))));
            }
            list = list.appendEntries(expected.subList(list.size(), expected.size()));

            assertThat(new ArrayList<>(list)).isEqualTo(expected);
            assertThat(new ArrayList<>(previous)).isEqualTo(previousExpected);
            assertThat(EpochList.decodeEntries(list.encodeEntries())).isEqualTo(expected);
            assertThat(list.equals(EpochList.copyOf(expected))).isTrue();
            int epoch = expected.isEmpty()
                    ? 0
                    : expected.get(random.nextInt(expected.size())).epoch() + random.nextInt(-200, 200);
            assertThat(list.countPrefix(entry -> entry.epoch() <= epoch))
                    .isEqualTo(expected.stream()
                            .filter(entry -> entry.epoch() <= epoch)
                            .count());
            int mismatchIndex = Arrays.mismatch(expected.toArray(), previousExpected.toArray());
            assertThat(list.countCommonPrefix(previous)).isEqualTo(mismatchIndex < 0 ? expected.size() : mismatchIndex);
        }
    }

    @Test
    void prefixComparisonLeavesOutOnlyPrunedEpochs() {
        List<EpochEntry> whole = List.of(new EpochEntry(1, 0), new EpochEntry(3, 5), new EpochEntry(4, 9));

        assertThat(EpochHistory.isPrefix(whole.subList(0, 2), whole.subList(1, 3)))
                .isTrue();
        assertThat(EpochHistory.isPrefix(whole.subList(1, 2), whole)).isTrue();
        assertThat(EpochHistory.isPrefix(whole.subList(0, 1), whole.subList(2, 3)))
                .isTrue();
        assertThat(EpochHistory.isPrefix(whole, whole.subList(0, 2))).isFalse();
        assertThat(EpochHistory.isPrefix(List.of(new EpochEntry(0, 0)), whole)).isFalse();
        assertThat(EpochHistory.isPrefix(List.of(new EpochEntry(3, 6)), whole.subList(1, 3)))
                .isFalse();
    }
}
