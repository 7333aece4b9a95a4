package io.epochlog.bench.client;

import io.epochlog.bench.verify.Verifier;
import io.epochlog.bench.workload.ProducerSchedule;
import io.epochlog.bench.workload.RecordIdentity;

/**
 * The implementation-independent part of a producer: schedule, verification and statistics. One thread takes records,
 * and one thread (possibly another) reports acknowledgements.
 */
public final class ProducerTask {
    private final RunContext context;
    private final int producerIndex;
    private final ProducerSchedule schedule;
    private final Verifier.ProducerCheck check;
    private volatile long nextTimeUs;

    public ProducerTask(RunContext context, int producerIndex) {
        this.context = context;
        this.producerIndex = producerIndex;
        schedule = new ProducerSchedule(context.workload(), producerIndex);
        check = context.verifier().createProducerCheck(producerIndex);
        nextTimeUs = schedule.getNextTimeUs();
    }

    public int getProducerIndex() {
        return producerIndex;
    }

    public int getTopicIndex() {
        return context.workload().topology().getTopicIndex(producerIndex);
    }

    /** Returns when the next record is due, or {@link ProducerSchedule#FINISHED}. Thread-safe. */
    public long getNextTimeUs() {
        return nextTimeUs;
    }

    /** Returns the next record, which the caller must send. */
    public RecordIdentity takeNext() {
        RecordIdentity identity = schedule.takeNext();
        check.recordSend();
        context.statistics().recordSend(identity, context.clock().getTimeUs());
        nextTimeUs = schedule.getNextTimeUs();
        return identity;
    }

    /** Call on the sending thread when a synchronous producer's record is acknowledged. */
    public void resumeSchedule() {
        schedule.postponeTo(context.clock().getTimeUs());
        nextTimeUs = schedule.getNextTimeUs();
    }

    public void handleAcknowledgement(RecordIdentity identity, long offset) {
        long timeUs = context.clock().getTimeUs();
        context.statistics().recordAcknowledgement(identity, timeUs);
        check.checkAcknowledgement(identity, offset, timeUs);
    }

    public void handleFailure(Throwable cause) {
        context.errors().report("a send", cause);
        check.recordFailure();
    }
}
