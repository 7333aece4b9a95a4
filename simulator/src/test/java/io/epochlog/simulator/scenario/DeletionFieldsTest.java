package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.replication.protocol.LeaderMessage.EpochAnswer;
import io.epochlog.replication.protocol.LeaderMessage.PartitionData;
import io.epochlog.replication.protocol.LeaderMessage.Response;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A message with a valid checksum and a wrong field, as after a fault in the leader's memory, deletes no record. */
final class DeletionFieldsTest {
    private static final int VERSION = ProtocolVersions.SUPPORTED.max();
    private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);
    private static final List<EpochEntry> HISTORY = List.of(new EpochEntry(1, 0), new EpochEntry(2, 50));

    private final ScriptedScenario scenario = new ScriptedScenario();
    private boolean replaced;

    @ParameterizedTest(name = "logStartOffset={0}")
    @CsvSource({"32", "100", "4096", "-1"})
    void wrongLogStartIsNotApplied(long logStartOffset) {
        PartitionData data = new PartitionData(0, List.of(3), NO_BYTES, 100, logStartOffset, 0);

        replaceResponse(DeletionFieldsTest::hasData, new Response(List.of(), List.of(data), 0, 0, 0));

        assertNothingDeleted();
    }

    @ParameterizedTest(name = "epoch={0} offset={1}")
    @CsvSource({"2,68", "1,50", "-1,0"})
    void epochEndThatContradictsTheControllerIsRefused(int epoch, long offset) {
        LogPosition epochEnd = new LogPosition(epoch, offset);
        EpochAnswer answer = new EpochAnswer(0, List.of(epochEnd, epoch == 2 ? new LogPosition(1, 50) : epochEnd));

        replaceResponse(response -> !response.answers().isEmpty(), new Response(List.of(answer), List.of(), 0, 0, 0));

        assertNothingDeleted();
    }

    @ParameterizedTest
    @MethodSource("listInvalidSnapshots")
    void snapshotThatDoesNotContinueTheLogIsRefused(LogSnapshot snapshot) {
        replaceResponse(DeletionFieldsTest::hasData, encodeSnapshot(snapshot));

        assertNothingDeleted();
    }

    @Test
    void snapshotWithoutACauseInTheMetadataQuarantinesTheRecords() {
        replaceResponse(DeletionFieldsTest::hasData, encodeSnapshot(new LogSnapshot(500, HISTORY, NO_BYTES)));

        assertThat(scenario.getNode(B).getDisk().listFiles("quarantine")).isNotEmpty();
    }

    static Stream<LogSnapshot> listInvalidSnapshots() {
        return Stream.of(
                new LogSnapshot(500, List.of(), NO_BYTES),
                new LogSnapshot(500, List.of(new EpochEntry(1, 0), new EpochEntry(2, 51)), NO_BYTES),
                new LogSnapshot(500, List.of(HISTORY.get(0), HISTORY.get(1), new EpochEntry(9, 100)), NO_BYTES),
                new LogSnapshot(500, List.of(HISTORY.get(0), HISTORY.get(1), new EpochEntry(3, 20)), NO_BYTES),
                new LogSnapshot(500, HISTORY, ByteBuffer.allocate(7)));
    }

    private static boolean hasData(Response response) {
        return !response.partitions().isEmpty();
    }

    private static LeaderMessage encodeSnapshot(LogSnapshot snapshot) {
        return LeaderMessage.SnapshotPart.createPart(
                0, Codec.deriveFrom(LogSnapshot.class).encode(snapshot, VERSION), true);
    }

    /** Elects A, and gives B {@code replacement} instead of the first response that satisfies {@code condition}. */
    private void replaceResponse(Predicate<Response> condition, LeaderMessage replacement) {
        scenario.startBroker(A, "1:[0,50) 2:[50,100)", 100);
        scenario.startBroker(B, "1:[0,50) 2:[50,100)", 0);
        scenario.getProxy(B).editResponses(bytes -> {
            if (!replaced
                    && LeaderMessage.CODEC.decode(bytes, VERSION) instanceof Response response
                    && condition.test(response)) {
                replaced = true;
                return LeaderMessage.CODEC.encode(replacement, VERSION);
            }
            return bytes;
        });
        scenario.getProxy(B).holdResponses(A);
        scenario.electLeader(3, A, B);
        scenario.runForMs(50);
        scenario.getProxy(B).releaseResponses();
        scenario.runForMs(2_000);
        assertThat(replaced).isTrue();
    }

    private void assertNothingDeleted() {
        scenario.awaitLog("1:[0,50) 2:[50,100) 3:[100,100)", A, B);
        assertThat(scenario.getLog(B).getLogStartOffset()).isZero();
        assertThat(Stream.of("truncations_total", "log_snapshot_installs_total")
                        .map(scenario.getNode(B).getMetrics()::getCount))
                .containsOnly(0L);
    }
}
