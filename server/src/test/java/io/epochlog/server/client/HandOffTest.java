package io.epochlog.server.client;

import static io.epochlog.server.LoopFixture.callOnLoop;
import static io.epochlog.server.LoopFixture.runOnLoop;
import static io.epochlog.server.LoopFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.server.LoopFixture;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HandOffTest {
    private final LoopFixture fixture = new LoopFixture();
    private final IoLoop source = fixture.startLoop(Transport.selectDefault());
    private final IoLoop target = fixture.startLoop(Transport.selectDefault());
    private final HandOff handOff = new HandOff(source, target);
    private final CompletableFuture<Boolean> targetReleased = new CompletableFuture<>();
    private final BlockingQueue<Integer> completedIndexes = new LinkedBlockingQueue<>();
    private final BlockingQueue<Boolean> fullAtRetry = new LinkedBlockingQueue<>();

    @AfterEach
    void stopLoops() throws InterruptedException {
        targetReleased.complete(true);
        fixture.stopLoops();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 10 * HandOff.MAX_COST_IN_FLIGHT})
    void fillsByCostAndResumesOnceTheTargetHasCaughtUp(int batchCost) throws InterruptedException {
        target.execute(targetReleased::join);
        int batchCount = Math.ceilDiv(HandOff.MAX_COST_IN_FLIGHT, batchCost);
        for (int index = 0; index < batchCount; index++) {
            assertThat(callOnLoop(source, handOff::isFull)).isFalse();
            submitBatch(index, batchCost);
        }
        assertThat(callOnLoop(source, () -> handOff.deferIfFull(() -> fullAtRetry.add(handOff.isFull()))))
                .isTrue();
        assertThat(fullAtRetry).isEmpty();

        targetReleased.complete(true);

        assertThat(takeNext(fullAtRetry)).isFalse();
        for (int index = 0; index < batchCount; index++) {
            assertThat(takeNext(completedIndexes)).isEqualTo(index);
        }
    }

    private void submitBatch(int index, int cost) {
        CompletableFuture<Boolean> flushed = new CompletableFuture<>();
        runOnLoop(source, () -> {
            handOff.submitTask(() -> completedIndexes.add(index));
            handOff.addCost(cost - 1);
            source.executeAtFlush(() -> flushed.complete(true));
        });
        flushed.join();
    }
}
