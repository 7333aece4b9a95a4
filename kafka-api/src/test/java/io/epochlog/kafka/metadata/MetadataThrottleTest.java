package io.epochlog.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import io.epochlog.testkit.Simulation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetadataThrottleTest {
    /** 40,000 partitions, and a twelfth of them. */
    private static final int CONSUMER_BYTES = 1_680_000;

    private static final int PRODUCER_BYTES = 140_000;

    private final Simulation simulation = new Simulation(1);
    private final MetadataThrottle throttle =
            new MetadataThrottle(simulation.getNode(1).start().loop());

    @Test
    void limitsTheByteRate() {
        List<TestRequest> requests = submitRequests(1000, CONSUMER_BYTES);
        simulation.runForMs(1000);
        assertThat(requests.stream().filter(TestRequest::isServed).count() * CONSUMER_BYTES)
                .isBetween(200_000_000L, 230_000_000L);
        simulation.runForMs(8000);
        assertThat(requests).allMatch(TestRequest::isServed);
    }

    @Test
    void servesProducersBeforeConsumersOfManyTopics() {
        submitRequests(500, CONSUMER_BYTES);
        List<TestRequest> producerRequests = submitRequests(50, PRODUCER_BYTES);
        submitRequests(500, CONSUMER_BYTES);
        simulation.runForMs(100);
        assertThat(producerRequests).allMatch(TestRequest::isServed);
    }

    @Test
    void refusesAtOnceWhatABootstrapBrokerCannotServeInTime() {
        List<TestRequest> requests = submitRequests(10_000, CONSUMER_BYTES);
        assertThat(requests.stream().filter(request -> request.isRefused).count())
                .isBetween(8_700L, 8_900L);
        simulation.runForMs(10_100);
        assertThat(requests).allMatch(request -> request.isServed() != request.isRefused);
    }

    @Test
    void keepsServingClientsWithAShortTimeoutWhileOverloaded() {
        // 170 requests per second are 1.4 times the limit.
        List<TestRequest> requests = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            requests.addAll(submitRequests(17, CONSUMER_BYTES));
            simulation.runForMs(100);
        }
        assertThat(requests.stream().filter(request -> request.isServed() && request.waitMs < 1000))
                .hasSizeGreaterThan(3_500);
        assertThat(requests.subList(0, 17 * 195))
                .as("no request waits more than 10 s")
                .allMatch(request -> request.isServed() || request.isRefused);
    }

    @Test
    void yieldsAfterSlowResponsesAlthoughTheyAreSmall() {
        SlowLoop loop = new SlowLoop();
        MetadataThrottle slowThrottle = new MetadataThrottle(loop);
        List<TestRequest> requests =
                Stream.generate(() -> new TestRequest(1)).limit(100).toList();

        requests.forEach(request -> slowThrottle.submitRequest(request, 1));
        assertThat(requests).filteredOn(TestRequest::isServed).hasSize(10);

        while (!loop.tasks.isEmpty()) {
            loop.tasks.remove().run();
        }
        assertThat(requests).allMatch(TestRequest::isServed);
    }

    /** Each reading of the clock takes 1 ms, and so does each response. */
    private static final class SlowLoop implements EventLoop {
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private long nowNanos;

        @Override
        public long getMonotonicNanos() {
            nowNanos += 1_000_000;
            return nowNanos;
        }

        @Override
        public long getWallClockMs() {
            return 0;
        }

        @Override
        public Timer scheduleNanos(long delayNanos, Runnable task) {
            throw new AssertionError("the byte rate is not reached");
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }
    }

    private List<TestRequest> submitRequests(int requestCount, int sizeBytes) {
        List<TestRequest> requests = new ArrayList<>();
        for (int index = 0; index < requestCount; index++) {
            requests.add(new TestRequest(sizeBytes));
            throttle.submitRequest(requests.getLast(), sizeBytes);
        }
        return requests;
    }

    private final class TestRequest implements MetadataThrottle.Request {
        private final int sizeBytes;
        private final long arrivalMs = simulation.getNowMs();
        private long waitMs = -1;
        private boolean isRefused;

        TestRequest(int sizeBytes) {
            this.sizeBytes = sizeBytes;
        }

        boolean isServed() {
            return waitMs >= 0;
        }

        @Override
        public int sendResponse() {
            waitMs = simulation.getNowMs() - arrivalMs;
            return sizeBytes;
        }

        @Override
        public void sendRefusal() {
            isRefused = true;
        }
    }
}
