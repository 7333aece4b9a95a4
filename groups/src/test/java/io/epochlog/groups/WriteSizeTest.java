package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class WriteSizeTest {
    /** R15. A write commits as a whole, so the commits that complete together were in one write. */
    @Test
    void defersRequestsInOrderWhileNextWriteIsFull() {
        CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SMALL_LOG_SETTINGS);
        OffsetClient client = new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 1));
        client.commitOffset(0, 0);
        fixture.leader.commitsSuspended = true;
        List<CompletableFuture<Long>> logEndOffsets = IntStream.rangeClosed(1, 1_000)
                .mapToObj(offset -> client.sendCommit(client.createCommit(offset, 0), 9)
                        .thenApply(error -> {
                            assertThat(error).isEqualTo(Errors.NONE);
                            return fixture.log.endOffset;
                        }))
                .toList();
        fixture.simulation.runForMs(1_000);
        fixture.leader.commitsSuspended = false;

        assertThat(logEndOffsets.stream().map(fixture::awaitResponse).distinct().count())
                .isGreaterThan(30);
        fixture.failOver();
        assertThat(client.fetchOffsets()).containsExactly(1_000L);
    }
}
