package io.epochlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.runtime.OperatorException;
import io.epochlog.server.PeerCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryOwnershipTest {
    private static final int SERVICE_USER_ID = 54_321;

    @TempDir
    Path directory;

    @BeforeEach
    void assignDirectoryToService() throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "needs root");
        Files.setAttribute(directory, "unix:uid", SERVICE_USER_ID);
    }

    @ParameterizedTest
    @ValueSource(strings = {".", "absent/data"})
    void refusesRecoveryAsRootBeforeItCreatesAFile(String dataDirectory) throws IOException {
        Path configFile = Files.writeString(directory.resolve("node.properties"), """
                node.id=7
                node.role=controller
                controllers=7@127.0.0.1:28000
                data.directory=""" + dataDirectory);

        assertThatThrownBy(() -> PeerCommands.recoverMetadata(configFile, Map.of(), Set.of(), 1_000))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("sudo -u " + SERVICE_USER_ID);
        assertThat(directory.toFile().list()).containsExactly("node.properties");
    }

    @Test
    void refusesRootOnlyIfTheNodeHasRunAsAnotherUser() throws IOException {
        FileDisk.lockDirectory(directory).close();
        DirectoryOwnership.checkCommandUser(directory);
        Files.setAttribute(directory.resolve(FileDisk.LOCK_FILE), "unix:uid", SERVICE_USER_ID);

        assertThatThrownBy(() -> FileDisk.lockDirectory(directory))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("belongs to user=" + SERVICE_USER_ID);
        FileDisk.lockDirectoryForReading(directory).close();
    }
}
