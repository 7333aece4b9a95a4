package io.epochlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionListTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void returnsWhatWasStoredAndLeavesEarlierVersionsUnchanged() {
        List<PartitionState> expected = new ArrayList<>();
        PartitionList actual = PartitionList.EMPTY;
        for (int round = 0; round < 20; round++) {
            List<PartitionState> earlierExpected = List.copyOf(expected);
            PartitionList earlier = actual;
            for (int step = 0; step < 100; step++) {
                int index = random.nextBoolean() ? expected.size() : random.nextInt(expected.size() + 1);
                PartitionState state = createState();
                actual = actual.withState(index, state);
                if (index == expected.size()) {
                    expected.add(state);
                } else {
                    expected.set(index, state);
                }
            }
            assertThat(actual).isEqualTo(expected);
            assertThat(earlier).isEqualTo(earlierExpected);
        }
    }

    @Test
    void refusesGaps() {
        assertThatThrownBy(() -> PartitionList.EMPTY.withState(1, createState()))
                .isInstanceOf(IndexOutOfBoundsException.class);
    }

    @Test
    void unsetElementsAreEmpty() {
        PersistentByteArrays arrays =
                PersistentByteArrays.EMPTY.withElement(1, new byte[] {1}).withElement(700, new byte[] {2});
        for (int index = 0; index < 1_000; index++) {
            assertThat(arrays.getElement(index)).hasSize(index == 1 || index == 700 ? 1 : 0);
        }
    }

    private PartitionState createState() {
        return new PartitionState(
                random.ints(random.nextInt(5)).boxed().toList(),
                random.ints(random.nextInt(5)).boxed().toList(),
                random.nextBoolean() ? createMember() : null,
                random.nextInt(),
                random.nextInt(),
                Stream.generate(this::createMember).limit(random.nextInt(5)).toList(),
                random.nextBoolean() ? new LineageEntry(random.nextInt(), random.nextLong(), random.nextInt()) : null,
                random.nextInt(),
                random.nextInt(),
                random.nextLong(),
                Stream.generate(() -> new OffsetGap(
                                random.nextInt(), random.nextLong(), random.nextLong(), random.nextLong()))
                        .limit(random.nextInt(3))
                        .toList(),
                random.nextInt(),
                random.ints(random.nextInt(4), 0, 3).boxed().toList(),
                random.ints(random.nextInt(4), 0, 3).boxed().toList(),
                Stream.generate(() -> new HiddenRange(random.nextLong(), random.nextLong()))
                        .limit(random.nextInt(3))
                        .toList());
    }

    private BrokerIncarnation createMember() {
        return new BrokerIncarnation(random.nextInt(), random.nextLong());
    }
}
