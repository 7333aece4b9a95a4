import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Records offset queries with their start times, and commits increasing offsets for the group `name`. */
record Observer(History history, Specification specification) {
    void observeOffsets() throws InterruptedException {
        try (Admin admin = Admin.create(specification.createSettings())) {
            for (long number = 1; !history.hasSignal("stop-reading"); number++) {
                try {
                    listOffsets(admin, "LATEST", OffsetSpec.latest());
                    listOffsets(admin, "EARLIEST", OffsetSpec.earliest());
                    commitOffset(admin, number);
                    for (String group : specification.getList("groups")) {
                        fetchOffset(admin, group);
                    }
                } catch (ExecutionException failure) {
                    history.recordError(specification.getName(), failure.getCause());
                }
                Thread.sleep(300);
            }
        }
    }

    private void listOffsets(Admin admin, String kind, OffsetSpec offsetSpec) throws ExecutionException, InterruptedException {
        Map<TopicPartition, OffsetSpec> queries = new HashMap<>();
        for (String topic : specification.getList("topics")) {
            for (int index = 0; index < 4; index++) {
                queries.put(new TopicPartition(topic, index), offsetSpec);
            }
        }
        long startMicros = History.getMicros();
        admin.listOffsets(queries).all().get().forEach((partition, result) ->
                history.recordEvent(kind, specification.getName(), partition.topic(), partition.partition(), result.offset(), "-", startMicros, "-"));
    }

    private void commitOffset(Admin admin, long number) throws ExecutionException, InterruptedException {
        String group = specification.getName();
        history.recordEvent("COMMIT_REQUEST", group, "-", -1, number, group + "." + number, -1, "-");
        admin.alterConsumerGroupOffsets(group, Map.of(new TopicPartition(specification.getList("topics").getFirst(), 0), new OffsetAndMetadata(number))).all().get();
        history.recordEvent("COMMIT_ACK", group, "-", -1, number, group + "." + number, -1, "-");
    }

    private void fetchOffset(Admin admin, String group) throws ExecutionException, InterruptedException {
        long startMicros = History.getMicros();
        var offsets = admin.listConsumerGroupOffsets(group, new ListConsumerGroupOffsetsOptions().requireStable(true)).partitionsToOffsetAndMetadata().get();
        // The admin client maps a partition with UNSTABLE_OFFSET_COMMIT to an exception or omits it, so an empty result is no answer.
        offsets.values().forEach(offset -> history.recordEvent("OFFSET_FETCH", group, "-", -1, offset == null ? -1 : offset.offset(), "-", startMicros, "-"));
        if (offsets.isEmpty() && group.equals(specification.getName())) {
            history.recordEvent("OFFSET_FETCH", group, "-", -1, -1, "-", startMicros, "-");
        }
    }
}
