package io.epochlog.bench.client.stock;

import io.epochlog.bench.client.ClientProperties;
import io.epochlog.bench.client.ProducerTask;
import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.workload.RecordCodec;
import io.epochlog.bench.workload.RecordIdentity;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** The send loop of one {@link KafkaProducer}: passes on each record when it is due. Only a synchronous one waits for results. */
final class StockProducer implements Runnable {
    /** How often to look at the run's clock while its start time may still change. */
    private static final long MAX_SLEEP_US = 100_000;

    private final RunContext context;
    private final ProducerTask task;
    private final String topicName;
    private final KafkaProducer<byte[], byte[]> producer;
    private volatile boolean isStopping;

    StockProducer(RunContext context, ProducerTask task) {
        this.context = context;
        this.task = task;
        topicName = context.names().getTopicName(task.getTopicIndex());
        producer = new KafkaProducer<>(ClientProperties.createForProducer(context, task.getProducerIndex()));
    }

    /** The caller also interrupts the thread, which may be blocked on a full buffer. */
    void requestStop() {
        isStopping = true;
    }

    @Override
    public void run() {
        try {
            // Load the metadata before the first record is due.
            producer.partitionsFor(topicName);
            while (!isStopping) {
                long timeUs = context.clock().getTimeUs();
                long wakeupTimeUs = Math.min(task.getNextTimeUs(), timeUs + MAX_SLEEP_US);
                if (wakeupTimeUs > timeUs) {
                    LockSupport.parkNanos(1000 * (wakeupTimeUs - timeUs));
                } else {
                    sendNext();
                }
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            if (!isStopping) {
                context.errors().report("a producer", e);
            }
        } finally {
            closeProducer();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the result.
    private void sendNext() {
        RecordIdentity identity = task.takeNext();
        ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(
                topicName,
                context.workload().topology().getIndexInTopic(identity.partitionIndex()),
                RecordCodec.encodeKey(identity.keyIndex()),
                context.codec().encodeValue(identity));
        producer.send(record, (metadata, error) -> {
            if (error == null) {
                task.handleAcknowledgement(identity, metadata.offset());
            } else if (!isStopping) {
                task.handleFailure(error);
            }
        });
        if (context.workload().traffic().synchronous()) {
            producer.flush();
            task.resumeSchedule();
        }
    }

    /** Runs on another thread, because the stop request's interrupt would end the wait for the last callback. */
    private void closeProducer() {
        CompletableFuture.runAsync(() -> producer.close(Duration.ZERO), Thread::startVirtualThread)
                .join();
    }
}
