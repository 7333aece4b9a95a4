package io.epochlog.bench.verify;

import io.epochlog.bench.TestWorkloads;
import io.epochlog.bench.workload.RecordCodec;
import io.epochlog.bench.workload.RecordIdentity;
import io.epochlog.bench.workload.Workload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Feeds one verifier with the observations of partition 0. */
final class TestObserver {
    final RecordCodec codec;
    final Verifier verifier;
    long timeUs;
    private final Map<Integer, Verifier.ProducerCheck> producers = new HashMap<>();

    TestObserver(Workload workload, boolean isSharded) {
        codec = new RecordCodec(workload.traffic(), "run");
        verifier = new Verifier(workload, codec, isSharded);
    }

    /** Returns a log of {@code recordCount} records, to which producers 0 and 1 contribute in turn. */
    static List<RecordIdentity> createLog(int recordCount) {
        return IntStream.range(0, recordCount)
                .mapToObj(offset -> TestWorkloads.createRecord(offset % 2, offset / 2))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    void acknowledge(RecordIdentity record, long offset) {
        Verifier.ProducerCheck producer =
                producers.computeIfAbsent(record.producerIndex(), verifier::createProducerCheck);
        producer.recordSend();
        producer.checkAcknowledgement(record, offset, timeUs);
    }

    /** Delivers {@code offsets} of {@code log} to a group within one new assignment. */
    void deliver(int groupIndex, List<RecordIdentity> log, IntStream offsets) {
        Verifier.AssignmentCheck check = verifier.createAssignmentCheck(groupIndex, 0);
        offsets.forEach(offset -> deliverRecord(check, log.get(offset), offset));
    }

    void deliverRecord(Verifier.AssignmentCheck check, RecordIdentity record, long offset) {
        check.checkDelivery(
                offset,
                ByteBuffer.wrap(RecordCodec.encodeKey(record.keyIndex())),
                ByteBuffer.wrap(codec.encodeValue(record)));
    }

    void deliverAll(int groupIndex, List<RecordIdentity> log) {
        deliver(groupIndex, log, IntStream.range(0, log.size()));
    }
}
