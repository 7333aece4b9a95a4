package io.epochlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.ProofFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

final class TmpfsProofDirectoryTest {
    private static final ByteBuffer CONTENT = ByteBuffer.wrap(new byte[] {1, 2, 3});

    @TempDir(factory = TmpfsFactory.class)
    Path proofDirectory;

    @TempDir
    Path dataDirectory;

    static final class TmpfsFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "epochlog-test");
        }
    }

    @Test
    void contentOutlivesTheProcessOnlyForItsStoreAndDataDirectory() throws IOException {
        writeProof(dataDirectory);

        try (TmpfsProofDirectory same = new TmpfsProofDirectory(proofDirectory, dataDirectory, 1);
                TmpfsProofDirectory other = new TmpfsProofDirectory(proofDirectory, createDataDirectory("copy"), 1)) {
            ProofFile file = same.openFile("wal");
            assertThat(file.readContent()).isEqualTo(CONTENT);
            assertThat(same.openFile("raft").readContent().remaining()).isZero();
            assertThat(other.openFile("wal").readContent().remaining()).isZero();
            file.clearContent();
            assertThat(file.readContent().remaining()).isZero();
        }
    }

    @Test
    void hostIdFollowsTheMachineIdWithoutRevealingIt() throws IOException {
        Path path = dataDirectory.resolve("machine-id");
        assertThat(TmpfsProofDirectory.readHostId(path)).isEmpty();

        String hostId = TmpfsProofDirectory.readHostId(Files.writeString(path, "first"));

        assertThat(TmpfsProofDirectory.readHostId(path)).isEqualTo(hostId).doesNotContain("first");
        assertThat(TmpfsProofDirectory.readHostId(Files.writeString(path, "second")))
                .isNotEqualTo(hostId);
    }

    @Test
    void startDeletesOnlyTheFilesOfDeletedDataDirectories() throws IOException {
        writeProof(dataDirectory);
        String[] keptNames = proofDirectory.toFile().list();
        Path deletedDirectory = createDataDirectory("deleted");
        writeProof(deletedDirectory);
        Files.delete(deletedDirectory);

        new TmpfsProofDirectory(proofDirectory, createDataDirectory("new"), 2).close();

        assertThat(proofDirectory.toFile().list()).hasSize(2).containsExactlyInAnyOrder(keptNames);
    }

    @Test
    void refusesADirectoryThatIsNotOnTmpfs() {
        assertThatThrownBy(() -> new TmpfsProofDirectory(Path.of("/proc"), dataDirectory, 1))
                .isInstanceOf(OperatorException.class)
                .hasMessageContainingAll("proof.directory=/proc", "type=proc", "must be on tmpfs");
    }

    @Test
    void refusesAFile() throws IOException {
        Path file = Files.createFile(proofDirectory.resolve("file"));

        assertThatThrownBy(() -> new TmpfsProofDirectory(file, dataDirectory, 1))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("proof.directory=" + file + " is not a writable directory");
    }

    private Path createDataDirectory(String name) throws IOException {
        return Files.createDirectory(dataDirectory.resolve(name));
    }

    private void writeProof(Path directory) throws IOException {
        try (TmpfsProofDirectory proofs = new TmpfsProofDirectory(proofDirectory, directory, 1)) {
            proofs.openFile("wal").writeContent(CONTENT.duplicate());
        }
    }
}
