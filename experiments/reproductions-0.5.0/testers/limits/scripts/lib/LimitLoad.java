import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;
import java.util.stream.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.acl.*;
import org.apache.kafka.common.message.*;
import org.apache.kafka.common.protocol.*;
import org.apache.kafka.common.quota.*;
import org.apache.kafka.common.resource.*;

/** Arguments: servers, directory, load names. Fills each limit, prints FILLED, waits for the file "verify", and prints a VERIFIED or MISMATCH line for each. */
public class LimitLoad {
    static Admin admin;
    static Path verifyPath;
    static final List<Callable<?>> verifications = new ArrayList<>(), periodicTasks = new ArrayList<>();

    interface RangeSender { Map<Errors, Long> sendRange(int startIndex, int endIndex) throws Exception; }
    interface AdminSender { Collection<? extends Future<?>> sendRange(IntStream indexes) throws Exception; }

    public static void main(String[] arguments) {
        try {
            WireClient.brokerPorts = Arrays.stream(arguments[0].split(",")).mapToInt(server -> Integer.parseInt(server.split(":")[1])).toArray();
            admin = Admin.create(Map.of("bootstrap.servers", arguments[0], "default.api.timeout.ms", "120000", "request.timeout.ms", "60000"));
            verifyPath = Path.of(arguments[1], "verify");
            for (String name : arguments[2].split(",")) {
                switch (name) {
                    case "transactional-ids" -> fillTransactionalIds(false);
                    case "open-transactions" -> fillTransactionalIds(true);
                    case "offsets" -> fillOffsets(2000, 2000);
                    case "groups" -> fillOffsets(1, 20_000);
                    case "members" -> fillMembers();
                    case "partitions" -> fillTopics(10_000);
                    case "topics" -> fillTopics(1);
                    case "acls" -> fillAcls();
                    case "users" -> fillUsers();
                    case "quotas" -> fillQuotas();
                    case "connections" -> fillConnections();
                    case "requests" -> RequestLimits.checkLimits();
                    default -> throw new IllegalArgumentException("unknown load name=" + name);
                }
            }
            System.out.println("FILLED");
            while (!Files.exists(verifyPath)) { for (var task : periodicTasks) task.call(); Thread.sleep(200); }
            for (var verification : verifications) verification.call();
            System.out.println("retries=" + WireClient.retryCounts);
        } catch (Throwable throwable) {
            throwable.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    static Object reportVerification(boolean isCorrect, String text) { System.out.println((isCorrect ? "VERIFIED " : "MISMATCH ") + text); return null; }

    static String countListing(Future<? extends Collection<?>> listing) throws InterruptedException {
        try { return "" + listing.get().size(); } catch (ExecutionException exception) { return exception.getCause().toString(); }
    }

    static int getSetting(String name, int defaultValue) { return Integer.parseInt(System.getenv().getOrDefault(name, "" + defaultValue)); }

    /** Sends ranges of stepSize until over half of one is refused, and then times one more request. Returns the end index. */
    static int fillLimit(String unit, int stepSize, int maxCount, RangeSender sender) throws Exception {
        long acceptedCount = 0, startMs = System.currentTimeMillis();
        int index = 0;
        Map<Errors, Long> counts;
        do {
            counts = sender.sendRange(index, index += stepSize);
            acceptedCount += counts.getOrDefault(Errors.NONE, 0L);
            System.out.printf("%s end_index=%d elapsed_ms=%d %s%n", unit, index, System.currentTimeMillis() - startMs, counts);
        } while (counts.getOrDefault(Errors.NONE, 0L) > stepSize / 2 && index < getSetting("MAX_COUNT", maxCount));
        for (int attempt = 0; attempt < 20; attempt++) {
            startMs = System.currentTimeMillis();
            counts = sender.sendRange(index, ++index);
            if (!counts.containsKey(Errors.NONE)) break;
            acceptedCount++;
        }
        System.out.printf("LIMIT %d %s, then %s in %d ms%n", acceptedCount, unit, counts.keySet(), System.currentTimeMillis() - startMs);
        return index;
    }

    static RangeSender adaptAdminSender(AdminSender sender) {
        return (startIndex, endIndex) -> {
            Map<Errors, Long> counts = new HashMap<>();
            String message = null;
            for (Future<?> future : sender.sendRange(IntStream.range(startIndex, endIndex))) {
                try { future.get(); counts.merge(Errors.NONE, 1L, Long::sum); }
                catch (ExecutionException exception) { counts.merge(Errors.forException(exception.getCause()), 1L, Long::sum); message = exception.getCause().getMessage(); }
            }
            if (message != null) System.out.println("message=" + message);
            return counts;
        };
    }

    static void createTopic(String name, int partitionCount) throws Exception { admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 3))).all().get(); }

    static String formatKey(int index) { return new UUID(index * 0x9E3779B97F4A7C15L, index).toString(); }

    static void fillTransactionalIds(boolean opensTransactions) throws Exception {
        long[] producerIds = new long[2_000_000];
        short[] epochs = new short[producerIds.length];
        Arrays.fill(producerIds, -1);
        IntFunction<ApiMessage> initFactory = index -> new InitProducerIdRequestData().setTransactionalId(formatKey(index)).setTransactionTimeoutMs(getSetting("TRANSACTION_TIMEOUT_MS", 60_000));
        int endIndex = fillLimit("transactional IDs", 20_000, 1_900_000, (start, end) -> WireClient.<InitProducerIdResponseData>sendToCoordinators(IntStream.range(start, end), 64, 1, LimitLoad::formatKey, initFactory,
                (index, response) -> { if (response.errorCode() == 0) { producerIds[index] = response.producerId(); epochs[index] = response.producerEpoch(); } return response.errorCode(); }));
        Supplier<IntStream> accepted = () -> IntStream.range(0, endIndex).filter(index -> producerIds[index] >= 0);
        if (opensTransactions) {
            createTopic("transactions", 100);
            WireClient.connectionsPerBroker = 200;
            System.out.println("LIMIT transactions begun: " + WireClient.<AddPartitionsToTxnResponseData>sendToCoordinators(accepted.get(), 64, 1, LimitLoad::formatKey, index -> {
                var request = new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId(formatKey(index)).setV3AndBelowProducerId(producerIds[index]).setV3AndBelowProducerEpoch(epochs[index]);
                request.v3AndBelowTopics().add(new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic().setName("transactions").setPartitions(List.of(index % 100)));
                return request;
            }, (_, response) -> response.resultsByTopicV3AndBelow().iterator().next().resultsByPartition().iterator().next().partitionErrorCode()));
        }
        verifications.add(() -> {
            long startMs = System.currentTimeMillis();
            System.out.println("listed_count=" + countListing(admin.listTransactions().all()) + " in " + (System.currentTimeMillis() - startMs) + " ms");
            var counts = WireClient.<InitProducerIdResponseData>sendToCoordinators(accepted.get().filter(index -> index % 10 == 0), 64, 1, LimitLoad::formatKey, initFactory, (index, response) ->
                    response.errorCode() != 0 ? response.errorCode() : (short) (response.producerId() == producerIds[index] && response.producerEpoch() > epochs[index] ? 0 : -1));
            return reportVerification(counts.keySet().equals(Set.of(Errors.NONE)), "producer IDs of every tenth ID " + counts);
        });
    }

    static long computeOffset(int groupIndex, int partition) { return 1_000_000_000L + groupIndex * 31L + partition * 7919L; }

    static void fillOffsets(int partitionCount, int stepSize) throws Exception {
        String topic = "offsets-" + partitionCount;
        createTopic(topic, partitionCount);
        Set<Integer> accepted = ConcurrentHashMap.newKeySet();
        IntFunction<String> keyGetter = index -> "g" + formatKey(index);
        int windowSize = partitionCount > 1 ? 2 : 64;
        WireClient.connectionsPerBroker = partitionCount > 1 ? 61 : 41;
        fillLimit("groups of " + partitionCount + " offsets", stepSize, 3_000_000, (start, end) -> WireClient.<OffsetCommitResponseData>sendToCoordinators(IntStream.range(start, end), windowSize, 7, keyGetter,
                index -> new OffsetCommitRequestData().setGroupId(keyGetter.apply(index)).setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(topic).setPartitions(IntStream.range(0, partitionCount)
                        .mapToObj(partition -> new OffsetCommitRequestData.OffsetCommitRequestPartition().setPartitionIndex(partition).setCommittedOffset(computeOffset(index, partition))).toList()))),
                (index, response) -> { short error = response.topics().getFirst().partitions().getFirst().errorCode(); if (error == 0) accepted.add(index); return error; }));
        verifications.add(() -> {
            long startMs = System.currentTimeMillis();
            System.out.println("listed_count=" + countListing(admin.listGroups().all()) + " in " + (System.currentTimeMillis() - startMs) + " ms");
            var counts = WireClient.<OffsetFetchResponseData>sendToCoordinators(accepted.stream().mapToInt(index -> index).filter(index -> index % 20 == 0), windowSize, 5, keyGetter,
                    index -> new OffsetFetchRequestData().setGroupId(keyGetter.apply(index)).setTopics(null), (index, response) -> response.errorCode() != 0 ? response.errorCode()
                    : (short) (response.topics().stream().flatMap(entry -> entry.partitions().stream()).filter(entry -> entry.committedOffset() == computeOffset(index, entry.partitionIndex())).count() == partitionCount ? 0 : -1));
            return reportVerification(counts.keySet().equals(Set.of(Errors.NONE)), "offsets of every 20th group " + counts);
        });
    }

    /** KIP-848 members with 10 topics. Each group has 10 members, which join in 10 rounds once new groups are refused, and heartbeat every 120 s. */
    static void fillMembers() throws Exception {
        WireClient.connectionsPerBroker = 61;
        List<String> topics = IntStream.range(0, 10).mapToObj(index -> "member-topic-" + index).toList();
        for (String topic : topics) createTopic(topic, 4);
        int[] epochs = new int[2_000_000];
        Object[] assignments = new Object[epochs.length];
        long[] lastHeartbeatMs = {System.currentTimeMillis()};
        IntFunction<String> keyGetter = index -> "m" + formatKey(index % 1_000_000 / 10);
        Function<IntStream, Map<Errors, Long>> heartbeatSender = indexes -> { try {
            return WireClient.<ConsumerGroupHeartbeatResponseData>sendToCoordinators(indexes, 64, 1, keyGetter, index -> {
                var request = new ConsumerGroupHeartbeatRequestData().setGroupId(keyGetter.apply(index)).setMemberId(formatKey(index)).setMemberEpoch(epochs[index]);
                @SuppressWarnings("unchecked") var owned = (List<ConsumerGroupHeartbeatRequestData.TopicPartitions>) assignments[index];
                return epochs[index] == 0 ? request.setRebalanceTimeoutMs(300_000).setSubscribedTopicNames(topics).setTopicPartitions(List.of()) : request.setTopicPartitions(owned);
            }, (index, response) -> {
                if (response.errorCode() == 0) {
                    epochs[index] = response.memberEpoch();
                    if (response.assignment() != null) assignments[index] = response.assignment().topicPartitions().stream()
                            .map(entry -> new ConsumerGroupHeartbeatRequestData.TopicPartitions().setTopicId(entry.topicId()).setPartitions(entry.partitions())).toList();
                }
                return response.errorCode();
            });
        } catch (Exception exception) { throw new RuntimeException(exception); } };
        Callable<Map<Errors, Long>> heartbeatRound = () -> {
            lastHeartbeatMs[0] = System.currentTimeMillis();
            var counts = heartbeatSender.apply(IntStream.range(0, epochs.length).filter(index -> epochs[index] > 0));
            System.out.println("heartbeats " + counts + " in " + (System.currentTimeMillis() - lastHeartbeatMs[0]) + " ms");
            return counts;
        };
        Callable<?> dueRound = () -> System.currentTimeMillis() - lastHeartbeatMs[0] > 120_000 ? heartbeatRound.call() : null;
        int endIndex = fillLimit("members", getSetting("STEP_SIZE", 10_000), 900_000, (start, end) -> { dueRound.call(); return heartbeatSender.apply(IntStream.range(start, end)); });
        fillLimit("further members of existing groups", getSetting("STEP_SIZE", 5_000), endIndex, (start, end) -> { dueRound.call(); return heartbeatSender.apply(IntStream.range(1_000_000 + start, 1_000_000 + end)); });
        heartbeatRound.call();
        heartbeatRound.call();
        periodicTasks.add(dueRound);
        verifications.addFirst(() -> { var counts = heartbeatRound.call(); return reportVerification(counts.keySet().equals(Set.of(Errors.NONE)), "members " + counts); });
    }

    static void fillTopics(int partitionCount) throws Exception {
        WireClient.refreshCoordinators();
        if (partitionCount > 1) {
            createTopic("wide", partitionCount);
            int usedCount = admin.describeTopics(admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get()).allTopicNames().get().values().stream().mapToInt(topic -> topic.partitions().size()).sum();
            createTopic("remainder", 19_900 - usedCount);
            System.out.println("LIMIT 19900 partitions, 10000 in one request");
        }
        fillLimit("topics", partitionCount > 1 ? 10 : 500, 100_000, adaptAdminSender(indexes -> admin.createTopics(indexes.mapToObj(index -> new NewTopic("topic-" + formatKey(index), 1, (short) 3)).toList()).values().values()));
        int expectedCount = admin.listTopics().names().get().size();
        verifications.add(() -> reportVerification(admin.listTopics().names().get().size() == expectedCount, "topic count " + expectedCount));
    }

    static void fillAcls() throws Exception {
        fillLimit("ACLs", 2_000, 200_000, adaptAdminSender(indexes -> admin.createAcls(indexes.mapToObj(index -> new AclBinding(new ResourcePattern(ResourceType.TOPIC, "topic-" + formatKey(index / 5),
                index % 2 == 0 ? PatternType.LITERAL : PatternType.PREFIXED), new AccessControlEntry("User:user-" + index % 20_000, "*", AclOperation.READ, AclPermissionType.ALLOW))).toList()).values().values()));
        verifications.add(() -> { int count = admin.describeAcls(AclBindingFilter.ANY).values().get().size(); return reportVerification(count == 100_000, "ACL count " + count); });
    }

    static void fillUsers() throws Exception {
        // The load generator sends a constant salted password, since 20,000 key derivations would take most of its time.
        fillLimit("users", 1_000, 40_000, (start, end) -> {
            try (var client = new WireClient(WireClient.brokerPorts[0])) {
                AlterUserScramCredentialsResponseData response = client.sendRequest(new AlterUserScramCredentialsRequestData().setUpsertions(IntStream.range(start, end).mapToObj(index ->
                        new AlterUserScramCredentialsRequestData.ScramCredentialUpsertion().setName("user-" + index).setMechanism((byte) 2).setIterations(4096).setSalt(new byte[24]).setSaltedPassword(new byte[64])).toList()), 0);
                if (response.results().getLast().errorCode() != 0) System.out.println("message=" + response.results().getLast().errorMessage());
                return response.results().stream().collect(Collectors.groupingBy(result -> Errors.forCode(result.errorCode()), Collectors.counting()));
            }
        });
        verifications.add(() -> { int count = admin.describeUserScramCredentials().all().get().size(); return reportVerification(count == 20_000, "user count " + count); });
    }

    static void fillQuotas() throws Exception {
        fillLimit("quota entities", 1_000, 40_000, adaptAdminSender(indexes -> admin.alterClientQuotas(indexes.mapToObj(index -> new ClientQuotaAlteration(new ClientQuotaEntity(Map.of("client-id", "client-" + index)),
                List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1e6), new ClientQuotaAlteration.Op("request_percentage", 1.0)))).toList()).values().values()));
        int[] nextIndex = {0};
        periodicTasks.add(() -> {
            for (int port : WireClient.brokerPorts) {
                try (var client = new WireClient(port)) {
                    for (int count = 0; count < 500; count++) {
                        client.clientId = "client-" + (nextIndex[0] + count) % 20_000;
                        client.sendRequest(new MetadataRequestData().setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("probe"))), 8);
                    }
                } catch (IOException _) { }
            }
            return nextIndex[0] += 500;
        });
        verifications.add(() -> { int count = admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get().size(); return reportVerification(count == 20_000, "quota count " + count + " after " + nextIndex[0] + " requests to each broker"); });
    }

    /** Opens more connections to broker 1, which is not killed, than its limit on open files allows. Each sends a request every 4 s. */
    static void fillConnections() throws Exception {
        int connectionCount = getSetting("CONNECTION_COUNT", 19_500);
        WireClient[] clients = new WireClient[connectionCount];
        long[] lastRoundMs = {0};
        Callable<int[]> round = () -> {
            lastRoundMs[0] = System.currentTimeMillis();
            int answeredCount = 0, maxRefusalMs = 0;
            for (int start = 0; start < connectionCount; start += 500) {
                long startMs = System.currentTimeMillis();
                for (int phase = 0; phase < 2; phase++) for (int index = start; index < start + 500; index++) {
                    try {
                        if (phase == 0) {
                            if (clients[index] == null) clients[index] = new WireClient(WireClient.brokerPorts[1]);
                            clients[index].output.write(clients[index].encodeRequest(new ApiVersionsRequestData(), 2));
                        } else if (clients[index] != null) { clients[index].readResponse(ApiKeys.API_VERSIONS.id, 2); answeredCount++; }
                    } catch (IOException _) {
                        maxRefusalMs = Math.max(maxRefusalMs, (int) (System.currentTimeMillis() - startMs));
                        if (clients[index] != null) clients[index].close();
                        clients[index] = null;
                    }
                }
            }
            System.out.printf("answered_count=%d max_refusal_ms=%d round_ms=%d%n", answeredCount, maxRefusalMs, System.currentTimeMillis() - lastRoundMs[0]);
            return new int[] {answeredCount, maxRefusalMs};
        };
        round.call();
        int[] result = round.call();
        System.out.printf("LIMIT %d of %d active connections, the others closed within %d ms%n", result[0], connectionCount, result[1]);
        periodicTasks.add(() -> System.currentTimeMillis() - lastRoundMs[0] > 4_000 ? round.call() : null);
    }
}
