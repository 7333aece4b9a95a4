package io.epochlog.bench.client.stock;

import io.epochlog.bench.client.ClientProperties;
import io.epochlog.bench.client.ProducerTask;
import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.workload.ProducerSchedule;
import io.epochlog.bench.workload.RecordCodec;
import io.epochlog.bench.workload.RecordIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A thread that passes due records to several {@link KafkaProducer} instances, without waiting for their results. */
final class ProducerPacer {
    private static final long MAX_SLEEP_US = 20_000;

    private final RunContext context;
    private final List<Sender> senders = new ArrayList<>();
    private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::runLoop);
    private volatile boolean isStopping;

    ProducerPacer(RunContext context, List<ProducerTask> tasks) {
        this.context = context;
        for (ProducerTask task : tasks) {
            senders.add(new Sender(
                    task,
                    context.names().getTopicName(task.getTopicIndex()),
                    new KafkaProducer<>(ClientProperties.createForProducer(context, task.getProducerIndex()))));
        }
    }

    void start(String threadName) {
        thread.setName(threadName);
        thread.start();
    }

    void stop() throws InterruptedException {
        isStopping = true;
        thread.interrupt();
        thread.join();
        senders.forEach(sender -> sender.producer().close(Duration.ZERO));
    }

    private void runLoop() {
        try {
            // Load the metadata before the first record is due.
            senders.forEach(sender -> sender.producer().partitionsFor(sender.topicName()));
            PriorityQueue<Sender> queue = new PriorityQueue<>(
                    Comparator.comparingLong(sender -> sender.task().getNextTimeUs()));
            queue.addAll(senders);
            while (!isStopping && queue.element().task().getNextTimeUs() != ProducerSchedule.FINISHED) {
                long delayUs =
                        queue.element().task().getNextTimeUs() - context.clock().getTimeUs();
                if (delayUs > 0) {
                    LockSupport.parkNanos(1000 * Math.min(delayUs, MAX_SLEEP_US));
                } else {
                    Sender sender = queue.remove();
                    sendNext(sender);
                    queue.add(sender);
                }
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            if (!isStopping) {
                context.errors().report("a producer", e);
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the result.
    private void sendNext(Sender sender) {
        RecordIdentity identity = sender.task().takeNext();
        ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(
                sender.topicName(),
                context.workload().topology().getIndexInTopic(identity.partitionIndex()),
                RecordCodec.encodeKey(identity.keyIndex()),
                context.codec().encodeValue(identity));
        sender.producer().send(record, (metadata, error) -> {
            if (error == null) {
                sender.task().handleAcknowledgement(identity, metadata.offset());
            } else if (!isStopping) {
                sender.task().handleFailure(error);
            }
        });
    }

    private record Sender(ProducerTask task, String topicName, KafkaProducer<byte[], byte[]> producer) {}
}
