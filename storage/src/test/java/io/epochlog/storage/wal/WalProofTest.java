package io.epochlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.storage.StoreFixture;
import io.epochlog.testkit.SimulatedDisk;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R8: which restarts a store can prove. */
final class WalProofTest {
    private final StoreFixture fixture = StoreFixture.startStore(1);
    private final UUID firstProcessId = listProvenIds().getFirst();

    @BeforeEach
    void writeRecords() {
        fixture.beginIncarnation();
        syncEpoch(1, 5);
    }

    @Test
    void crashesOfTheProcessAreProven() {
        restartProcess();
        UUID secondProcessId = listProvenIds().getFirst();
        syncEpoch(2, 8);
        fixture.forceCheckpoint();
        restartProcess();

        assertThat(listProvenIds()).hasSize(3).endsWith(secondProcessId, firstProcessId);
    }

    @Test
    void crashBetweenTheWritesOfAFrameAndOfTheProofIsProven() {
        fixture.simulation.runForMs(1_000);
        fixture.disk.failNextSync();
        assertThatThrownBy(() -> syncEpoch(2, 6)).isInstanceOf(StoreFixture.ProcessStoppedException.class);
        fixture.openStore();

        assertThat(fixture.getLog().getLogEndOffset()).isEqualTo(6);
        assertThat(listProvenIds()).contains(firstProcessId);
    }

    @Test
    void rebootIsUnproven() {
        fixture.node.reboot();
        fixture.openStore();

        assertThat(listProvenIds()).hasSize(1).doesNotContain(firstProcessId);
    }

    @Test
    void restoredDiskStaysUnprovenAfterACrash() {
        SimulatedDisk.Snapshot snapshot = fixture.disk.captureSnapshot();
        syncEpoch(2, 6);
        restoreSnapshot(snapshot);
        restartProcess();

        assertThat(listProvenIds()).hasSize(2).doesNotContain(firstProcessId);
    }

    @Test
    void restoredDiskIsBehindItsProofUntilARegistrationHasReportedThat() {
        SimulatedDisk.Snapshot snapshot = fixture.disk.captureSnapshot();
        syncEpoch(2, 6);
        restartProcess();
        assertThat(fixture.store.getDiskReport().behindProof()).isFalse();

        restoreSnapshot(snapshot);
        assertThat(fixture.store.getDiskReport().behindProof()).isTrue();
        restartProcess();
        assertThat(fixture.store.getDiskReport().behindProof()).isTrue();

        fixture.beginIncarnation();
        restartProcess();
        assertThat(fixture.store.getDiskReport().behindProof()).isFalse();
    }

    @Test
    void returningDirectoryIsNotBehindTheProofOfAnother() {
        SimulatedDisk.Snapshot snapshot = fixture.disk.captureSnapshot();
        fixture.node.kill();
        fixture.disk.wipe();
        fixture.openStore();
        fixture.beginIncarnation();
        syncEpoch(1, 5);
        syncEpoch(2, 6);

        restoreSnapshot(snapshot);

        assertThat(fixture.store.getDiskReport().behindProof()).isFalse();
    }

    @Test
    void divergedCopyWithAsManyFramesIsUnproven() {
        SimulatedDisk.Snapshot commonSnapshot = fixture.disk.captureSnapshot();
        restoreSnapshot(commonSnapshot);
        syncEpoch(2, 6);
        SimulatedDisk.Snapshot divergedSnapshot = fixture.disk.captureSnapshot();
        restoreSnapshot(commonSnapshot);
        syncEpoch(3, 6);
        long sequence = fixture.store.getDurableWalPosition().sequence();
        restoreSnapshot(divergedSnapshot);

        assertThat(fixture.store.getDurableWalPosition().sequence()).isEqualTo(sequence);
        assertThat(listProvenIds()).hasSize(1);
    }

    @Test
    void processIdsAreBounded() {
        for (int restartCount = 0; restartCount < 40; restartCount++) {
            restartProcess();
        }

        assertThat(listProvenIds()).hasSize(30).doesNotContain(firstProcessId);
    }

    private void syncEpoch(int epoch, long endOffset) {
        fixture.appendEpoch(epoch, endOffset, 10);
        fixture.awaitDurable();
    }

    private void restartProcess() {
        fixture.node.kill();
        fixture.openStore();
    }

    private void restoreSnapshot(SimulatedDisk.Snapshot snapshot) {
        fixture.node.kill();
        fixture.disk.restoreBlockSnapshot(snapshot);
        fixture.openStore();
    }

    private List<UUID> listProvenIds() {
        return fixture.store.getDiskReport().provenProcessIds();
    }
}
