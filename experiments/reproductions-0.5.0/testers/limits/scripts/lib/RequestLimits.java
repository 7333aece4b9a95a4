import java.io.IOException;
import java.util.*;
import java.util.stream.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.message.*;
import org.apache.kafka.common.protocol.*;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The limits of single requests. Each is sent at its stated value and one above it, before the kill and after the restart. */
public class RequestLimits {
    interface SizedRequest { Object sendRequest(int size) throws Exception; }

    static void checkLimits() throws Exception {
        LimitLoad.createTopic("requests", 1);
        checkAll("LIMIT");
        LimitLoad.verifications.add(() -> { checkAll("repeated"); return null; });
    }

    static String timeRequest(SizedRequest request, int size) {
        long startMs = System.currentTimeMillis();
        Object result;
        try { result = request.sendRequest(size); } catch (IOException _) { result = "closed"; } catch (Exception exception) { result = (exception.getCause() != null ? exception.getCause() : exception).getClass().getSimpleName(); }
        return result + " (" + (System.currentTimeMillis() - startMs) + " ms)";
    }

    static void checkLimit(String prefix, String name, int limit, SizedRequest request) {
        String atLimit = timeRequest(request, limit), aboveLimit = timeRequest(request, limit + 1);
        System.out.printf("%s %s %d: %s, above: %s%n", atLimit.contains("NONE") && !aboveLimit.startsWith("[NONE]") && !aboveLimit.startsWith("NONE") ? prefix : "MISMATCH", name, limit, atLimit, aboveLimit);
    }

    static <R> R sendOnce(ApiMessage request, int version) throws IOException {
        try (var client = new WireClient(WireClient.brokerPorts[1])) { return client.sendRequest(request, version); }
    }

    static <R> Object sendToCoordinator(String key, ApiMessage request, int version, java.util.function.Function<R, Short> errorGetter) throws Exception {
        return WireClient.<R>sendToCoordinators(IntStream.of(0), 1, version, _ -> key, _ -> request, (_, response) -> errorGetter.apply(response)).keySet();
    }

    static Object commitOffset(String groupId, String metadata) throws Exception {
        return RequestLimits.<OffsetCommitResponseData>sendToCoordinator(groupId, new OffsetCommitRequestData().setGroupId(groupId).setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic().setName("requests")
                .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedMetadata(metadata))))), 7, response -> response.topics().getFirst().partitions().getFirst().errorCode());
    }

    static Object initProducer(String id, int timeoutMs) throws Exception {
        return sendToCoordinator(id, new InitProducerIdRequestData().setTransactionalId(id).setTransactionTimeoutMs(timeoutMs), 1, InitProducerIdResponseData::errorCode);
    }

    static Object joinGroup(String memberId, String regex) throws Exception {
        String groupId = UUID.randomUUID().toString();
        return sendToCoordinator(groupId, new ConsumerGroupHeartbeatRequestData().setGroupId(groupId).setMemberId(memberId).setRebalanceTimeoutMs(60_000).setSubscribedTopicRegex(regex).setTopicPartitions(List.of()), 1,
                ConsumerGroupHeartbeatResponseData::errorCode);
    }

    static Object joinClassicGroup(int protocolCount, int metadataBytes) throws Exception {
        var request = new JoinGroupRequestData().setGroupId(UUID.randomUUID().toString()).setSessionTimeoutMs(10_000).setRebalanceTimeoutMs(1_000).setProtocolType("connect");
        for (int index = 0; index < protocolCount; index++) request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("p" + index).setMetadata(new byte[metadataBytes]));
        return sendToCoordinator(request.groupId(), request, 3, JoinGroupResponseData::errorCode);
    }

    static void checkAll(String prefix) {
        checkLimit(prefix, "topic name", 249, size -> { LimitLoad.createTopic(prefix + "t".repeat(size - prefix.length()), 1); return Errors.NONE; });
        checkLimit(prefix, "group ID", 512, size -> commitOffset("g".repeat(size), ""));
        checkLimit(prefix, "offset metadata", 4096, size -> commitOffset("g", "m".repeat(size)));
        checkLimit(prefix, "transactional ID", 1000, size -> initProducer("t".repeat(size), 60_000));
        checkLimit(prefix, "transaction timeout", 86_400_000, size -> initProducer("t", size));
        checkLimit(prefix, "member ID", 10_000, size -> joinGroup("m".repeat(size), "requests"));
        checkLimit(prefix, "regex parentheses", 500, size -> joinGroup("m", "(a)".repeat(size)));
        checkLimit(prefix, "regex characters", 3000, size -> joinGroup("m", "[" + "a".repeat(size - 2) + "]"));
        checkLimit(prefix, "JoinGroup protocols", 32, size -> joinClassicGroup(size, 1));
        checkLimit(prefix, "JoinGroup metadata KiB, without the per-protocol overhead", 2047, size -> joinClassicGroup(1, size << 10));
        checkLimit(prefix, "Metadata topics", 50_000, size -> {
            sendOnce(new MetadataRequestData().setAllowAutoTopicCreation(false).setTopics(IntStream.range(0, size).mapToObj(index -> new MetadataRequestData.MetadataRequestTopic().setName("absent-" + index)).toList()), 8);
            return Errors.NONE;
        });
        checkLimit(prefix, "FindCoordinator keys", 50_000, size -> {
            sendOnce(new FindCoordinatorRequestData().setCoordinatorKeys(IntStream.range(0, size).mapToObj(index -> "group-" + index).toList()), 4);
            return Errors.NONE;
        });
        checkLimit(prefix, "repeated ListOffsets partitions", 1_000, size -> {
            sendOnce(new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic().setName("requests").setPartitions(
                    IntStream.rangeClosed(0, size).mapToObj(_ -> new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(-1)).toList()))), 5);
            return Errors.NONE;
        });
        checkLimit(prefix, "OffsetFetch groups", 5_000, size -> {
            int port = WireClient.coordinatorPorts[0];
            try (var client = new WireClient(port)) {
                OffsetFetchResponseData response = client.sendRequest(new OffsetFetchRequestData().setGroups(IntStream.iterate(0, index -> index + 1).mapToObj(index -> "group-" + index)
                        .filter(id -> WireClient.computePartition(id) == 0).limit(size).map(id -> new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId(id).setTopics(null)).toList()), 8);
                return response.groups().stream().map(group -> Errors.forCode(group.errorCode())).distinct().toList();
            }
        });
        checkLimit(prefix, "decompressed MiB, less 100 bytes", 64, size -> {
            try (var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", "127.0.0.1:" + WireClient.brokerPorts[1], "compression.type", "zstd", "max.request.size", 100 << 20,
                    "buffer.memory", 200 << 20), new ByteArraySerializer(), new ByteArraySerializer())) {
                producer.send(new ProducerRecord<>("requests", new byte[(size << 20) - 100])).get();
                return Errors.NONE;
            }
        });
        checkLimit(prefix, "request bytes", 17 << 20, size -> {
            try (var client = new WireClient(WireClient.brokerPorts[1])) {
                var request = new SyncGroupRequestData().setGroupId("g").setAssignments(List.of(new SyncGroupRequestData.SyncGroupRequestAssignment()));
                request.assignments().getFirst().setAssignment(new byte[size + 4 - client.encodeRequest(request, 3).length]);
                client.sendRequest(request, 3);
                return Errors.NONE;
            }
        });
    }
}
