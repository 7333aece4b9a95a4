package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.bench.client.ErrorLog;
import io.epochlog.systemtests.fixture.StockClients;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * H25: one consumer commits increasing offsets while another fetches them, each on its own thread. A fetch must return
 * at least the last offset that was confirmed or fetched before it began. Thread-safe.
 */
final class CommitProbe implements AutoCloseable {
    static final String GROUP_ID = "commit-probe";

    private static final Duration INTERVAL = Duration.ofMillis(25);

    private final TopicPartition partition;
    private final ErrorLog errors;
    private final AtomicLong confirmedOffset = new AtomicLong();
    private final AtomicLong fetchedOffset = new AtomicLong();
    private final AtomicLong longestCallMs = new AtomicLong();
    private final List<Thread> threads;
    private volatile boolean isStopping;

    CommitProbe(StockClients clients, TopicPartition partition, ErrorLog errors) {
        this.partition = partition;
        this.errors = errors;
        threads = List.of(
                Thread.ofPlatform().daemon().start(() -> repeatCall(clients, this::commitNextOffset)),
                Thread.ofPlatform().daemon().start(() -> repeatCall(clients, this::checkCommittedOffset)));
    }

    /** Waits until a new commit is fetched, and returns the duration of the longest call since the previous wait. */
    long waitForProgress() {
        long expectedOffset = confirmedOffset.get() + 2;
        ClusterControl.waitUntil("committed offset " + expectedOffset + " is fetched", () -> {
            assertThat(errors.getErrors()).isEmpty();
            return fetchedOffset.get() >= expectedOffset;
        });
        return longestCallMs.getAndSet(0);
    }

    @Override
    public void close() {
        isStopping = true;
        threads.forEach(Thread::interrupt);
        ClusterControl.waitUntil(
                "the probe's threads exit", () -> threads.stream().noneMatch(Thread::isAlive));
    }

    private void commitNextOffset(KafkaConsumer<String, String> consumer) {
        consumer.commitSync(Map.of(partition, new OffsetAndMetadata(confirmedOffset.get() + 1)), StockClients.TIMEOUT);
        confirmedOffset.incrementAndGet();
    }

    private void checkCommittedOffset(KafkaConsumer<String, String> consumer) {
        long minOffset = Math.max(confirmedOffset.get(), fetchedOffset.get());
        OffsetAndMetadata committed =
                consumer.committed(Set.of(partition), StockClients.TIMEOUT).get(partition);
        fetchedOffset.set(committed == null ? 0 : committed.offset());
        if (fetchedOffset.get() < minOffset) {
            errors.report(
                    "fetched committed offset " + fetchedOffset + " after offset " + minOffset + " was confirmed");
        }
    }

    private void repeatCall(StockClients clients, Consumer<KafkaConsumer<String, String>> call) {
        Map<String, Object> settings = new HashMap<>(VerifiedLoad.CLIENT_TIMEOUTS);
        settings.put("group.id", GROUP_ID);
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(settings)) {
            while (!isStopping) {
                long startNanos = System.nanoTime();
                call.accept(consumer);
                longestCallMs.accumulateAndGet((System.nanoTime() - startNanos) / 1_000_000, Math::max);
                LockSupport.parkNanos(INTERVAL.toNanos());
            }
        } catch (RuntimeException e) {
            if (!isStopping) {
                errors.report("the commit probe", e);
            }
        }
    }
}
