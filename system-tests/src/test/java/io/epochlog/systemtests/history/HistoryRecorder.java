package io.epochlog.systemtests.history;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.jspecify.annotations.Nullable;

/** Runs the clients of one recording, each on its own thread, then reads the whole topic once more. */
final class HistoryRecorder implements Closeable {
    /** The consumer that has no group and never commits, so that its stalls are those of the partitions. */
    static final String TAIL_CLIENT = "tail";

    /** The tail consumer and the three groups of a workload without transient members. */
    static final int READER_COUNT = 4;

    private static final int PRODUCER_COUNT = 4;
    private static final long QUERY_INTERVAL_MS = 200;
    private static final long MEMBER_LIFETIME_NS = TimeUnit.SECONDS.toNanos(9);

    private final Workload workload;
    private final HistoryFile history;
    private final Admin admin;
    private final RecordedTopic topic;
    private final OffsetObserver observer;
    private final List<Thread> producerThreads = new ArrayList<>();
    private final List<Thread> readerThreads = new ArrayList<>();
    private volatile long @Nullable [] finalEndOffsets;
    private volatile boolean isLoadStopped;
    private volatile boolean isStopped;

    private interface Task {
        void run() throws Exception;
    }

    HistoryRecorder(Workload workload, Path file) throws IOException {
        this.workload = workload;
        history = new HistoryFile(file);
        admin = Admin.create(workload.createClientConfig("observer"));
        topic = new RecordedTopic(workload.topic(), workload.partitionCount());
        observer = new OffsetObserver(workload, topic, history, admin);
    }

    /** Creates the topic and records its history. {@code onStart} runs on the calling thread during the load. */
    static void recordHistory(Workload workload, Path file, Runnable onStart) throws Exception {
        try (HistoryRecorder recorder = new HistoryRecorder(workload, file)) {
            recorder.startClients();
            onStart.run();
            recorder.completeHistory();
        }
    }

    void startClients() throws InterruptedException, ExecutionException {
        admin.createTopics(List.of(new NewTopic(workload.topic(), workload.partitionCount(), (short) 3)))
                .all()
                .get();
        startReaders();
        for (int index = 0; index < PRODUCER_COUNT; index++) {
            RecordingProducer producer = new RecordingProducer(workload, topic, history, index, PRODUCER_COUNT);
            producerThreads.add(startClient("producer-" + index, () -> producer.produceRecords(() -> isLoadStopped)));
        }
    }

    long getEventCount(Event.Type type) {
        return history.getEventCount(type);
    }

    /** Ends the producers before the workload's duration. */
    void stopLoad() {
        isLoadStopped = true;
    }

    /** Waits for the producers, and then until every reader has reached the log end. */
    void completeHistory() throws InterruptedException, ExecutionException, TimeoutException {
        joinThreads(producerThreads);
        readFinalState();
        isStopped = true;
        joinThreads(readerThreads);
        history.appendEvent(Event.Type.END, "recorder", -1, -1);
    }

    @Override
    public void close() throws IOException {
        stopLoad();
        isStopped = true;
        try (admin;
                history) {
            joinThreads(readerThreads);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void startReaders() {
        readerThreads.add(startClient(
                TAIL_CLIENT,
                () -> new RecordingConsumer(workload, history, TAIL_CLIENT)
                        .readPartitions(topic, Event.Type.FETCH, offsets -> isStopped || hasReachedEnd(offsets))));
        startQueries("observer", () -> observer.queryEndOffsets("observer"));
        for (String groupName : workload.listGroupNames()) {
            startQueries(groupName + "/observer", () -> observer.queryCommittedOffsets(groupName, "observer"));
            String client = groupName + "/permanent";
            readerThreads.add(startClient(
                    client,
                    () -> new RecordingConsumer(workload, history, client).consumeInGroup(groupName, () -> isStopped)));
            if (workload.hasTransientMembers()) {
                readerThreads.add(startClient(groupName + "/transient", () -> runTransientMembers(groupName)));
            }
        }
    }

    /** Joins and leaves repeatedly, so that the group resumes from its committed offsets during the faults. */
    private void runTransientMembers(String groupName) {
        for (int index = 0; !isStopped; index++) {
            long startNs = System.nanoTime();
            new RecordingConsumer(workload, history, groupName + "/transient-" + index)
                    .consumeInGroup(
                            groupName,
                            () -> isStopped
                                    || (finalEndOffsets == null && System.nanoTime() - startNs > MEMBER_LIFETIME_NS));
        }
    }

    private void readFinalState() throws InterruptedException, ExecutionException, TimeoutException {
        long deadlineNs = System.nanoTime() + Workload.RECOVERY_TIMEOUT.toNanos();
        Optional<long[]> endOffsets;
        while ((endOffsets = observer.queryEndOffsets("final")).isEmpty()) {
            waitForRetry(deadlineNs, "the end offsets");
        }
        finalEndOffsets = endOffsets.get();
        new RecordingConsumer(workload, history, "final")
                .readPartitions(
                        topic,
                        Event.Type.FINAL_READ,
                        offsets -> hasReachedEnd(offsets) || System.nanoTime() - deadlineNs > 0);
        for (String groupName : workload.listGroupNames()) {
            while (observer.queryCommittedOffsets(groupName, "final")
                    .filter(this::hasReachedEnd)
                    .isEmpty()) {
                waitForRetry(deadlineNs, "group " + groupName + " to commit the end offsets");
            }
        }
        while (readerThreads.getFirst().isAlive()) {
            waitForRetry(deadlineNs, "client " + TAIL_CLIENT + " to reach the end offsets");
        }
    }

    private boolean hasReachedEnd(long[] offsets) {
        return Arrays.equals(offsets, finalEndOffsets);
    }

    private static void waitForRetry(long deadlineNs, String condition) throws InterruptedException, TimeoutException {
        if (System.nanoTime() - deadlineNs > 0) {
            throw new TimeoutException("waited " + Workload.RECOVERY_TIMEOUT + " for " + condition);
        }
        Thread.sleep(QUERY_INTERVAL_MS);
    }

    private void startQueries(String client, Task query) {
        readerThreads.add(startClient(client, () -> {
            while (!isStopped) {
                query.run();
                Thread.sleep(QUERY_INTERVAL_MS);
            }
        }));
    }

    private Thread startClient(String client, Task task) {
        return Thread.ofPlatform().name(client).daemon().start(() -> {
            try {
                task.run();
            } catch (Exception e) {
                history.appendError(client, -1, e);
            }
        });
    }

    private static void joinThreads(List<Thread> threads) throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
    }
}
