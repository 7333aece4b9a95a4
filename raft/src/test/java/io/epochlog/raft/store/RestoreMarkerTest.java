package io.epochlog.raft.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RestoreMarkerTest {
    private final SimulatedDisk disk = new SimulatedDisk(1);

    @Test
    void logWithoutMarkerIsOriginal() throws IOException {
        rewriteLog();
        assertThat(restartController()).isFalse();
        assertThat(restartController()).isFalse();
    }

    @Test
    void copiedLogWithoutMarkerStaysACopyAfterItIsRewritten() throws IOException {
        rewriteLog();
        disk.restoreSnapshot(disk.captureSnapshot());
        assertThat(restartController()).isTrue();
        assertThat(restartController()).isTrue();
    }

    @Test
    void copiedMarkerShowsRestoreThatDidNotKeepModificationTimes() throws IOException {
        rewriteLog();
        assertThat(restartController()).isFalse();
        disk.restoreSnapshot(disk.captureSnapshot());
        rewriteLog();
        assertThat(restartController()).isTrue();
    }

    @Test
    void emptyDirectoryCountsAsRestoredUntilCleared() throws IOException {
        assertThat(restartController()).isTrue();
        RestoreMarker marker = new RestoreMarker(disk);
        assertThat(marker.detectRestore()).isTrue();
        marker.clearRestore();
        marker.recordSync();
        assertThat(restartController()).isFalse();
    }

    @Test
    void syncRenamesTheMarker() throws IOException {
        rewriteLog();
        assertThat(restartController()).isFalse();
        List<String> backupPaths = disk.listFiles("raft/created-");
        assertThat(restartController()).isFalse();
        assertThat(disk.listFiles("raft/created-")).hasSize(1).doesNotContainAnyElementsOf(backupPaths);
    }

    private boolean restartController() throws IOException {
        disk.losePower();
        disk.createDirectories(LogFile.DIRECTORY);
        RestoreMarker marker = new RestoreMarker(disk);
        boolean possiblyRestored = marker.detectRestore();
        rewriteLog();
        marker.recordSync();
        return possiblyRestored;
    }

    private void rewriteLog() throws IOException {
        disk.createDirectories(LogFile.DIRECTORY);
        disk.syncDirectory("");
        disk.replaceFile(LogFile.PATH, ByteBuffer.allocate(8));
    }
}
