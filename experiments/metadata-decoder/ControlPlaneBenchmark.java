import io.epochlog.controller.admin.*;
import io.epochlog.controller.balance.*;
import io.epochlog.controller.common.*;
import io.epochlog.controller.election.*;
import io.epochlog.controller.health.*;
import io.epochlog.controller.membership.*;
import io.epochlog.controller.placement.*;
import io.epochlog.controller.publish.*;
import io.epochlog.controller.protocol.*;
import io.epochlog.controller.state.*;
import io.epochlog.metadata.*;
import io.epochlog.metadata.disk.*;
import io.epochlog.metadata.control.*;
import io.epochlog.runtime.*;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.server.disk.FileDisk;
import io.epochlog.testkit.InMemoryMetrics;
import java.lang.management.ManagementFactory;
import java.lang.reflect.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.IntStream;

/**
 * Thread CPU time of the production classes of a controller and of one broker, without network or replicas, at 444 partitions
 * per broker in three racks. It runs with the classes from before and after the decoder thread. Run it in a checkout:
 * java -Xmx3g -cp "cli/target/lib/*" ControlPlaneBenchmark.java BROKER_COUNT EMPTY_DIRECTORY
 */
public final class ControlPlaneBenchmark {
    static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    final Map<String, long[]> costs = new LinkedHashMap<>();
    final ControllerState state = new ControllerState();
    final DeltaLog deltaLog = new DeltaLog(Long.MAX_VALUE);
    final FailureDetector detector;
    final LeaderElections elections;
    final BrokerMembership membership;
    final ProposalHandler proposals;
    final FirstOffsets firstOffsets;
    final Object store;
    final Object replica;
    final Object lineages;
    final Object completion;
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    final Object responseCache = createObject("io.epochlog.kafka.metadata.TopicMetadataCache");
    final int brokerCount;
    long stateRecordCount;
    MetadataImage brokerImage = MetadataImage.EMPTY;
    long entryIndex;

    ControlPlaneBenchmark(int brokerCount, Path directory) {
        this.brokerCount = brokerCount;
        var runtime = new NodeRuntime(1, new UUID(0, 1), createLoop("state"), this::createLoop, FileDisk.lockDirectory(directory),
                null, null, new SplittableRandom(1), new InMemoryMetrics());
        ControllerMetrics metrics = new ControllerMetrics(runtime.metrics());
        ExitEvidence exits = new ExitEvidence();
        detector = new FailureDetector(runtime, ControllerSettings.DEFAULTS.failureDetection(), () -> state, exits, () -> {});
        elections = new LeaderElections(metrics, detector::isSuspect, detector::isDiskFull);
        Reassignments reassignments = new Reassignments(metrics, elections, _ -> false, (_, _) -> false);
        membership = new BrokerMembership(metrics, detector, exits, elections, reassignments);
        firstOffsets = new FirstOffsets(detector::getObservedMs);
        proposals = new ProposalHandler(metrics, 64, elections, new RecoveryElections(elections, () -> 0), reassignments, detector, firstOffsets);
        String prefix = "io.epochlog.controller.client.";
        store = createObject(prefix + "MetadataStore", runtime, (Runnable) () -> {});
        if (getClass().getClassLoader().getResource(prefix.replace('.', '/') + "DecoderQueue.class") == null) {
            completion = null;
            lineages = createObject("io.epochlog.broker.ObservedLineages", runtime, createLoop("lineages"));
            replica = createObject(prefix + "MetadataReplica", store, (Consumer<MetadataUpdate>) update -> {
                callMethod(lineages, "applyUpdate", update);
                handleUpdate(update);
            });
            return;
        }
        EventLoop lineageLoop = createLoop("decoder (lineages)");
        completion = createObject(prefix + "DecoderQueue$Completion", (Runnable) () -> {}, (Consumer<RuntimeException>) e -> { throw e; });
        lineages = createObject("io.epochlog.broker.ObservedLineages", runtime, lineageLoop, 10_000_000);
        Object decoder = createObject(prefix + "DecoderQueue", runtime.loop(), createLoop("decoder"));
        replica = createObject(prefix + "MetadataReplica", 1, store, decoder, (Consumer<Object>) change -> {
            lineageLoop.execute(() -> callMethod(lineages, "applyUpdate", callMethod(change, "completeUpdate")));
            handleUpdate((MetadataUpdate) callMethod(change, "localUpdate"));
        });
    }

    /** All loops share the calling thread, and ignore timers. */
    EventLoop createLoop(String name) {
        return (EventLoop) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {EventLoop.class}, (_, method, arguments) -> {
            if (method.getName().equals("execute")) {
                tasks.add(() -> measureCost(name + " thread", () -> { ((Runnable) arguments[0]).run(); return null; }));
            }
            return method.getReturnType() == long.class ? (Object) 0L : null;
        });
    }

    /** The cache of Metadata responses, and one pass for each of the five other listeners that read the records. */
    void handleUpdate(MetadataUpdate update) {
        brokerImage = update.image();
        callMethod(responseCache, "handleMetadataUpdate", update);
        for (int pass = 0; pass < 5; pass++) {
            for (MetadataRecord record : update.records()) {
                if (record instanceof MetadataRecord.PutPartition put && (pass > 0 || put.state().replicas().contains(1))) {
                    stateRecordCount += pass == 1 ? 1 : 0;
                }
            }
        }
    }

    void receiveMessage(String methodName, Supplier<Object> argument) {
        measureCost("state thread", () -> completion == null
                ? callMethod(replica, methodName, argument.get()) : callMethod(replica, methodName, argument.get(), completion));
        runTasks();
        callMethod(store, "runTick");
        runTasks();
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    public static void main(String[] arguments) {
        new ControlPlaneBenchmark(Integer.parseInt(arguments[0]), Path.of(arguments[1])).runScenarios();
    }

    void runScenarios() {
        commitEntry(batch -> {
            batch.changeImage(new MetadataRecord.SetClusterId(new UUID(1, 1)));
            batch.changeImage(new MetadataRecord.SetFeatureVersion(FeatureVersion.LATEST));
        });
        IntStream.range(0, brokerCount).forEach(this::registerBroker);
        SplittableRandom random = new SplittableRandom(1);
        var topics = new TopicOperations(ControllerSettings.DEFAULTS.limits(), s -> new ReplicaPlacer(s, 16, random), (_, _) -> false, elections, firstOffsets);
        for (int index = 0; index < Math.round(brokerCount * 444 / 3333.0); index++) {
            var request = new ControllerRequest.CreateTopic(
                    new UUID(random.nextLong(), random.nextLong()), "t" + index, 3333, 3, List.of(), Map.of(), false);
            commitEntry(batch -> batch.runAtomically(() -> topics.createTopic(batch, request)));
        }
        settlePartitions();
        costs.clear();
        receiveMessage("applySnapshot", state::getImage);
        deltaLog.clearDeltas();
        printCosts("publication of a snapshot");
        for (int round = 0; round <= 30; round++) { // The first 30 rounds compile the code.
            failAndRestart(List.of(round), round == 30);
        }
        failAndRestart(IntStream.range(0, brokerCount).filter(id -> id % 3 == 0).boxed().toList(), true);
    }

    void failAndRestart(List<Integer> brokerIds, boolean printed) {
        costs.clear();
        brokerIds.forEach(id -> detector.recordStopping(state.getImage().findBroker(id).identity()));
        for (boolean[] pending = {true}; pending[0]; ) {
            commitEntry(batch -> pending[0] = membership.updateLiveness(batch, ControllerSettings.DEFAULTS.batchRecordLimit()));
        }
        costs.put("controller: elections", costs.remove("controller: other entries"));
        settlePartitions();
        applyDeltas("failure of " + brokerIds.size(), printed);
        if (brokerIds.size() > 1) {
            return;
        }
        brokerIds.forEach(this::registerBroker);
        settlePartitions();
        for (int brokerId : brokerIds) {
            commitEntry(batch -> state.getPartitionIndex().getLoad(brokerId).partitions().stream()
                    .filter(id -> batch.getPartition(id).replicas().getFirst() == brokerId)
                    .forEach(id -> elections.moveLeadership(batch, id, candidate -> candidate == brokerId)));
        }
        settlePartitions();
        applyDeltas("return of " + brokerIds.size(), printed);
    }

    /** Applies the deltas as a lagging broker receives them, in messages of up to 1 MiB. */
    void applyDeltas(String title, boolean printed) {
        stateRecordCount = 0;
        while (brokerImage.getIndex() < state.getImage().getIndex()) {
            var message = new ControllerMessage.Deltas(deltaLog.listDeltasAfter(brokerImage.getIndex()));
            receiveMessage("applyDeltas", () -> completion == null ? message.deltas() : callMethod(message, "copyDeltas"));
        }
        if (printed && !brokerImage.toRecords().equals(state.getImage().toRecords())) {
            throw new AssertionError("the broker's image differs from the controller's");
        }
        measureCost("next Metadata response, 12 topics", () -> brokerImage.getTopics().stream().limit(12)
                .map(topic -> callMethod(responseCache, "getResponseTopic", brokerImage, topic, (short) 13)).toList());
        deltaLog.clearDeltas();
        if (printed) {
            printCosts(title + ": stateRecordCount=" + stateRecordCount + " lineageEntryCount=" + readField(lineages, "entryCount"));
        }
        costs.clear();
    }

    void registerBroker(int brokerId) {
        Endpoint endpoint = new Endpoint("broker" + brokerId, 9092);
        var report = new DiskReport(null, new UUID(1, brokerId), new WalPosition(entryIndex, 0), 0, false, List.of());
        var profile = new BrokerProfile(endpoint, endpoint, "rack" + brokerId % 3, endpoint.host());
        commitEntry(batch -> membership.registerBroker(
                batch, brokerId, new BrokerMessage.Register(new UUID(2, entryIndex), 1, 0, profile, report)));
    }

    /** Has each live leader start its new epochs, and change its other ISRs to the live replicas. */
    void settlePartitions() {
        for (BrokerState broker : state.getImage().getBrokers()) {
            List<PartitionProposal> pending = new ArrayList<>();
            for (PartitionId id : state.getPartitionIndex().getLoad(broker.identity().brokerId()).partitions()) {
                PartitionState partition = state.getImage().findPartition(id);
                if (!broker.identity().equals(partition.leader())) {
                    continue;
                }
                var isr = LeaderElections.listLiveIncarnations(state.getImage(), partition.replicas());
                LineageEntry last = partition.lastStart();
                if (!partition.isEpochStarted()) {
                    pending.add(new PartitionProposal.StartEpoch(id, partition.version(), last == null
                            ? new LineageEntry(partition.epoch(), 0, -1)
                            : new LineageEntry(partition.epoch(), last.startOffset() + (id.hashCode() * 0x9E3779B9 >>> 10), last.epoch()), isr));
                } else if (!Set.copyOf(isr).equals(Set.copyOf(partition.isr()))) {
                    pending.add(new PartitionProposal.ChangeIsr(id, partition.epoch(), partition.version(), isr));
                }
            }
            if (!pending.isEmpty()) {
                commitEntry(batch -> pending.forEach(proposal -> proposals.handleProposal(batch, broker.identity(), proposal)));
            }
        }
    }

    /** The steps of ControllerWarmUp.commitEntry. */
    void commitEntry(Consumer<WriteBatch> operation) {
        measureCost("controller: other entries", () -> {
            WriteBatch batch = new WriteBatch(state);
            operation.accept(batch);
            LogEntry entry = LogEntry.decodeEntry(
                    new LogEntry(entryIndex, batch.getRecords()).encodeEntry(batch.getImage().getFeatureVersion()));
            MetadataImage previous = state.getImage();
            state.replayRecords(++entryIndex, entry.records());
            if (state.getImage().getIndex() > previous.getIndex()) {
                deltaLog.appendDelta(previous, state.getImage(), entry.listImageRecords());
            }
            return null;
        });
    }

    <T> T measureCost(String name, Supplier<T> task) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        T result = task.get();
        long elapsedNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
        long[] cost = costs.computeIfAbsent(name, _ -> new long[3]);
        cost[0] += elapsedNanos;
        cost[1] = Math.max(cost[1], elapsedNanos);
        cost[2] += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        return result;
    }

    void printCosts(String title) {
        System.out.println("== brokers=" + brokerCount + " " + title);
        costs.forEach((name, cost) -> System.out.printf(
                "%-42s total_ms=%8.1f longest_ms=%7.1f allocated_mb=%6d%n", name, cost[0] / 1e6, cost[1] / 1e6, cost[2] >> 20));
    }

    static Object createObject(String className, Object... arguments) {
        try {
            Constructor<?> constructor = Class.forName(className).getDeclaredConstructors()[0];
            constructor.setAccessible(true);
            return constructor.newInstance(arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    static Object callMethod(Object target, String name, Object... arguments) {
        try {
            Method method = Arrays.stream(target.getClass().getDeclaredMethods()).filter(m -> m.getName().equals(name)).findAny().get();
            method.setAccessible(true);
            return method.invoke(target, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    static Object readField(Object target, String name) {
        try {
            Field field = target.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(target);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
