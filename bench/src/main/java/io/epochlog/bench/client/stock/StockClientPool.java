package io.epochlog.bench.client.stock;

import io.epochlog.bench.client.ClientPool;
import io.epochlog.bench.client.ConsumerTask;
import io.epochlog.bench.client.ProducerTask;
import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/** Unmodified Kafka Java clients: a thread for each consumer, and a few pacing threads for all producers. */
public final class StockClientPool implements ClientPool {
    /** A pacing thread sends at most about this many records per second, which takes a fraction of a core. */
    private static final int RATE_PER_PACER = 10_000;

    private final RunContext context;
    private final List<ProducerPacer> pacers = new ArrayList<>();
    private final List<StockConsumer> consumers = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();

    public StockClientPool(RunContext context) {
        this.context = context;
    }

    @Override
    public void startProducers(List<ProducerTask> tasks) {
        Workload workload = context.workload();
        double rate =
                workload.traffic().rate() * tasks.size() / workload.topology().producerCount();
        double largeValueFactor = Math.max(1, workload.traffic().getMaxValueSize() / 16_384.0);
        int pacerCount = (int) Math.min(tasks.size(), Math.ceil(rate * largeValueFactor / RATE_PER_PACER));
        for (int pacerIndex = 0; pacerIndex < pacerCount; pacerIndex++) {
            ProducerPacer pacer = new ProducerPacer(
                    context,
                    tasks.subList(
                            pacerIndex * tasks.size() / pacerCount, (pacerIndex + 1) * tasks.size() / pacerCount));
            pacers.add(pacer);
            pacer.start("bench-pacer-" + pacerIndex);
        }
    }

    @Override
    public void startConsumers(List<ConsumerTask> tasks) {
        for (ConsumerTask task : tasks) {
            StockConsumer consumer = new StockConsumer(context, task);
            consumers.add(consumer);
            threads.add(Thread.ofPlatform()
                    .daemon()
                    .name("bench-consumer-" + task.getGroupIndex() + "-" + task.getConsumerIndex())
                    .start(consumer));
        }
    }

    @Override
    public void close() {
        consumers.forEach(StockConsumer::requestStop);
        try {
            for (ProducerPacer pacer : pacers) {
                pacer.stop();
            }
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
