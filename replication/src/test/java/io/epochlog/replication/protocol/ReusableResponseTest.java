package io.epochlog.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.replication.protocol.LeaderMessage.EpochAnswer;
import io.epochlog.replication.protocol.LeaderMessage.PartitionData;
import io.epochlog.replication.protocol.LeaderMessage.Response;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares {@link ReusableResponse} with the derived codec of {@link Response}, reusing one instance throughout. */
class ReusableResponseTest {
    private static final int MESSAGE_COUNT = 2_000;

    private final Random random = new Random(1);
    private final ReusableResponse reused = new ReusableResponse();

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
    void encodesAndDecodesLikeTheRecordCodec(int version) {
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            Response response = createResponse();
            ByteBuffer expectedBytes = LeaderMessage.CODEC.encode(response, version);

            ByteBuffer actualBytes = encodeInPlace(response, version);

            assertThat(actualBytes).isEqualTo(expectedBytes);
            assertThat(decodeInPlace(actualBytes, version)).isPresent().isEqualTo(decodeRecord(expectedBytes, version));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
    void refusesTheSameDamagedMessagesAsTheRecordCodec(int version) {
        int refusedCount = 0;
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            ByteBuffer bytes = LeaderMessage.CODEC.encode(createResponse(), version);
            bytes.put(random.nextInt(bytes.limit()), (byte) random.nextInt());
            if (random.nextInt(8) == 0) {
                bytes.limit(random.nextInt(bytes.limit()));
            }
            Optional<Response> expected = decodeRecord(bytes, version);

            assertThat(decodeInPlace(bytes, version)).isEqualTo(expected);
            refusedCount += expected.isEmpty() ? 1 : 0;
        }
        assertThat(refusedCount).isBetween(MESSAGE_COUNT / 10, MESSAGE_COUNT * 9 / 10);
    }

    private ByteBuffer encodeInPlace(Response response, int version) {
        reused.clearContent();
        reused.getAnswers().addAll(response.answers());
        for (PartitionData data : response.partitions()) {
            PartitionEntry entry = reused.addEntry(data.handle(), data.highWatermark(), data.logStartOffset());
            if (!data.startedEpochs().isEmpty()) {
                entry.setStartedEpochs(data.startedEpochs());
            }
            ByteBuffer batches = data.batches();
            if (batches.hasRemaining()) {
                entry.setBatches(batches, batches.position(), batches.remaining(), data.appendTimeMs());
            }
        }
        reused.setCounters(response.liveBytes(), response.catchUpBytes(), response.probeSequence());
        int headerBytes = random.nextInt(16);
        ByteBuffer target = ByteBuffer.allocate(headerBytes + reused.getMaxEncodedBytes());
        reused.encodeMessage(target.position(headerBytes), version);
        return target.flip().position(headerBytes);
    }

    private Optional<Response> decodeInPlace(ByteBuffer bytes, int version) {
        try {
            if (!reused.decodeMessage(bytes, version)) {
                return Optional.empty();
            }
        } catch (MalformedDataException e) {
            return Optional.empty();
        }
        List<PartitionData> partitions = IntStream.range(0, reused.getEntryCount())
                .mapToObj(reused::getEntry)
                .map(entry -> new PartitionData(
                        entry.getHandle(),
                        entry.getStartedEpochs(),
                        entry.hasBatches() ? entry.getBatches().slice() : ByteBuffer.allocate(0),
                        entry.getHighWatermark(),
                        entry.getLogStartOffset(),
                        entry.getAppendTimeMs()))
                .toList();
        return Optional.of(new Response(
                List.copyOf(reused.getAnswers()),
                partitions,
                reused.getLiveBytes(),
                reused.getCatchUpBytes(),
                reused.getProbeSequence()));
    }

    private static Optional<Response> decodeRecord(ByteBuffer bytes, int version) {
        try {
            return LeaderMessage.CODEC.decode(bytes, version) instanceof Response response
                    ? Optional.of(response)
                    : Optional.empty();
        } catch (MalformedDataException e) {
            return Optional.empty();
        }
    }

    private Response createResponse() {
        List<EpochAnswer> answers = createList(
                2,
                () -> new EpochAnswer(
                        random.nextInt(), createList(3, () -> new LogPosition(random.nextInt(), drawLong()))));
        return new Response(answers, createList(6, this::createData), drawLong(), drawLong(), drawLong());
    }

    private PartitionData createData() {
        byte[] bytes = new byte[random.nextInt(4) * random.nextInt(80)];
        random.nextBytes(bytes);
        ByteBuffer batches = ByteBuffer.wrap(bytes).position(bytes.length / 4);
        return new PartitionData(
                (int) drawLong(),
                createList(2, random::nextInt),
                batches,
                drawLong(),
                drawLong(),
                batches.hasRemaining() ? drawLong() : 0);
    }

    private <T> List<T> createList(int maxSize, Supplier<T> elementSupplier) {
        return Stream.generate(elementSupplier)
                .limit(random.nextInt(maxSize + 1))
                .toList();
    }

    /** Covers every varint length. */
    private long drawLong() {
        return random.nextLong() >> random.nextInt(Long.SIZE);
    }
}
