package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes the messages of live sessions. A broker may only close the connection: the simulation fails on any exception
 * other than MalformedDataException. A changed message can be valid, and so stall a follower, but never corrupt a log.
 */
final class SessionFuzzTest {
    private static final int SEED_COUNT = Integer.getInteger("fuzz.seeds", 400);
    private static final String LEADER_DIAGRAM = "1:[0,10) 3:[10,20) 4:[20,20) 5:[20,30)";

    @ParameterizedTest(name = "towardsLeader={0}")
    @ValueSource(booleans = {true, false})
    void changedMessagesNeverCorruptALog(boolean towardsLeader) {
        Map<String, Integer> firstSeedsByFailure = new TreeMap<>();
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            try {
                runSeed(seed, towardsLeader);
            } catch (AssertionError | RuntimeException e) {
                Throwable cause = e.getCause() == null ? e : e.getCause();
                firstSeedsByFailure.putIfAbsent(
                        cause.toString().replaceAll("-?\\d+", "N")
                                + Arrays.stream(cause.getStackTrace()).limit(6).toList(),
                        seed);
            }
        }
        assertThat(firstSeedsByFailure).isEmpty();
    }

    /** B truncates in several rounds, C installs a snapshot, and both then follow new writes. */
    private static void runSeed(long seed, boolean towardsLeader) {
        ScriptedScenario scenario = new ScriptedScenario(seed, 1);
        RandomGenerator random = scenario.simulation.getRandom();
        scenario.setRecordsPerBatch(5);
        scenario.setLookupEpochCount(random.nextInt(1, 4));
        scenario.startBroker(A, LEADER_DIAGRAM, 10);
        scenario.startBroker(B, random.nextBoolean() ? "1:[0,10) 2:[10,25)" : "1:[0,20)", 5);
        scenario.startBrokers(C);
        scenario.getLog(A).advanceLogStart(5);
        var leaderBatches = scenario.readBatches(A);
        MessageMutator mutator = new MessageMutator(random);
        for (int followerId : List.of(B, C)) {
            if (towardsLeader) {
                scenario.getProxy(followerId).editRequests(mutator::mutateMessage);
            } else {
                scenario.getProxy(followerId).editResponses(mutator::mutateMessage);
            }
        }

        scenario.electLeader(6, A, B, C);
        for (int batchCount = 0; batchCount < 8; batchCount++) {
            scenario.sendRecords(A, 5);
            scenario.runForMs(120);
        }

        // A restart replays what the sessions wrote, and fails if it finds damage.
        List.of(A, B, C).forEach(scenario::stopBroker);
        scenario.startBrokers(A, B, C);
        assertThat(scenario.readBatches(A))
                .startsWith(leaderBatches.toArray(org.apache.kafka.common.record.internal.RecordBatch[]::new));
        for (int followerId : List.of(B, C)) {
            for (var batch : scenario.readBatches(followerId)) {
                assertThat(batch.baseOffset() % 5).isZero();
            }
        }
    }

    /** Flips bits, changes small numbers, cuts, extends and replays messages. */
    private static final class MessageMutator {
        private final RandomGenerator random;
        private final List<byte[]> earlierMessages = new ArrayList<>();

        MessageMutator(RandomGenerator random) {
            this.random = random;
        }

        ByteBuffer mutateMessage(ByteBuffer message) {
            byte[] bytes = new byte[message.remaining()];
            message.get(bytes);
            earlierMessages.add(bytes.clone());
            // The fields of a message surround its batches, so the first and the last bytes are changed most often.
            int distance = random.nextInt(random.nextBoolean() ? bytes.length : Math.min(bytes.length, 12));
            int index = random.nextBoolean() ? distance : bytes.length - 1 - distance;
            switch (random.nextInt(24)) {
                case 0, 1 -> bytes[index] = (byte) (bytes[index] ^ (1 << random.nextInt(8)));
                case 2, 3 -> bytes[index] = (byte) (bytes[index] + random.nextInt(-8, 9));
                case 4 -> bytes[index] = (byte) random.nextInt(256);
                case 5 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 8));
                case 6 ->
                    bytes = earlierMessages
                            .get(random.nextInt(earlierMessages.size()))
                            .clone();
                default -> {}
            }
            return ByteBuffer.wrap(bytes);
        }
    }
}
