package io.epochlog.replication.follower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.runtime.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BatchAssemblerTest {
    private final BatchAssembler assembler = new BatchAssembler();

    @Test
    void joinsPartsAndDiscardsAnAbandonedBatch() {
        assertThat(addPart(0, 5, 9, 9)).isNull();
        assertThat(addPart(0, 3, 1, 2)).isNull();
        assertThat(addPart(2, 3, 3)).isEqualTo(ByteBuffer.wrap(new byte[] {1, 2, 3}));
    }

    @Test
    void acceptsTheLargestBatchThatAnEarlierReleaseCompactedByDefault() {
        assertThat(addPart(0, (64 << 20) + 4_096, 1)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"1,3", "3,3", "2,4", "2,3", "0,-1", "0,2147483647", "0,1"})
    void refusesAPartThatDoesNotContinueTheBatch(int position, int batchBytes) {
        assertThat(addPart(0, 3, 1, 2)).isNull();
        assertThatThrownBy(() -> addPart(position, batchBytes, 3, 4)).isInstanceOf(MalformedDataException.class);
    }

    private @Nullable ByteBuffer addPart(int position, int batchBytes, int... values) {
        ByteBuffer bytes = ByteBuffer.allocate(values.length);
        Arrays.stream(values).forEach(value -> bytes.put((byte) value));
        return assembler.addPart(new LeaderMessage.BatchPart(
                new LeaderMessage.PartitionData(0, List.of(), bytes.flip(), 0, 0, 0), position, batchBytes));
    }
}
