package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Breaks the rules of requests that span shards. Their faults need an exact stall or a full mailbox, so scenarios detect them. */
final class ShardRoutingMutationTest {
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Arrays.stream(RoutingMutation.values())
                    .collect(Collectors.toMap(Enum::name, mutation -> List.of(mutation.patch))));

    /** One broken rule each, with the method of {@code ShardRoutingTest} that must detect it. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum RoutingMutation {
        CONNECTION_IDS_COLLIDE(
                "copyOnAnotherShardsConnectionIsNoRetry",
                Patch.replaceCall(
                        "kafka.session.ClientState#renewConnectionId -> allocateConnectionId",
                        (code, _) -> code.pop().lconst_1())),
        MOVE_FORGETS_RETRY_ORDER(
                "retriableErrorExtendsToTheBatchAfterAMove",
                Patch.replaceCall(
                        "kafka.produce.ProduceHandler#exportState -> getConnectionId",
                        (code, _) -> code.pop().lconst_0())),
        CACHE_IS_READ_BY_ANOTHER_SHARD(
                "recordsForAStalledShardSurviveTheirEvictionFromTheCache",
                Patch.redirectCall("kafka.codec.CopiedFetchResult#<init> -> copyRecords", "referToRecords")),
        FORWARDED_BATCH_STAYS_IN_READ_BUFFER(
                "responsesKeepTheirOrderWhileOneShardIsStalled",
                Patch.replaceCall(
                        "kafka.produce.ProduceOperation$BatchAppend#routeBatch -> copyBatch",
                        (code, _) -> code.invokevirtual(
                                ClassDesc.of("java.nio.ByteBuffer"),
                                "duplicate",
                                MethodTypeDesc.of(ClassDesc.of("java.nio.ByteBuffer"))))),
        FULL_MAILBOX_DOES_NOT_PAUSE(
                "fullMailboxPausesReadingAndKeepsEveryBatchInOrder",
                Patch.overrideResult("kafka.session.ShardRouter#submitWork -> isFull", false)),
        FULL_MAILBOX_DROPS_BATCHES(
                "fullMailboxPausesReadingAndKeepsEveryBatchInOrder",
                Patch.redirectCall("kafka.session.ShardRouter#executeOn -> execute", "executeUnlessFull"));

        final String methodName;
        final Patch patch;

        RoutingMutation(String methodName, Patch patch) {
            this.methodName = methodName;
            this.patch = patch;
        }
    }

    @ParameterizedTest
    @EnumSource(RoutingMutation.class)
    void scenarioDetectsMutation(RoutingMutation mutation) throws ReflectiveOperationException {
        assertThatThrownBy(ScenarioMethods.prepareMethod(
                        MUTANTS,
                        mutation.name(),
                        "io.epochlog.simulator.scenario.ShardRoutingTest",
                        mutation.methodName))
                .hasCauseInstanceOf(AssertionError.class);
    }
}
