package io.epochlog.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
    private static final Codec<Message> CODEC = Codec.deriveFrom(Message.class);

    @Test
    void roundTripsRandomValues() {
        RandomGenerator random = new SplittableRandom(1);
        for (int iteration = 0; iteration < 5_000; iteration++) {
            Message message = createMessage(random);
            ByteBuffer bytes = CODEC.encode(message);
            assertThat(CODEC.decode(bytes)).isEqualTo(message);
            assertThat(CODEC.encode(CODEC.decode(bytes))).isEqualTo(bytes);
        }
    }

    @Test
    void keepsWireFormat() {
        assertThat(CODEC.encode(new Scalars(true, -1, 64, "é", Role.FOLLOWER, null)))
                .isEqualTo(parseHex("02 02 01 8001 04c3a9 02 00"));
    }

    @Test
    void rejectsEveryTruncation() {
        RandomGenerator random = new SplittableRandom(2);
        for (int iteration = 0; iteration < 100; iteration++) {
            ByteBuffer bytes = CODEC.encode(createMessage(random));
            for (int length = 0; length < bytes.limit(); length++) {
                ByteBuffer prefix = bytes.slice(0, length);
                assertThatThrownBy(() -> CODEC.decode(prefix)).isInstanceOf(MalformedDataException.class);
            }
        }
    }

    @Test
    void rejectsMutatedInputOnlyAsMalformed() {
        RandomGenerator random = new SplittableRandom(3);
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 50_000; iteration++) {
            ByteBuffer bytes = CODEC.encode(createMessage(random));
            bytes.put(random.nextInt(bytes.limit()), (byte) random.nextInt());
            try {
                Message decoded = CODEC.decode(bytes);
                assertThat(CODEC.decode(CODEC.encode(decoded))).isEqualTo(decoded);
            } catch (MalformedDataException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(5_000, 49_000);
    }

    @Test
    void namesCauseOfRejection() {
        assertThatThrownBy(() -> CODEC.decode(parseHex("12"))).hasMessageContaining("unknown tag=9");
        assertThatThrownBy(() -> CODEC.decode(parseHex("06 02 00"))).hasMessageContaining("trailing bytes");
        assertThatThrownBy(() -> CODEC.decode(parseHex("06 01"))).hasMessageContaining("count=-1 is negative");
        assertThatThrownBy(() -> CODEC.decode(parseHex("06 8080808010"))).hasMessageContaining("exceeds 32 bits");
        assertThatThrownBy(() -> CODEC.decode(parseHex("04 feffffff0f"))).hasMessageContaining("count=2147483647");
    }

    @Test
    void rejectsVarintBeyond64Bits() {
        assertThat(new WireReader(parseHex("ffffffffffffffffff01")).readLong()).isEqualTo(Long.MIN_VALUE);
        assertThatThrownBy(new WireReader(parseHex("80808080808080808002"))::readLong)
                .hasMessageContaining("exceeds 64 bits");
    }

    @Test
    void refusesUnsupportedTypes() {
        assertThatThrownBy(() -> Codec.deriveFrom(Thread.class)).hasMessageContaining("no codec can be derived");
    }

    private static ByteBuffer parseHex(String text) {
        return ByteBuffer.wrap(HexFormat.of().parseHex(text.replace(" ", "")));
    }

    private static Message createMessage(RandomGenerator random) {
        if (random.nextBoolean()) {
            return createScalars(random);
        }
        List<Scalars> list = new ArrayList<>();
        Set<Integer> set = new LinkedHashSet<>();
        Map<UUID, List<Long>> map = new LinkedHashMap<>();
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
            list.add(createScalars(random));
            set.add(random.nextInt());
            map.put(new UUID(random.nextLong(), random.nextLong()), List.of(Long.MIN_VALUE, random.nextLong()));
        }
        byte[] bytes = new byte[random.nextInt(20)];
        random.nextBytes(bytes);
        return new Containers(list, set, map, ByteBuffer.wrap(bytes));
    }

    private static Scalars createScalars(RandomGenerator random) {
        return new Scalars(
                random.nextBoolean(),
                random.nextInt() >> random.nextInt(32),
                random.nextLong() >> random.nextInt(64),
                "aé€😀".repeat(random.nextInt(3)),
                Role.values()[random.nextInt(2)],
                random.nextBoolean() ? null : random.nextLong());
    }

    enum Role {
        LEADER,
        FOLLOWER
    }

    sealed interface Message {}

    @WireTag(1)
    record Scalars(
            boolean flag,
            int index,
            long offset,
            String name,
            Role role,
            @Nullable Long timeoutMs) implements Message {}

    @WireTag(2)
    record Containers(List<Scalars> list, Set<Integer> set, Map<UUID, List<Long>> map, ByteBuffer bytes)
            implements Message {}

    @WireTag(3)
    record Validated(int count) implements Message {
        Validated {
            if (count < 0) {
                throw new IllegalArgumentException("count=" + count + " is negative");
            }
        }
    }
}
