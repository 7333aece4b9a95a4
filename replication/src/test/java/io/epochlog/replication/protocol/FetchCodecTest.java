package io.epochlog.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.protocol.FollowerMessage.Departure;
import io.epochlog.replication.protocol.FollowerMessage.EpochLookup;
import io.epochlog.replication.protocol.FollowerMessage.Fetch;
import io.epochlog.replication.protocol.FollowerMessage.FetchStart;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FetchCodecTest {
    private static final Codec<FollowerMessage> DERIVED_CODEC = Codec.deriveFrom(FollowerMessage.class);

    private final Random random = new Random(1);

    @Test
    void encodesAndDecodesLikeTheDerivedCodec() {
        for (int index = 0; index < 2_000; index++) {
            int version = random.nextInt(FeatureVersion.V1, FeatureVersion.LATEST + 1);
            FollowerMessage message = index % 10 == 0 ? new FollowerMessage.Hello(random.nextLong(), 0) : createFetch();
            ByteBuffer expectedBytes = DERIVED_CODEC.encode(message, version);

            assertThat(FollowerMessage.CODEC.encode(message, version)).isEqualTo(expectedBytes);
            assertThat(FollowerMessage.CODEC.decode(expectedBytes, version))
                    .isEqualTo(DERIVED_CODEC.decode(expectedBytes, version));
        }
    }

    private Fetch createFetch() {
        PartitionId partitionId = new PartitionId(new UUID(random.nextLong(), random.nextLong()), random.nextInt());
        return new Fetch(
                createList(() -> new Departure(random.nextInt(), random.nextInt())),
                createList(() ->
                        new EpochLookup(random.nextInt(), partitionId, random.nextInt(), createList(random::nextInt))),
                createList(() -> new FetchStart(
                        random.nextInt(),
                        partitionId,
                        random.nextInt(),
                        new LogPosition(random.nextInt(), random.nextLong()))),
                random.nextLong(),
                random.nextLong(),
                random.nextLong(),
                random.nextLong(),
                random.nextBoolean());
    }

    private <T> List<T> createList(Supplier<T> elementSupplier) {
        return Stream.generate(elementSupplier).limit(random.nextInt(3)).toList();
    }
}
