package io.epochlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.bench.TestWorkloads;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private final Workload.Traffic traffic = TestWorkloads.createWorkload().traffic();
    private final RecordCodec codec = new RecordCodec(traffic, "run");
    private final RecordIdentity identity = new RecordIdentity(1, 2, 3, 987_654_321, 0, 100);
    private final byte[] key = RecordCodec.encodeKey(identity.keyIndex());
    private final byte[] value = codec.encodeValue(identity);

    @Test
    void detectsEveryFlippedBit() {
        assertThat(decode(codec, 0, value)).isEqualTo(identity);
        for (byte[] bytes : List.of(key, value)) {
            for (int bit = 0; bit < 8 * bytes.length; bit++) {
                bytes[bit / 8] ^= (byte) (1 << bit % 8);
                assertThat(decode(codec, 0, value)).as("bit %d", bit).isNull();
                bytes[bit / 8] ^= (byte) (1 << bit % 8);
            }
        }
    }

    @Test
    void rejectsOtherLengthPartitionOrRun() {
        assertThat(decode(codec, 0, Arrays.copyOf(value, 99))).isNull();
        assertThat(decode(codec, 0, Arrays.copyOf(value, 101))).isNull();
        assertThat(decode(codec, 0, new byte[3])).isNull();
        assertThat(decode(codec, 1, value)).isNull();
        assertThat(decode(new RecordCodec(traffic, "other"), 0, value)).isNull();
        assertThat(codec.decode(0, null, ByteBuffer.wrap(value))).isNull();
    }

    @Test
    void valuesCompressByTheConfiguredFraction() {
        assertThat(measureCompressedFraction("0")).isGreaterThan(0.99);
        assertThat(measureCompressedFraction("0.75")).isBetween(0.25, 0.35);
    }

    private RecordIdentity decode(RecordCodec decoder, int partitionIndex, byte[] encodedValue) {
        return decoder.decode(partitionIndex, ByteBuffer.wrap(key), ByteBuffer.wrap(encodedValue));
    }

    private static double measureCompressedFraction(String compressibility) {
        Workload workload = TestWorkloads.createWorkload("value_sizes=10000:1", "compressibility=" + compressibility);
        try (Deflater deflater = new Deflater()) {
            deflater.setInput(
                    new RecordCodec(workload.traffic(), "run").encodeValue(new RecordIdentity(0, 0, 0, 0, 0, 10_000)));
            deflater.finish();
            return deflater.deflate(new byte[20_000]) / 10_000.0;
        }
    }
}
