package io.epochlog.bench.client.stock;

import io.epochlog.bench.client.ClientPool;
import io.epochlog.bench.client.ConsumerTask;
import io.epochlog.bench.client.ProducerTask;
import io.epochlog.bench.client.RunContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Unmodified Kafka Java clients with one application thread each. A thread that served several producers would get too
 * small a share of the CPU among the clients' thousands of threads, and one blocked producer would delay the others.
 */
public final class StockClientPool implements ClientPool {
    private final RunContext context;
    private final List<Runnable> stopRequests = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();

    public StockClientPool(RunContext context) {
        this.context = context;
    }

    @Override
    public void startProducers(List<ProducerTask> tasks) {
        for (ProducerTask task : tasks) {
            StockProducer producer = new StockProducer(context, task);
            Thread thread = startThread("bench-producer-" + task.getProducerIndex(), producer);
            stopRequests.add(() -> {
                producer.requestStop();
                thread.interrupt();
            });
        }
    }

    @Override
    public void startConsumers(List<ConsumerTask> tasks) {
        for (ConsumerTask task : tasks) {
            StockConsumer consumer = new StockConsumer(context, task);
            startThread("bench-consumer-" + task.getGroupIndex() + "-" + task.getConsumerIndex(), consumer);
            stopRequests.add(consumer::requestStop);
        }
    }

    @Override
    public void close() {
        stopRequests.forEach(Runnable::run);
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Thread startThread(String name, Runnable client) {
        threads.add(Thread.ofPlatform().daemon().name(name).start(client));
        return threads.getLast();
    }
}
