package io.epochlog.systemtests.history;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One idempotent producer that sends at a fixed rate, with skewed partitions and record sizes. Runs on one thread. */
record RecordingProducer(
        Workload workload, RecordedTopic topic, HistoryFile history, int producerIndex, int producerCount) {
    private static final List<String> COMPRESSION_TYPES = List.of("none", "lz4", "none", "zstd");

    /** Returns when every record is acknowledged or has failed. */
    void produceRecords(BooleanSupplier isStopped) {
        String client = "producer-" + producerIndex;
        Map<String, Object> config = workload.createClientConfig(client);
        config.put("delivery.timeout.ms", (int) Workload.RECOVERY_TIMEOUT.toMillis());
        config.put("max.block.ms", Workload.RECOVERY_TIMEOUT.toMillis());
        config.put("compression.type", COMPRESSION_TYPES.get(producerIndex % COMPRESSION_TYPES.size()));
        SplittableRandom random = new SplittableRandom();
        long intervalNs = 1_000_000_000L * producerCount / workload.recordsPerSecond();
        try (var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
            long startNs = System.nanoTime();
            for (long index = 0;
                    index * intervalNs < workload.duration().toNanos() && !isStopped.getAsBoolean();
                    index++) {
                LockSupport.parkNanos(startNs + index * intervalNs - System.nanoTime());
                long recordId = index * producerCount + producerIndex;
                int partitionCount = producer.partitionsFor(workload.topic()).size();
                topic.raisePartitionCount(partitionCount);
                int partition = (int) (Math.pow(random.nextDouble(), 2) * partitionCount);
                byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(recordId).array();
                byte[] value = new byte[random.nextInt(1_000) == 0 ? random.nextInt(100_000) : random.nextInt(1_500)];
                random.nextBytes(value);
                long checksum = Workload.computeChecksum(key, value);
                history.appendEvent(Event.Type.SEND, client, partition, -1, -1, recordId, checksum);
                var _ = producer.send(
                        new ProducerRecord<>(workload.topic(), partition, key, value), (metadata, error) -> {
                            if (error == null) {
                                history.appendEvent(
                                        Event.Type.ACKNOWLEDGE,
                                        client,
                                        partition,
                                        metadata.offset(),
                                        -1,
                                        recordId,
                                        checksum);
                            } else {
                                history.appendError(client, partition, error);
                            }
                        });
            }
        }
    }
}
