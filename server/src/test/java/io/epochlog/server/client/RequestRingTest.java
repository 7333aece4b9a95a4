package io.epochlog.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Each request is also its own connection, so the handler can compare the two. */
class RequestRingTest {
    private static final int CAPACITY_BYTES = 4096;

    private final Random random = new Random(1);
    private final Queue<ByteBuffer> expectedRequests = new ArrayDeque<>();
    private final RequestRing<ByteBuffer> ring =
            new RequestRing<>(CAPACITY_BYTES, ByteBuffer::remaining, this::checkRequest);
    private int refusedCount;

    @Test
    void deliversRequestsInOrderAcrossWrapsAndWhileFull() {
        for (int step = 0; step < 20_000; step++) {
            if (expectedRequests.isEmpty() || random.nextInt(4) == 0) {
                addRandomRequest();
            } else {
                ring.handleNextRequest();
            }
        }
        assertThat(refusedCount).isBetween(100, 5_000);
    }

    @Test
    void refusesARequestThatExceedsItsCapacity() {
        ByteBuffer request = ByteBuffer.allocate(CAPACITY_BYTES - Integer.BYTES + 1);

        assertThat(ring.tryAddRequest(request, request)).isFalse();
        assertThat(ring.tryAddRequest(request, request.position(1))).isTrue();
    }

    private void addRandomRequest() {
        byte[] bytes = new byte[4 + random.nextInt(random.nextBoolean() ? 300 : 1_900)];
        random.nextBytes(bytes);
        ByteBuffer request = ByteBuffer.wrap(bytes, 2, bytes.length - 3);
        if (ring.tryAddRequest(request, request)) {
            expectedRequests.add(request);
        } else {
            assertThat(expectedRequests)
                    .as("an empty ring takes a request of under half its capacity")
                    .isNotEmpty();
            refusedCount++;
        }
    }

    /** The producer also runs while a request is handled, and a handler moves the position and the limit. */
    private void checkRequest(ByteBuffer connection, ByteBuffer request) {
        if (random.nextBoolean()) {
            addRandomRequest();
        }
        assertThat(connection).isSameAs(expectedRequests.remove());
        assertThat(request).isEqualTo(connection);
        request.limit(0);
    }
}
