package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.replication.api.LoadDemand;
import io.epochlog.testkit.Simulation;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ObjectCacheTest {
    private final Simulation simulation = new Simulation(1);
    private final ObjectCache<String> cache =
            new ObjectCache<>(simulation.getNode(0).start().loop(), 200, true);
    private int loadCount;

    @Test
    void loadWaitsUntilBlockIsConsumed() {
        assertThat(List.of(loadBlock("a"), loadBlock("b"))).allMatch(CompletableFuture::isDone);
        CompletableFuture<String> third = loadBlock("c");
        simulation.runForMs(1_000);
        assertThat(third).isNotDone();
        assertThat(cache.mayPrefetch(createKey("d"))).isFalse();

        cache.markConsumed(createKey("b"));
        simulation.runUntil(third::isDone, 100);
        assertThat(loadBlock("a")).isCompletedWithValue("a");
        assertThat(loadCount).isEqualTo(3);
    }

    @Test
    void abandonedBlocksAreEvictedAfterTimeout() {
        List<CompletableFuture<String>> blocks =
                Stream.of("a", "b", "c", "d").map(this::loadBlock).toList();
        simulation.runUntil(blocks.getLast()::isDone, 3_000);

        assertThat(simulation.getNowMs()).isGreaterThanOrEqualTo(2_000);
    }

    @Test
    void endOfDemandReleasesBlocksAndDropsQueuedLoadsUnlessAnotherReaderNeedsThem() {
        LoadDemand demand = new LoadDemand();
        Stream.of("a", "b", "c", "d", "e").forEach(name -> loadBlock(name, demand));
        CompletableFuture<String> shared = loadBlock("d");
        CompletableFuture<String> other = loadBlock("f");

        demand.endDemand();
        simulation.runUntil(other::isDone, 100);

        assertThat(shared).isCompletedWithValue("d");
        assertThat(loadCount).isEqualTo(4);
        assertThat(cache.containsKey(createKey("c"))).isFalse();
    }

    @Test
    void failureIsNotCached() {
        assertThat(cache.getOrLoad(createKey("a"), () -> failedFuture(new TieringException("failed"))))
                .isCompletedExceptionally();
        assertThat(loadBlock("a")).isCompletedWithValue("a");
    }

    private CompletableFuture<String> loadBlock(String name) {
        return loadBlock(name, ObjectCache.PERMANENT_DEMAND);
    }

    private CompletableFuture<String> loadBlock(String name, LoadDemand demand) {
        return cache.getOrLoad(createKey(name), demand, () -> {
            loadCount++;
            return completedFuture(name);
        });
    }

    private static ObjectCache.Key createKey(String name) {
        return new ObjectCache.Key(TestBucket.PARTITION_ID, new ObjectRange(name, 0, 100, 0));
    }
}
