package io.epochlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionListTest {
    private static final UUID TOPIC_ID = new UUID(1, 2);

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
    void packedRecordsEqualSingleOnesAndLeaveEarlierVersionsUnchanged() {
        PartitionList actual = PartitionList.EMPTY;
        List<PartitionState> expected = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            List<PartitionState> earlierExpected = List.copyOf(expected);
            PartitionList earlier = actual;
            List<MetadataRecord> records = new ArrayList<>();
            for (int step = 0; step < 100; step++) {
                int index = random.nextBoolean() ? expected.size() : random.nextInt(expected.size() + 1);
                PartitionState state = createState();
                records.add(new MetadataRecord.PutPartition(new PartitionId(TOPIC_ID, index), state));
                if (index == expected.size()) {
                    expected.add(state);
                } else {
                    expected.set(index, state);
                }
            }
            actual = actual.withStates(packRun(records));
            assertThat(actual).isEqualTo(expected);
            assertThat(earlier).isEqualTo(earlierExpected);
        }
    }

    /** These bytes are on the disks of brokers and controllers. */
    @Test
    void packedFormatIsStable() {
        BrokerIncarnation leader = new BrokerIncarnation(1, 200);
        PartitionState state = new PartitionState(
                List.of(1, 2, 3),
                List.of(4),
                leader,
                5,
                6,
                List.of(leader, new BrokerIncarnation(2, 7, true)),
                new LineageEntry(5, 8, -1),
                9,
                10,
                11,
                List.of(new OffsetGap(12, 13, 14, 15)),
                3,
                List.of(0, 1, 0),
                List.of(2),
                List.of(new HiddenRange(16, 17)));

        assertThat(HexFormat.of().formatHex(PartitionView.encodeState(state)))
                .isEqualTo("0e0a0c12141606" + "06020406" + "0208" + "0402900300040e02" + "02181a1c1e" + "022022"
                        + "02900300" + "0a1001" + "06000200" + "0204");
    }

    @Test
    void changedPackedBytesAreRefusedOrYieldAState() {
        int refusalCount = 0;
        for (int attempt = 0; attempt < 20_000; attempt++) {
            byte[] bytes = PartitionView.encodeState(createState());
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            PartitionView view = new PartitionView();
            try {
                view.wrapBytes(bytes, 0, random.nextBoolean() ? bytes.length : random.nextInt(bytes.length));
            } catch (MalformedDataException _) {
                refusalCount++;
                continue;
            }
            assertThat(view.createState().epoch()).isEqualTo(view.getEpoch());
        }
        assertThat(refusalCount).isBetween(10_000, 19_000);
    }

    private static MetadataRecord.PutPartitions packRun(List<MetadataRecord> records) {
        List<MetadataRecord> packedRecords = PackedPartitions.packRecords(records);
        assertThat(packedRecords).hasSize(1);
        return (MetadataRecord.PutPartitions) packedRecords.getFirst();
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
