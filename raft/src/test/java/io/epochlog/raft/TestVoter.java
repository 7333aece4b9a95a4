package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.FeatureVersion;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** One process of a voter. Its state is a hash of all entries, and it checks the contract of {@link MetadataLog}. */
final class TestVoter implements MetadataLog.Listener {
    private final CommitHistory history;
    private final int snapshotBytes;
    private final int featureVersion;
    private final long committedIndexAtStart;
    private final MetadataLog log;
    private long appliedIndex;
    private long stateHash;
    private int activationId;
    private int nextSequence;
    private int confirmationCount;

    TestVoter(
            CommitHistory history,
            int snapshotBytes,
            int featureVersion,
            Function<MetadataLog.Listener, MetadataLog> starter) {
        this.history = history;
        this.snapshotBytes = snapshotBytes;
        this.featureVersion = featureVersion;
        committedIndexAtStart = history.getLastIndex();
        log = starter.apply(this);
    }

    MetadataLog getLog() {
        return log;
    }

    boolean isActive() {
        return activationId != 0;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    int getConfirmationCount() {
        return confirmationCount;
    }

    void appendEntry(int paddingBytes) {
        log.appendEntry(
                ByteBuffer.allocate(8 + paddingBytes).putInt(0, activationId).putInt(4, nextSequence++));
    }

    void confirmLeadership() {
        long committedIndex = history.getLastIndex();
        int requestingActivationId = activationId;
        log.confirmLeadership(() -> {
            assertThat(activationId).as("activation at confirmation").isEqualTo(requestingActivationId);
            assertThat(appliedIndex).as("appliedIndex at confirmation").isGreaterThanOrEqualTo(committedIndex);
            confirmationCount++;
        });
    }

    void checkCatchUp() {
        if (log.isCaughtUp() && appliedIndex < committedIndexAtStart) {
            throw new AssertionError("caught up at index=" + appliedIndex + ", expected " + committedIndexAtStart);
        }
    }

    @Override
    public void applyEntry(long index, ByteBuffer entry) {
        if (isActive() && entry.getInt(0) != activationId) {
            throw new AssertionError("an active voter applied an entry of activationId=" + entry.getInt(0));
        }
        stateHash = stateHash * 1_000_003 + computeChecksum(entry);
        history.recordEntry(appliedIndex, index, stateHash, entry.getInt(0), entry.getInt(4));
        appliedIndex = index;
    }

    @Override
    public Supplier<ByteBuffer> captureSnapshot() {
        long capturedHash = stateHash;
        return () -> createSnapshot(capturedHash);
    }

    @Override
    public void restoreSnapshot(long index, ByteBuffer snapshot) {
        assertThat(index).isGreaterThan(appliedIndex);
        stateHash = snapshot.getLong(0);
        assertThat(snapshot.mismatch(createSnapshot(stateHash))).isEqualTo(-1);
        history.checkState(index, stateHash);
        appliedIndex = index;
    }

    @Override
    public void handleActivation() {
        assertThat(isActive()).isFalse();
        assertThat(log.isCaughtUp()).isTrue();
        activationId = history.registerActivation();
        nextSequence = 0;
    }

    @Override
    public void handleDeactivation() {
        assertThat(isActive()).isTrue();
        activationId = 0;
    }

    @Override
    public int getFeatureVersion() {
        return appliedIndex > 0 ? featureVersion : FeatureVersion.V1;
    }

    @Override
    public int readFormatVersion(ByteBuffer entry) {
        return featureVersion;
    }

    @Override
    public UUID getClusterId() {
        return appliedIndex > 0 ? history.getClusterId() : null;
    }

    private ByteBuffer createSnapshot(long hash) {
        byte[] bytes = new byte[snapshotBytes];
        new SplittableRandom(hash).nextBytes(bytes);
        return ByteBuffer.wrap(bytes).putLong(0, hash);
    }

    private static long computeChecksum(ByteBuffer entry) {
        CRC32C checksum = new CRC32C();
        checksum.update(entry.duplicate());
        return checksum.getValue();
    }
}
