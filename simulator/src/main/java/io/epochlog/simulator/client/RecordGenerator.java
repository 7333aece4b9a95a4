package io.epochlog.simulator.client;

import io.epochlog.metadata.Topic;
import io.epochlog.simulator.check.CommittedLog;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** Creates the records of one application, with the IDs that {@link CommittedLog} checks. */
final class RecordGenerator {
    private static final int MAX_EVENT_AGE_MS = 2_000;

    private final Simulation simulation;
    private final CommittedLog committed;
    private final ProducerBehavior behavior;
    private final Topic topic;
    private long nextRecordId;
    private @Nullable SimpleRecord lastValidRecord;

    RecordGenerator(
            Simulation simulation, CommittedLog committed, ProducerBehavior behavior, Topic topic, int producerIndex) {
        this.topic = topic;
        this.simulation = simulation;
        this.committed = committed;
        this.behavior = behavior;
        nextRecordId = (long) producerIndex << 32;
    }

    static long getRecordId(SimpleRecord record) {
        return KeyedRecords.getRecordId(record);
    }

    /** Starts a new application instance: its records have no order with those of the old one. */
    void startInstance() {
        nextRecordId += 1L << 48;
        lastValidRecord = null;
    }

    long getWallClockMs() {
        return SimulatedNode.WALL_CLOCK_ORIGIN_MS + simulation.getNowMs();
    }

    SimpleRecord createRecord(boolean oversized) {
        RandomGenerator random = simulation.getRandom();
        if (!oversized && lastValidRecord != null && behavior.repeatsRecords() && random.nextBoolean()) {
            committed.addEqualRecord(getRecordId(lastValidRecord));
            return lastValidRecord;
        }
        byte[] value = new byte[oversized ? ProducerActor.MAX_BATCH_BYTES : drawValueBytes(random)];
        ByteBuffer.wrap(value).putLong(nextRecordId++);
        long timestampMs = switch (behavior.timestamps()) {
            case ASCENDING -> getWallClockMs();
            case UNORDERED -> getWallClockMs() - random.nextInt(MAX_EVENT_AGE_MS);
            case CONSTANT -> SimulatedNode.WALL_CLOCK_ORIGIN_MS;
        };
        SimpleRecord record = KeyedRecords.createRecord(topic, random, timestampMs, value, true);
        lastValidRecord = oversized ? null : record;
        return record;
    }

    /** One value in a hundred covers a whole disk block, which retention can free inside an extent. */
    private static int drawValueBytes(RandomGenerator random) {
        int sizeBytes = random.nextInt(10) == 0 ? random.nextInt(8, 3_000) : random.nextInt(8, 200);
        return sizeBytes > 2_700 ? 3 * sizeBytes : sizeBytes;
    }
}
