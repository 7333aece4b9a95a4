package io.epochlog.bench.client.light;

import io.epochlog.bench.client.ClientPool;
import io.epochlog.bench.client.ClientProperties;
import io.epochlog.bench.client.ConsumerTask;
import io.epochlog.bench.client.ProducerTask;
import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.workload.Workload;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;

/**
 * Clients that send the same requests over the same connections as the Java clients, from a few event loops. Each
 * client belongs to one event loop. Epoll is required for its sub-millisecond timers: a coarser tick would merge
 * records that a stock producer sends separately.
 */
public final class LightClientPool implements ClientPool {
    /** Sends plus deliveries per second and event loop. Each is about one request, measured at up to 90 us of CPU. */
    private static final int EVENT_RATE_PER_THREAD = 8000;

    /**
     * Limits the consumers' Metadata responses in flight to 64 MB per event loop. The 50 GB that a fleet's consumers request
     * at their start would otherwise exceed the kernel's TCP memory, and it would drop segments of all connections.
     */
    private static final int METADATA_PARTITIONS_PER_THREAD = 1_500_000;

    private static final int CLIENTS_PER_THREAD = 2000;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Set<String> SUPPORTED_PRODUCER_PROPERTIES = Set.of(
            "linger.ms",
            "compression.type",
            "batch.size",
            "buffer.memory",
            "max.request.size",
            "max.in.flight.requests.per.connection");
    private static final Set<String> SUPPORTED_CONSUMER_PROPERTIES = Set.of(
            "group.protocol",
            "group.remote.assignor",
            "fetch.min.bytes",
            "fetch.max.bytes",
            "fetch.max.wait.ms",
            "max.partition.fetch.bytes",
            "max.poll.interval.ms");

    private final RunContext context;
    private final ProducerConfig producerConfig;
    private final ConsumerConfig consumerConfig;
    private final MetadataCache metadataCache = new MetadataCache();
    private final EventLoopGroup eventLoops;
    private final Semaphore metadataPermits;
    private final List<LightClient> clients = new ArrayList<>();

    /** {@code cpuCount} is this process's share of the CPUs. */
    public LightClientPool(RunContext context, int shardCount, int cpuCount) {
        this.context = context;
        Workload workload = context.workload();
        checkSupported(workload);
        try {
            producerConfig = new ProducerConfig(ClientProperties.createForProducer(context, 0));
            consumerConfig = new ConsumerConfig(ClientProperties.createForConsumer(context, 0, 0));
        } catch (KafkaException e) {
            throw new BenchException("invalid client properties", e);
        }
        Workload.Topology topology = workload.topology();
        Workload.Burst burst = workload.traffic().burst();
        // A burst of several seconds is a sustained rate for the event loops.
        double peakRate = workload.getFinalRate()
                * (burst != null && burst.lengthSeconds() >= Workload.Schedule.WINDOW_SECONDS ? burst.multiplier() : 1);
        double threadsForRate = peakRate * (1 + topology.groupCount()) / EVENT_RATE_PER_THREAD;
        double threadsForClients = (double) topology.consumerCount() * topology.groupCount() / CLIENTS_PER_THREAD;
        double threadsForBytes = peakRate * workload.traffic().getMaxValueSize() * (1 + topology.groupCount()) / 2e8;
        double threadCount =
                Math.ceil(Math.max(Math.max(threadsForRate, threadsForBytes), threadsForClients) / shardCount);
        int eventLoopCount = (int) Math.min(Math.max(2, threadCount), cpuCount);
        metadataPermits = new Semaphore(Math.clamp(
                (long) eventLoopCount
                        * topology.topicCount()
                        * Math.ceilDiv(METADATA_PARTITIONS_PER_THREAD, topology.partitionCount()),
                1,
                Integer.MAX_VALUE));
        eventLoops = new MultiThreadIoEventLoopGroup(
                eventLoopCount, new DefaultThreadFactory("bench-light", true), EpollIoHandler.newFactory());
    }

    /** Rejects client properties that the light clients would ignore. */
    public static void checkSupported(Workload workload) {
        Workload.ClientSettings settings = workload.clients();
        checkProperties("producer.", settings.producerProperties(), SUPPORTED_PRODUCER_PROPERTIES);
        checkProperties("consumer.", settings.consumerProperties(), SUPPORTED_CONSUMER_PROPERTIES);
    }

    @Override
    public void startProducers(List<ProducerTask> tasks) {
        for (ProducerTask task : tasks) {
            ClientNetwork network = new ClientNetwork(
                    context,
                    eventLoops.next(),
                    NetworkSettings.read(producerConfig),
                    "producer-" + task.getProducerIndex());
            startClient(new LightProducer(network, metadataCache, producerConfig, task));
        }
    }

    @Override
    public void startConsumers(List<ConsumerTask> tasks) {
        for (ConsumerTask task : tasks) {
            String clientId = "consumer-" + task.getGroupIndex() + "-" + task.getConsumerIndex();
            ClientNetwork network =
                    new ClientNetwork(context, eventLoops.next(), NetworkSettings.read(consumerConfig), clientId);
            startClient(new LightConsumer(network, metadataCache, metadataPermits, consumerConfig, task));
        }
    }

    /** Omits the clients of an event loop that does not answer within a second. */
    @Override
    public List<String> describeDelays() {
        DelayReport report = new DelayReport();
        CompletableFuture<?>[] tasks = clients.stream()
                .map(client -> CompletableFuture.runAsync(
                        () -> client.reportDelays(report), client.getNetwork().getEventLoop()))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(tasks)
                .completeOnTimeout(null, 1, TimeUnit.SECONDS)
                .join();
        return report.formatLines();
    }

    @Override
    public void close() {
        CompletableFuture<?>[] stops = clients.stream()
                .map(client -> CompletableFuture.completedFuture(client)
                        .thenComposeAsync(LightClient::stop, client.getNetwork().getEventLoop()))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(stops)
                .completeOnTimeout(null, CLOSE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
        eventLoops
                .shutdownGracefully(0, CLOSE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .syncUninterruptibly();
    }

    private void startClient(LightClient client) {
        clients.add(client);
        client.getNetwork().getEventLoop().execute(() -> client.getNetwork().start(client::poll));
    }

    private static void checkProperties(String prefix, Map<String, String> properties, Set<String> supported) {
        for (String name : properties.keySet()) {
            if (!supported.contains(name) && !NetworkSettings.PROPERTY_NAMES.contains(name)) {
                throw new BenchException("light clients do not implement " + prefix + name + "; use --clients stock");
            }
        }
    }
}
