package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.raft.common.FileRecord;
import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.ProofVersions;
import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.raft.common.RaftModels;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.raft.common.RecoveredState;
import io.epochlog.raft.common.RunIds;
import io.epochlog.raft.common.Snapshot;
import io.epochlog.raft.common.VoterId;
import io.epochlog.raft.peer.Envelope;
import io.epochlog.raft.peer.MessageConverter;
import io.epochlog.raft.peer.PeerMessage;
import io.epochlog.raft.peer.PeerMessage.Sequences;
import io.epochlog.raft.store.LogFile;
import io.epochlog.raft.store.SnapshotFile;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.testkit.SimulatedDisk;
import io.microraft.model.message.RaftMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParserFuzzTest {
    private static final QuorumConfig CONFIG = new QuorumConfig(
            1,
            new TreeMap<>(Map.of(1, new Endpoint("a", 1), 2, new Endpoint("b", 2), 3, new Endpoint("c", 3))),
            RaftSettings.DEFAULTS);
    private static final Membership MEMBERSHIP = Membership.createWithoutLearners(CONFIG.endpoints());
    private static final LogPosition BASE = new LogPosition(2, 10);
    private static final Sequences SEQUENCES = new Sequences(7, 8);
    private static final List<PeerMessage> RAFT_MESSAGES = List.of(
            new PeerMessage.Ballot(true, 3, BASE),
            new PeerMessage.Ballot(false, 3, BASE),
            new PeerMessage.BallotResult(true, 3, false),
            new PeerMessage.BallotResult(false, 3, true),
            new PeerMessage.Append(3, BASE, 9, createEntries(3), SEQUENCES),
            new PeerMessage.Append(
                    3, BASE, 9, List.of(new FileRecord.Entry(new LogPosition(3, 11), null, MEMBERSHIP)), SEQUENCES),
            new PeerMessage.AppendAccepted(3, 12, SEQUENCES),
            new PeerMessage.AppendRejected(3, 12, 5, SEQUENCES),
            new PeerMessage.SnapshotOffer(3, BASE, 0, null, SEQUENCES, null),
            new PeerMessage.SnapshotOffer(3, BASE, 63, ByteBuffer.wrap(new byte[] {1, 2}), SEQUENCES, MEMBERSHIP),
            new PeerMessage.ChunkRequest(3, 10, 4, SEQUENCES));

    private final MessageConverter converter = new MessageConverter(
            CONFIG.settings(),
            RaftModels.FACTORY
                    .createRaftGroupMembersViewBuilder()
                    .setMembers(VoterId.toEndpoints(CONFIG.getVoterIds()))
                    .setVotingMembers(VoterId.toEndpoints(CONFIG.getVoterIds()))
                    .build(),
            MEMBERSHIP);

    @Test
    void roundTripsEveryRaftMessage() {
        for (PeerMessage message : RAFT_MESSAGES) {
            assertThat(converter.toPeerMessage(
                            decodeMessage(encodeMessage(message, FeatureVersion.LATEST), FeatureVersion.LATEST), 5))
                    .isEqualTo(message);
        }
    }

    @ParameterizedTest(name = "version={0}")
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2, FeatureVersion.V4, FeatureVersion.LATEST})
    void rejectsMutatedMessagesOnlyAsMalformed(int version) {
        RandomGenerator random = new SplittableRandom(1);
        List<PeerMessage> messages = new ArrayList<>(RAFT_MESSAGES);
        messages.add(new PeerMessage.Hello(List.of(1, 2, 3), new Endpoint("a", 1)));
        messages.add(new PeerMessage.Status(
                true,
                3,
                BASE,
                -1,
                false,
                new UUID(1, 2),
                new PeerMessage.CatchUpState(
                        3,
                        3,
                        true,
                        false,
                        MEMBERSHIP,
                        true,
                        true,
                        ProofVersions.EMPTY.incrementVersion(1),
                        RunIds.EMPTY.addRun(1, 7),
                        true)));
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 50_000; iteration++) {
            try {
                decodeMessage(
                        mutateBytes(encodeMessage(messages.get(random.nextInt(messages.size())), version), random),
                        version);
            } catch (MalformedDataException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(10_000, 49_000);
    }

    @Test
    void recoversPrefixFromMutatedFilesAndReportsDamage() throws IOException {
        List<FileRecord.Entry> entries = createEntries(8);
        Snapshot snapshot = new Snapshot(BASE, ByteBuffer.wrap(new byte[100]), null);
        for (int seed = 0; seed < 3_000; seed++) {
            RandomGenerator random = new SplittableRandom(seed);
            SimulatedDisk disk = new SimulatedDisk(seed);
            LogFile log = new LogFile(disk, CONFIG);
            log.recoverState();
            SnapshotFile.writeSnapshot(disk, snapshot);
            log.compactLog(BASE);
            for (FileRecord entry : entries) {
                log.appendRecord(entry);
            }
            log.sync();
            String path = random.nextBoolean() ? LogFile.PATH : SnapshotFile.PATH;
            ByteBuffer mutated = mutateBytes(disk.readFile(path), random);
            boolean changed = !mutated.equals(disk.readFile(path));
            disk.replaceFile(path, mutated);

            RecoveredState state = new LogFile(disk, CONFIG).recoverState();

            assertThat(state.damaged()).isEqualTo(changed);
            assertThat(state.snapshot()).isIn(snapshot, Snapshot.EMPTY);
            assertThat(state.entries())
                    .isEqualTo(entries.subList(0, state.entries().size()));
        }
    }

    @Test
    void refusesNewerFileFormat() throws IOException {
        SimulatedDisk disk = new SimulatedDisk(1);
        new LogFile(disk, CONFIG).recoverState();
        ByteBuffer content = disk.readFile(LogFile.PATH).putInt(4, FeatureVersion.LATEST + 1);
        CRC32C checksum = new CRC32C();
        checksum.update(new byte[Long.BYTES]);
        checksum.update(content.slice(0, 16));
        disk.replaceFile(LogFile.PATH, content.putInt(16, (int) checksum.getValue()));
        assertThatThrownBy(new LogFile(disk, CONFIG)::recoverState)
                .hasMessageContaining("formatVersion=" + (FeatureVersion.LATEST + 1));
    }

    private RaftMessage decodeMessage(ByteBuffer bytes, int version) {
        return converter.toRaftMessage(
                new VoterId(2), Envelope.decodeCopy(bytes, version).message());
    }

    private static ByteBuffer encodeMessage(PeerMessage message, int version) {
        return Envelope.CODEC.encode(new Envelope(1, 2, 3, 4, message), version);
    }

    private static List<FileRecord.Entry> createEntries(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> new FileRecord.Entry(
                        new LogPosition(3, BASE.index() + number),
                        number == 1 ? null : ByteBuffer.wrap(new byte[number]),
                        null))
                .toList();
    }

    private static ByteBuffer mutateBytes(ByteBuffer bytes, RandomGenerator random) {
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
            bytes.put(random.nextInt(bytes.limit()), (byte) random.nextInt());
        }
        return random.nextInt(4) == 0 ? bytes.limit(random.nextInt(bytes.limit())) : bytes;
    }
}
