import com.sun.management.OperatingSystemMXBean;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.server.disk.FileDisk;
import io.epochlog.server.loop.ThreadLoop;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.api.StorageListener;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.WalLogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * Drives one store on a real disk, without network or replication. A run with a positive duration appends and ends like
 * kill -9; a run with duration 0 recovers that directory, and reads and verifies all of it.
 *
 * <p>Arguments: directory, partition count, producers per partition (0: a new one for each batch), batch bytes, batches
 * per second, seconds. The system property {@code epochs} sets how many epochs each log starts first.
 */
public final class StorageBenchmark implements StorageListener, Metrics {
    private static final int WARM_UP_SECONDS = 10;
    private static final int EPOCH_COUNT = Integer.getInteger("epochs", 1);
    private static final int READS_PER_LED_BATCH = 5;
    private static final int PARALLEL_REPLAY_COUNT = 4;

    private final EventLoop loop = startLoop("state");
    private final SplittableRandom random = new SplittableRandom();
    private final Map<String, List<Long>> durations = new TreeMap<>();
    private final Histogram stateCpuBetweenTicks = createHistogram("state_cpu_between_ticks", "");
    private final int partitionCount;
    private final int producerCount;
    private final int batchesPerSecond;
    private final int[][] nextSequences;
    private final PartitionLog[] logs;
    private final ByteBuffer batch;
    private WalLogStore store;
    private long startNanos;
    private long lastTickCpuNanos;
    private long appendCount;
    private long skippedCount;
    private int replayIndex;
    private int replayedLogCount;
    private long replayedBytes;

    private StorageBenchmark(String[] arguments) {
        partitionCount = Integer.parseInt(arguments[1]);
        producerCount = Integer.parseInt(arguments[2]);
        batch = ByteBuffer.allocate(Integer.parseInt(arguments[3]));
        batchesPerSecond = Integer.parseInt(arguments[4]);
        nextSequences = new int[partitionCount][producerCount];
        logs = new PartitionLog[partitionCount];
        random.nextBytes(batch.array());
        batch.putInt(8, batch.capacity() - 12).putInt(23, 0).putShort(51, (short) 0);
    }

    public static void main(String[] arguments) throws InterruptedException {
        StorageBenchmark benchmark = new StorageBenchmark(arguments);
        benchmark.loop.execute(() -> benchmark.startRun(Path.of(arguments[0]), Integer.parseInt(arguments[5])));
        Thread.currentThread().join();
    }

    @Override
    public void handleDamage() {
        throw new IllegalStateException("damage: " + store.getDiskReport());
    }

    @Override
    public Counter createCounter(String name, String help) {
        return _ -> {};
    }

    @Override
    public Histogram createHistogram(String name, String help) {
        return durations.computeIfAbsent(name, _ -> new ArrayList<>())::add;
    }

    @Override
    public void registerGauge(String name, String help, LongSupplier value) {}

    @Override
    public void registerGaugeFamily(GaugeFamily family) {}

    private void startRun(Path directory, int seconds) {
        long openNanos = System.nanoTime();
        try {
            FileDisk disk = FileDisk.lockDirectory(directory);
            store = WalLogStore.open(
                    new NodeRuntime(1, loop, StorageBenchmark::startLoop, disk, null, random, this),
                    StorageSettings.DEFAULTS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        startNanos = System.nanoTime();
        System.out.printf("open: %d ms%n", (startNanos - openNanos) / 1_000_000);
        store.setListener(this);
        for (int index = 0; index < partitionCount; index++) {
            logs[index] = store.getOrCreateLog(new PartitionId(new UUID(1, 1), index));
            PartitionLog log = logs[index];
            log.setDurabilityListener(() -> log.advanceHighWatermark(log.getDurablePosition().offset()));
            for (int count = 0; count < EPOCH_COUNT; count++) {
                logs[index].startEpoch(logs[index].getEndPosition().epoch() + 1);
            }
        }
        if (seconds == 0) {
            for (int index = 0; index < PARALLEL_REPLAY_COUNT; index++) {
                replayNextLog();
            }
            return;
        }
        loop.repeatEveryMs(1, this::appendDueBatches);
        loop.scheduleMs(WARM_UP_SECONDS * 1000L, () -> measureInterval(seconds));
    }

    private void appendDueBatches() {
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        stateCpuBetweenTicks.recordNanos(cpuNanos - lastTickCpuNanos);
        long nowNanos = System.nanoTime();
        long dueCount = (long) ((nowNanos - startNanos) / 1e9 * batchesPerSecond) - appendCount - skippedCount;
        for (; dueCount > 0 && !store.isBacklogged(); dueCount--) {
            // Squaring makes the first partitions far busier than the last.
            appendBatch((int) (Math.pow(random.nextDouble(), 2) * partitionCount));
        }
        skippedCount += dueCount;
        lastTickCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private void appendBatch(int index) {
        PartitionLog log = logs[index];
        int producerId = producerCount == 0 ? (int) appendCount : random.nextInt(producerCount);
        int sequence = producerCount == 0 ? 0 : nextSequences[index][producerId]++;
        boolean led = index % 3 == 0;
        if (led && !(log.checkSequence(producerId, (short) 0, sequence, 1) instanceof SequenceCheck.Next)) {
            throw new IllegalStateException("sequence=" + sequence + " is not next");
        }
        long offset = log.getLogEndOffset();
        BatchHeader.assignPosition(batch, 0, offset, log.getEndPosition().epoch());
        batch.putLong(43, producerId).putInt(53, sequence).putLong(batch.capacity() - 8, offset * partitionCount + index);
        log.append(batch, System.currentTimeMillis());
        appendCount++;
        for (int readCount = 0; led && readCount < READS_PER_LED_BATCH; readCount++) {
            verifyBatches(log.readCached(offset, offset + 1, 1 << 20), index, offset);
        }
    }

    private void measureInterval(int seconds) {
        durations.values().forEach(List::clear);
        long firstCount = appendCount;
        Map<String, Long> firstCpuNanos = readCpuNanos();
        lastTickCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        loop.scheduleMs(seconds * 1000L, () -> {
            long count = appendCount - firstCount;
            System.out.printf("%d batches/s, %d MB/s%n", count / seconds, count * batch.capacity() / seconds / 1_000_000);
            readCpuNanos().forEach((name, nanos) -> System.out.printf(
                    "cpu %s: %.2f us/batch%n", name, (nanos - firstCpuNanos.getOrDefault(name, 0L)) / 1e3 / count));
            durations.forEach((name, samples) -> {
                Collections.sort(samples);
                if (!samples.isEmpty()) {
                    System.out.printf(
                            "%s: count %d, p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
                            name,
                            samples.size(),
                            samples.get(samples.size() / 2) / 1e6,
                            samples.get(samples.size() * 99 / 100) / 1e6,
                            samples.getLast() / 1e6);
                }
            });
            System.gc();
            long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
            System.out.printf("%d batches in all, live heap %d MiB%n", appendCount, heapBytes >> 20);
            Runtime.getRuntime().halt(0);
        });
    }

    private void replayNextLog() {
        if (replayIndex < partitionCount) {
            replayLog(replayIndex++, 0);
        }
    }

    private void replayLog(int index, long offset) {
        PartitionLog log = logs[index];
        if (offset < log.getLogEndOffset()) {
            log.read(offset, log.getLogEndOffset(), 1 << 20, ReadPriority.CONSUMER, result -> {
                ByteBuffer batches = result.getBatchesOrEmpty();
                replayedBytes += batches.remaining();
                replayLog(index, verifyBatches(batches, index, offset));
            });
        } else if (++replayedLogCount < partitionCount) {
            replayNextLog();
        } else {
            System.out.printf(
                    "replay: %d MB at %d MB/s%n",
                    replayedBytes / 1_000_000, replayedBytes * 1000 / (System.nanoTime() - startNanos));
            Runtime.getRuntime().halt(0);
        }
    }

    private long verifyBatches(ByteBuffer batches, int index, long firstOffset) {
        long offset = firstOffset;
        for (int position = 0; position == 0 || position < batches.limit(); position += batch.capacity(), offset++) {
            if (BatchHeader.getBaseOffset(batches, position) != offset
                    || batches.getLong(position + batch.capacity() - 8) != offset * partitionCount + index) {
                throw new IllegalStateException("wrong batch at offset=" + offset + " of partition=" + index);
            }
        }
        return offset;
    }

    private static Map<String, Long> readCpuNanos() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<String, Long> cpuNanos = new TreeMap<>();
        for (ThreadInfo thread : threads.dumpAllThreads(false, false, 0)) {
            if (thread.getThreadName().matches("state|wal|segment.*|storage.*")) {
                String name = thread.getThreadName().replaceAll("-[0-9]+", "");
                cpuNanos.merge(name, threads.getThreadCpuTime(thread.getThreadId()), Long::sum);
            }
        }
        cpuNanos.put("total", ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime());
        return cpuNanos;
    }

    private static EventLoop startLoop(String threadName) {
        return ThreadLoop.createWorker(threadName, failure -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
    }
}
