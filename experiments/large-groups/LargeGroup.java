import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.*;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.*;
import org.apache.kafka.common.message.*;
import org.apache.kafka.common.protocol.*;

/**
 * One group on 39,996 partitions, with a connection per member, Java's timing and assignors, and a commit every 5 s. Members send
 * no Fetch or Metadata. README.md describes the arguments.
 */
public class LargeGroup {
    static final List<String> TOPICS = IntStream.range(0, 12).mapToObj(index -> "topic-" + index).toList();
    static final int PARTITION_COUNT = 12 * 3333;
    static final String GROUP_ID = "billing";
    static final int BROKER_COUNT = 9;
    static final int BASE_PORT = 9092;
    static final List<Uuid> TOPIC_IDS = new ArrayList<>();
    static final AtomicLongArray RELEASE_TIMES_MS = new AtomicLongArray(PARTITION_COUNT);
    static final AtomicIntegerArray OWNER_COUNTS = new AtomicIntegerArray(PARTITION_COUNT);
    static final AtomicInteger OWNED_COUNT = new AtomicInteger();
    static final AtomicInteger DISCONNECTED_COUNT = new AtomicInteger();
    static final AtomicInteger JOINING_COUNT = new AtomicInteger();
    static final Map<String, Queue<Long>> SAMPLES = new ConcurrentSkipListMap<>();
    static final Map<File, Long> CPU_TIMES_MS = new HashMap<>();
    static volatile long lastChangeMs;
    static volatile int coordinatorId;
    static boolean hasStaticMembers;
    static String protocol;
    static Cluster cluster;

    public static void main(String[] arguments) throws Exception {
        hasStaticMembers = arguments[0].equals("static");
        protocol = hasStaticMembers ? "cooperative-sticky" : arguments[0];
        List<PartitionInfo> partitions = new ArrayList<>();
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + BASE_PORT))) {
            admin.listConsumerGroupOffsets(GROUP_ID).all().get();
            for (String topic : TOPICS) {
                TOPIC_IDS.add(admin.createTopics(List.of(new NewTopic(topic, 3333, (short) 3))).topicId(topic).get());
                Thread.sleep(1000);
                IntStream.range(0, 3333).forEach(i -> partitions.add(new PartitionInfo(topic, i, null, new Node[0], new Node[0])));
            }
        }
        cluster = new Cluster("", List.of(), partitions, Set.of(), Set.of());
        Member[] members = new Member[Integer.parseInt(arguments[1])];
        long startMs = System.currentTimeMillis();
        for (int index = 0; index < members.length; index++) {
            members[index] = new Member(index, null, 5000L * index / members.length);
        }
        reportStep("formation", startMs);
        for (String step : Arrays.copyOfRange(arguments, 2, arguments.length)) {
            String[] parts = step.split(":", 3);
            startMs = System.currentTimeMillis();
            if (parts[0].equals("wait")) {
                Thread.sleep(1000L * Integer.parseInt(parts[1]));
            } else if (parts[0].equals("kill-coordinator")) {
                int brokerId = coordinatorId;
                ProcessHandle.of(findProcessId(brokerId)).orElseThrow().destroyForcibly();
                reportStep("kill of broker " + brokerId, startMs);
                runClusterCommand("start-node", brokerId);
                Thread.sleep(20_000);
            } else {
                for (int index = 0; index < Integer.parseInt(parts[1]); index++) {
                    members[index].stopRequested = true;
                    LockSupport.unpark(members[index].thread);
                    members[index] = new Member(index, members[index], 2000);
                    Thread.sleep((index + 1) % Integer.parseInt(parts[2]) == 0 ? 2000 : 0);
                }
            }
            reportStep(step, startMs);
        }
        System.exit(0);
    }

    static long findProcessId(int brokerId) throws IOException {
        return new ObjectMapper().readTree(new File("epochlog-data/cluster.json")).path("nodes").valueStream()
                .filter(node -> node.path("id").asInt() == brokerId).findFirst().orElseThrow().path("pid").asLong();
    }

    /** Samples the CPU time of the running brokers' group threads since the last call. Other load changes it less than the latencies. */
    static void sampleGroupThreads() throws IOException {
        long cpuMs = 0;
        for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
            for (File task : Objects.requireNonNullElse(new File("/proc/" + findProcessId(brokerId) + "/task").listFiles(), new File[0])) {
                try {
                    if (Files.readString(task.toPath().resolve("comm")).strip().equals("groups")) {
                        long totalMs = Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]) / 1_000_000;
                        cpuMs += totalMs - Objects.requireNonNullElse(CPU_TIMES_MS.put(task, totalMs), 0L);
                    }
                } catch (IOException _) {
                    // The thread has exited.
                }
            }
        }
        addSample("group_thread_cpu_ms", cpuMs);
    }

    static void runClusterCommand(String command, int brokerId) throws Exception {
        Process process = new ProcessBuilder(System.getenv("EPOCHLOG_HOME") + "/bin/epochlog", "cluster", command, "--node-id=" + brokerId).inheritIO().start();
        if (process.waitFor() != 0) {
            throw new IOException("cluster " + command + " failed with exitCode=" + process.exitValue());
        }
    }

    static void reportStep(String name, long startMs) throws Exception {
        long waitStartMs = System.currentTimeMillis();
        while ((OWNED_COUNT.get() != PARTITION_COUNT || JOINING_COUNT.get() > 0 || DISCONNECTED_COUNT.get() > 0
                        || System.currentTimeMillis() - Math.max(waitStartMs, lastChangeMs) < 7000)
                && System.currentTimeMillis() - waitStartMs < 70_000) {
            Thread.sleep(100);
        }
        sampleGroupThreads();
        System.out.printf("== %s: last change after %d ms, owned=%d joining=%d%n",
                name, Math.max(0, lastChangeMs - startMs), OWNED_COUNT.get(), JOINING_COUNT.get());
        for (String key : SAMPLES.keySet()) {
            long[] values = SAMPLES.remove(key).stream().mapToLong(value -> value).sorted().toArray();
            System.out.printf("  %-32s count=%-7d p50=%-6d p99=%-6d max=%d%n",
                    key, values.length, values[values.length / 2], values[values.length * 99 / 100], values[values.length - 1]);
        }
    }

    static void addSample(String name, long value) {
        SAMPLES.computeIfAbsent(name, _ -> new ConcurrentLinkedQueue<>()).add(value);
    }

    static TopicPartition toPartition(int index) {
        return new TopicPartition(TOPICS.get(index / 3333), index % 3333);
    }

    @SuppressWarnings("unchecked")
    static <T extends ApiMessage> T sendRequest(Socket socket, ApiMessage request, int version) throws IOException {
        ApiKeys key = ApiKeys.forId(request.apiKey());
        var headerData = new RequestHeaderData().setRequestApiKey(key.id).setRequestApiVersion((short) version).setClientId("member");
        ByteBuffer header = MessageUtil.toByteBufferAccessor(headerData, key.requestHeaderVersion((short) version)).buffer();
        ByteBuffer body = MessageUtil.toByteBufferAccessor(request, (short) version).buffer();
        int size = header.remaining() + body.remaining();
        socket.getOutputStream().write(ByteBuffer.allocate(4 + size).putInt(size).put(header).put(body).array());
        DataInputStream input = new DataInputStream(socket.getInputStream());
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        var reader = new ByteBufferAccessor(ByteBuffer.wrap(bytes));
        new ResponseHeaderData().read(reader, key.responseHeaderVersion((short) version));
        ApiMessage response = key.messageType.newResponse();
        response.read(reader, (short) version);
        return (T) response;
    }

    static final class Member {
        final Thread thread;
        final String instanceId;
        final CompletableFuture<Void> exit = new CompletableFuture<>();
        final ConsumerPartitionAssignor assignor = protocol.equals("range") ? new RangeAssignor() : new CooperativeStickyAssignor();
        volatile boolean stopRequested;
        Socket socket;
        String memberId = protocol.equals("consumer") ? Uuid.randomUuid().toString() : "";
        Set<Integer> owned = Set.of();
        int epoch;
        boolean changePending = true;
        boolean joined;
        long coordinatorLossMs;
        long nextHeartbeatMs;
        long nextCommitMs;

        Member(int index, Member predecessor, long delayMs) {
            instanceId = hasStaticMembers ? "instance-" + index : null;
            JOINING_COUNT.incrementAndGet();
            thread = Thread.ofVirtual().start(() -> {
                if (predecessor != null) {
                    predecessor.exit.join();
                }
                runMember(delayMs);
                exit.complete(null);
            });
        }

        void runMember(long delayMs) {
            LockSupport.parkNanos(delayMs * 1_000_000);
            nextCommitMs = System.currentTimeMillis() + ThreadLocalRandom.current().nextInt(5000);
            for (long backoffMs = 100; ; ) {
                try {
                    connectToCoordinator();
                    if (stopRequested) {
                        leaveGroup();
                        DISCONNECTED_COUNT.addAndGet(coordinatorLossMs > 0 ? -1 : 0);
                        return;
                    }
                    if (changePending || System.currentTimeMillis() >= nextHeartbeatMs) {
                        if (protocol.equals("consumer")) {
                            sendConsumerHeartbeat();
                        } else {
                            sendClassicHeartbeat();
                        }
                    }
                    if (!changePending && System.currentTimeMillis() >= nextCommitMs) {
                        commitOffsets();
                    }
                    if (coordinatorLossMs > 0) {
                        addSample("without_coordinator_ms", System.currentTimeMillis() - coordinatorLossMs);
                        DISCONNECTED_COUNT.decrementAndGet();
                    }
                    coordinatorLossMs = 0;
                    backoffMs = 100;
                    if (!changePending && !stopRequested) {
                        LockSupport.parkUntil(Math.min(nextHeartbeatMs, nextCommitMs));
                    }
                } catch (IOException e) {
                    addSample("failure " + e.getMessage(), 0);
                    boolean loading = Errors.COORDINATOR_LOAD_IN_PROGRESS.name().equals(e.getMessage());
                    try (Socket _ = loading ? null : socket) {
                        socket = loading ? socket : null;
                    } catch (IOException _) {
                        // The socket is discarded either way.
                    }
                    if (coordinatorLossMs == 0) {
                        coordinatorLossMs = System.currentTimeMillis();
                        DISCONNECTED_COUNT.incrementAndGet();
                    } else {
                        LockSupport.parkNanos(backoffMs * 1_000_000);
                        backoffMs = Math.min(1000, 2 * backoffMs);
                    }
                }
            }
        }

        void connectToCoordinator() throws IOException {
            if (socket == null) {
                FindCoordinatorResponseData response;
                try (Socket bootstrap = new Socket("127.0.0.1", BASE_PORT + ThreadLocalRandom.current().nextInt(BROKER_COUNT))) {
                    bootstrap.setSoLinger(true, 0);
                    response = sendRequest(bootstrap, new FindCoordinatorRequestData().setKey(GROUP_ID), 3);
                }
                checkError(response.errorCode());
                socket = new Socket(response.host(), response.port());
                coordinatorId = response.nodeId();
            }
        }

        /** Returns whether there is no error, and throws if the coordinator must be found again. */
        boolean checkError(short code) throws IOException {
            Errors error = Errors.forCode(code);
            switch (error) {
                case NONE, MEMBER_ID_REQUIRED, REBALANCE_IN_PROGRESS -> {}
                case NOT_COORDINATOR, COORDINATOR_NOT_AVAILABLE, COORDINATOR_LOAD_IN_PROGRESS -> throw new IOException(error.name());
                case UNKNOWN_MEMBER_ID, FENCED_MEMBER_EPOCH -> {
                    addSample(error.name(), 0);
                    setOwned(Set.of());
                    epoch = 0;
                    memberId = protocol.equals("consumer") ? memberId : "";
                    changePending = true;
                }
                default -> {
                    addSample(error.name(), 0);
                    LockSupport.parkNanos(100_000_000);
                }
            }
            return error == Errors.NONE;
        }

        void sendConsumerHeartbeat() throws IOException {
            var request = new ConsumerGroupHeartbeatRequestData()
                    .setGroupId(GROUP_ID).setMemberId(memberId).setMemberEpoch(epoch).setInstanceId(instanceId);
            if (epoch == 0) {
                request.setRebalanceTimeoutMs(300_000).setSubscribedTopicNames(TOPICS);
            }
            if (changePending || coordinatorLossMs > 0) {
                request.setTopicPartitions(owned.stream().map(index -> index / 3333).distinct()
                        .map(topic -> new ConsumerGroupHeartbeatRequestData.TopicPartitions().setTopicId(TOPIC_IDS.get(topic))
                                .setPartitions(owned.stream().filter(i -> i / 3333 == topic).map(i -> i % 3333).toList()))
                        .toList());
            }
            long startMs = System.currentTimeMillis();
            ConsumerGroupHeartbeatResponseData response = sendRequest(socket, request, 1);
            addSample("heartbeat_ms", System.currentTimeMillis() - startMs);
            if (checkError(response.errorCode())) {
                epoch = response.memberEpoch();
                nextHeartbeatMs = System.currentTimeMillis() + response.heartbeatIntervalMs();
                Set<Integer> assigned = response.assignment() == null ? owned : new HashSet<>();
                if (response.assignment() != null) {
                    response.assignment().topicPartitions().forEach(topic ->
                            topic.partitions().forEach(index -> assigned.add(TOPIC_IDS.indexOf(topic.topicId()) * 3333 + index)));
                }
                changePending = !assigned.equals(owned);
                setOwned(assigned);
                setJoined(true);
            }
        }

        void sendClassicHeartbeat() throws IOException {
            if (!changePending) {
                long startMs = System.currentTimeMillis();
                HeartbeatResponseData response = sendRequest(socket, new HeartbeatRequestData()
                        .setGroupId(GROUP_ID).setMemberId(memberId).setGenerationId(epoch).setGroupInstanceId(instanceId), 4);
                addSample("heartbeat_ms", System.currentTimeMillis() - startMs);
                changePending = !checkError(response.errorCode());
            } else {
                joinClassicGroup();
            }
            nextHeartbeatMs = System.currentTimeMillis() + 3000;
        }

        void joinClassicGroup() throws IOException {
            setJoined(false);
            if (protocol.equals("range")) {
                setOwned(Set.of());
            }
            var subscription = new Subscription(TOPICS, null, owned.stream().map(LargeGroup::toPartition).toList(), epoch, Optional.empty());
            var join = new JoinGroupRequestData().setGroupId(GROUP_ID).setMemberId(memberId).setGroupInstanceId(instanceId)
                    .setSessionTimeoutMs(45_000).setRebalanceTimeoutMs(300_000).setProtocolType("consumer");
            join.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                    .setName(protocol).setMetadata(ConsumerProtocol.serializeSubscription(subscription).array()));
            JoinGroupResponseData joinResponse = sendRequest(socket, join, 9);
            memberId = joinResponse.memberId().isEmpty() ? memberId : joinResponse.memberId();
            if (!checkError(joinResponse.errorCode())) {
                return;
            }
            epoch = joinResponse.generationId();
            var sync = new SyncGroupRequestData().setGroupId(GROUP_ID).setMemberId(memberId).setGroupInstanceId(instanceId)
                    .setGenerationId(epoch).setProtocolType("consumer").setProtocolName(protocol);
            if (joinResponse.leader().equals(memberId) && !joinResponse.skipAssignment()) {
                long startMs = System.currentTimeMillis();
                Map<String, Subscription> subscriptions = new HashMap<>();
                for (var member : joinResponse.members()) {
                    subscriptions.put(member.memberId(), ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(member.metadata())));
                    subscriptions.get(member.memberId()).setGroupInstanceId(Optional.ofNullable(member.groupInstanceId()));
                }
                var assignments = assignor.assign(cluster, new GroupSubscription(subscriptions)).groupAssignment();
                assignments.forEach((id, assignment) -> sync.assignments().add(new SyncGroupRequestData.SyncGroupRequestAssignment()
                        .setMemberId(id).setAssignment(ConsumerProtocol.serializeAssignment(assignment).array())));
                addSample("assignor_ms", System.currentTimeMillis() - startMs);
                addSample("members_without_partitions", assignments.values().stream().filter(a -> a.partitions().isEmpty()).count());
            }
            SyncGroupResponseData response = sendRequest(socket, sync, 5);
            if (checkError(response.errorCode())) {
                Set<Integer> assigned = new HashSet<>();
                ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment())).partitions()
                        .forEach(partition -> assigned.add(TOPICS.indexOf(partition.topic()) * 3333 + partition.partition()));
                changePending = !assigned.containsAll(owned);
                setOwned(assigned);
                setJoined(true);
            }
        }

        void commitOffsets() throws IOException {
            var request = new OffsetCommitRequestData()
                    .setGroupId(GROUP_ID).setMemberId(memberId).setGenerationIdOrMemberEpoch(epoch).setGroupInstanceId(instanceId);
            owned.stream().map(index -> index / 3333).distinct().forEach(topic -> request.topics().add(
                    new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(TOPICS.get(topic)).setPartitions(owned.stream()
                            .filter(index -> index / 3333 == topic)
                            .map(index -> new OffsetCommitRequestData.OffsetCommitRequestPartition().setPartitionIndex(index % 3333))
                            .toList())));
            if (!owned.isEmpty()) {
                long startMs = System.currentTimeMillis();
                OffsetCommitResponseData response = sendRequest(socket, request, 9);
                addSample("commit_ms", System.currentTimeMillis() - startMs);
                addSample("topics_per_member", request.topics().size());
                checkError(response.topics().getFirst().partitions().getFirst().errorCode());
            }
            nextCommitMs = System.currentTimeMillis() + 5000;
        }

        void leaveGroup() throws IOException {
            setOwned(Set.of());
            setJoined(true);
            if (protocol.equals("consumer")) {
                sendRequest(socket, new ConsumerGroupHeartbeatRequestData()
                        .setGroupId(GROUP_ID).setMemberId(memberId).setInstanceId(instanceId).setMemberEpoch(-1), 1);
            } else if (!hasStaticMembers) {
                sendRequest(socket, new LeaveGroupRequestData().setGroupId(GROUP_ID).setMemberId(memberId), 2);
            }
            socket.close();
        }

        void setJoined(boolean value) {
            JOINING_COUNT.addAndGet(value == joined ? 0 : value ? -1 : 1);
            joined = value;
        }

        void setOwned(Set<Integer> assigned) {
            long nowMs = System.currentTimeMillis();
            if (assigned.equals(owned)) {
                return;
            }
            owned.stream().filter(index -> !assigned.contains(index)).forEach(index -> {
                RELEASE_TIMES_MS.set(index, nowMs);
                OWNER_COUNTS.decrementAndGet(index);
            });
            assigned.stream().filter(index -> !owned.contains(index)).forEach(index -> {
                if (OWNER_COUNTS.incrementAndGet(index) > 1) {
                    addSample("ERROR partition with two owners", index);
                } else if (RELEASE_TIMES_MS.get(index) > 0) {
                    addSample("partition_unowned_ms", nowMs - RELEASE_TIMES_MS.get(index));
                }
            });
            OWNED_COUNT.addAndGet(assigned.size() - owned.size());
            owned = assigned;
            lastChangeMs = nowMs;
        }
    }
}
