package io.epochlog.bench;

import io.epochlog.bench.client.ClientPool;
import io.epochlog.bench.client.ConsumerTask;
import io.epochlog.bench.client.ProducerTask;
import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.client.light.LightClientPool;
import io.epochlog.bench.client.stock.StockClientPool;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.measure.Measurements;
import io.epochlog.bench.workload.ProducerSchedule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;

/** The clients of one process: selects this shard's tasks and distributes them over the client implementations. */
final class ClientFleet implements AutoCloseable {
    private final RunContext context;
    private final BenchOptions options;
    private final ClientPool stockPool;
    private final ClientPool lightPool;
    private final List<ProducerTask> producers = new ArrayList<>();
    private final List<ConsumerTask> consumers = new ArrayList<>();

    ClientFleet(RunContext context, BenchOptions options) {
        this.context = context;
        this.options = options;
        stockPool = new StockClientPool(context);
        Shard shard = options.shard();
        int localProcessCount = shard == null || shard.exchange() == null ? 1 : shard.count();
        lightPool = options.stockClientLimit() == BenchOptions.ALL_STOCK
                ? stockPool
                : new LightClientPool(
                        context,
                        shard == null ? 1 : context.workload().clients().countEqualShards(shard.count()),
                        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), localProcessCount));
    }

    void startProducers() {
        selectIndexes(context.workload().topology().producerCount())
                .forEach(index -> producers.add(new ProducerTask(context, index)));
        distributeTasks(producers, stockPool::startProducers, lightPool::startProducers);
    }

    void startGroup(int groupIndex) {
        List<ConsumerTask> tasks = selectIndexes(context.workload().topology().consumerCount())
                .mapToObj(index -> new ConsumerTask(context, groupIndex, index))
                .toList();
        consumers.addAll(tasks);
        distributeTasks(tasks, stockPool::startConsumers, lightPool::startConsumers);
    }

    boolean hasSentEverything() {
        return producers.stream().allMatch(producer -> producer.getNextTimeUs() == ProducerSchedule.FINISHED);
    }

    /** Returns each consumer's number of partitions. */
    List<Integer> getAssignedCounts() {
        return consumers.stream().map(ConsumerTask::getAssignedCount).toList();
    }

    /** Returns how many assigned partitions the consumers have read to the last known offset. */
    long countDrainedPartitions() {
        return consumers.stream()
                .mapToLong(ConsumerTask::countDrainedPartitions)
                .sum();
    }

    List<String> describeDelays() {
        return lightPool.describeDelays();
    }

    String describe() {
        return switch (options.stockClientLimit()) {
            case BenchOptions.ALL_STOCK -> Measurements.STOCK_CLIENTS;
            case 0 -> "light";
            default -> "light and stock Java";
        };
    }

    /**
     * Shards without an exchange end at different times. If their consumers left, the last shard's would get all partitions, and
     * more connections than its limit of open files allows.
     */
    @Override
    public void close() {
        Shard shard = options.shard();
        if (shard != null && shard.exchange() == null) {
            consumers.forEach(ConsumerTask::retainMembership);
        }
        Stream.of(lightPool, stockPool).distinct().forEach(ClientPool::close);
    }

    private <T> void distributeTasks(List<T> tasks, Consumer<List<T>> stockStarter, Consumer<List<T>> lightStarter) {
        int stockCount = Math.min(options.stockClientLimit(), tasks.size());
        try {
            if (stockCount < tasks.size()) {
                lightStarter.accept(tasks.subList(stockCount, tasks.size()));
            }
            stockStarter.accept(tasks.subList(0, stockCount));
        } catch (KafkaException e) {
            throw new BenchException("cannot create the clients", e);
        }
    }

    private IntStream selectIndexes(int clientCount) {
        Shard shard = options.shard();
        return IntStream.range(0, clientCount)
                .filter(index -> shard == null
                        || context.workload().clients().selectShardIndex(index, shard.count()) == shard.index());
    }
}
