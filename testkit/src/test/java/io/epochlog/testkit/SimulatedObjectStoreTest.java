package io.epochlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.objectstore.ObjectStoreException;
import io.epochlog.testkit.SimulatedObjectStore.Fault;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedObjectStoreTest {
    private static final ByteBuffer CONTENT = ByteBuffer.wrap(new byte[] {1, 2, 3, 4});

    private final Simulation simulation = new Simulation(1);
    private final SimulatedObjectStore store = new SimulatedObjectStore(simulation, 1);

    @Test
    void storesListsAndDeletesObjects() {
        for (String key : List.of("a/1", "a/2", "a/3", "b/1")) {
            awaitResult(store.putObject(key, List.of(CONTENT, CONTENT)));
        }
        awaitResult(store.deleteObjects(List.of("a/2", "absent")));

        assertThat(awaitResult(store.readRange("a/1", 4, 100))).isEqualTo(CONTENT);
        assertThat(awaitResult(store.findObjectSize("a/1"))).isEqualTo(8);
        assertThat(awaitResult(store.findObjectSize("a/2"))).isEqualTo(-1);
        assertThat(awaitResult(store.listKeys("a/", "a/1", 10))).containsExactly("a/3");
        assertThatThrownBy(() -> awaitResult(store.readRange("a/2", 0, 1)))
                .hasCauseInstanceOf(ObjectStoreException.class);
    }

    @Test
    void lostRequestHasNoEffectButLostResponseHas() {
        for (Fault fault : List.of(Fault.LOST_REQUEST, Fault.LOST_RESPONSE)) {
            store.setFaults(List.of(fault), 100);
            assertThatThrownBy(() -> awaitResult(store.putObject(fault.name(), List.of(CONTENT))))
                    .hasMessageContaining("timed out");
        }
        assertThat(store.getObjects()).containsOnlyKeys("LOST_RESPONSE");
    }

    @Test
    void delayedRequestTakesEffectAfterItsTimeout() {
        store.setFaults(List.of(Fault.DELAY), 100);
        List<CompletableFuture<Void>> results = IntStream.range(0, 20)
                .mapToObj(index -> store.putObject("key" + index, List.of(CONTENT)))
                .toList();
        simulation.runForMs(5_000);

        assertThat(results).anyMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(store.getObjects()).hasSize(20);
    }

    @Test
    void repeatedPutRestoresDeletedObject() {
        store.setFaults(List.of(Fault.REPETITION), 100);
        awaitResult(store.putObject("key", List.of(CONTENT)));
        store.getObjects().clear();
        simulation.runForMs(5_000);

        assertThat(store.getObjects()).containsOnlyKeys("key");
    }

    @Test
    void corruptionChangesPutContentOrGetResponse() {
        awaitResult(store.putObject("intact", List.of(CONTENT)));
        store.setFaults(List.of(Fault.CORRUPTION), 100);
        awaitResult(store.putObject("corrupt", List.of(CONTENT)));

        assertThat(awaitResult(store.readRange("intact", 0, 4))).isNotEqualTo(CONTENT);
        assertThat(store.getObjects().get("intact")).isEqualTo(CONTENT);
        assertThat(store.getObjects().get("corrupt")).isNotEqualTo(CONTENT);
    }

    private <T> T awaitResult(CompletableFuture<T> result) {
        simulation.runUntil(result::isDone, 1_000);
        return result.join();
    }
}
