package io.epochlog.groups.group;

import io.epochlog.groups.OwnershipSimulation;
import io.epochlog.groups.SimulatedClassicConsumer;
import io.epochlog.groups.SimulatedConsumer;
import io.epochlog.groups.SimulatedKip848Consumer;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Under random restarts, subscription changes, migrations, lost messages and failovers, a partition never has two owners,
 * and each subscribed partition ends with one. Kafka draws classic member IDs itself, so a seed may need several runs to
 * reproduce a failure.
 */
class RandomOwnershipTest {
    private static final int ROUND_COUNT = 3;
    private static final int STEP_COUNT = 20;
    private static final List<String> TOPICS = List.of("charges-a", "charges-b", "refunds");
    private static final List<List<String>> SUBSCRIPTIONS = List.of(
            List.of("charges-a"),
            List.of("charges-b"),
            List.of("charges-a", "refunds"),
            List.of("charges-.*"),
            List.of(".*"));

    private OwnershipSimulation group;
    private RandomGenerator random;
    private boolean faultsEnabled;

    static LongStream listSeeds() {
        return LongStream.range(Long.getLong("groups.first.seed", 0), Long.getLong("groups.end.seed", 200));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsExactlyOneOwnerPerPartition(long seed) {
        group = new OwnershipSimulation(seed);
        random = group.random;
        group.addPartitions(TOPICS.getFirst(), 4);
        SimulatedConsumer[] consumersByHost = new SimulatedConsumer[random.nextInt(2, 5)];
        for (int round = 0; round < ROUND_COUNT; round++) {
            faultsEnabled = true;
            group.messageLossProbability = random.nextBoolean() ? 0.03 : 0;
            for (int step = 0; step < STEP_COUNT; step++) {
                runRandomStep(consumersByHost);
                group.runForMs(random.nextLong(random.nextBoolean() ? 300 : 8_000));
            }
            faultsEnabled = false;
            group.messageLossProbability = 0;
            group.assertExactlyOneOwnerAfterConvergence();
        }
    }

    private void runRandomStep(SimulatedConsumer[] consumersByHost) {
        int hostIndex = random.nextInt(consumersByHost.length);
        SimulatedConsumer consumer = consumersByHost[hostIndex];
        int action = random.nextInt(10);
        if (action == 0) {
            group.addPartitions(selectElement(TOPICS), 1);
        } else if (action <= 2) {
            group.fixture.failOver();
        } else if (consumer == null) {
            consumersByHost[hostIndex] = startConsumer(hostIndex);
        } else if (action <= 4) {
            consumer.subscription = selectElement(SUBSCRIPTIONS);
        } else {
            consumer.stopProcess(random.nextInt(8) > 0);
            group.runForMs(100);
            consumersByHost[hostIndex] = action <= 7 ? startConsumer(hostIndex) : null;
        }
    }

    private SimulatedConsumer startConsumer(int hostIndex) {
        String instanceId = random.nextInt(3) > 0 ? "host-" + hostIndex : null;
        SimulatedConsumer consumer;
        if (random.nextBoolean()) {
            consumer = new SimulatedKip848Consumer(group, instanceId, selectElement(SUBSCRIPTIONS));
        } else {
            SimulatedClassicConsumer classic =
                    new SimulatedClassicConsumer(group, instanceId, selectElement(SUBSCRIPTIONS));
            classic.cooperative = random.nextBoolean();
            classic.joinVersion = random.nextBoolean() ? 5 : 9;
            consumer = classic;
        }
        consumer.processingDelayMs = () -> random.nextLong(faultsEnabled && random.nextInt(4) == 0 ? 10_000 : 100);
        return group.startConsumer(consumer);
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
