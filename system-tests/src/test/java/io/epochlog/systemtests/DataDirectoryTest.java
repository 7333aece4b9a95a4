package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.TemporaryCluster;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A node refuses a data directory that is not its own, and the directory's owner loses nothing. */
@Tag("long")
class DataDirectoryTest {
    /** The exit code of a server for an error that the operator must correct. */
    private static final int EXIT_CODE = 2;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @TempDir
    Path temporaryDirectory;

    private LocalCluster cluster;
    private StockClients clients;
    private List<LogRecord> acknowledged;

    @BeforeEach
    void produceRecords() throws Exception {
        cluster = fixture.getCluster();
        clients = fixture.getClients();
        acknowledged = clients.produceRecords(clients.createTopic("events", 3), 300);
    }

    @Test
    void refusesDirectoryInUseOrOfAnotherNode() throws Exception {
        Path directory = cluster.getDirectory().getDataDirectory(0);
        cluster.killNode(1);
        runServer(cluster, 1, directory).assertFailure(EXIT_CODE, directory.toString(), "in use");
        cluster.killNode(0);
        runServer(cluster, 1, directory).assertFailure(EXIT_CODE, "belongs to nodeId=0", "nodeId=1");
        checkRecords();
    }

    @Test
    void refusesDirectoryOfAnotherCluster() throws Exception {
        int controllerId = ClusterSpec.FIRST_CONTROLLER_ID;
        try (TemporaryCluster other = TemporaryCluster.start(temporaryDirectory, ClusterSpec.DEFAULTS)) {
            for (int nodeId : List.of(0, controllerId)) {
                cluster.killNode(nodeId);
                other.getCluster().killNode(nodeId);
                runServer(other.getCluster(), nodeId, cluster.getDirectory().getDataDirectory(nodeId))
                        .assertFailure(EXIT_CODE, "belongs to clusterId=");
            }
            other.getCluster().startCluster();
        }
        checkRecords();
    }

    /** Runs {@code epochlog server} with a node's configuration and another data directory. */
    private CommandResult runServer(LocalCluster owner, int nodeId, Path dataDirectory) throws IOException {
        String config = Files.readString(owner.getDirectory().getConfigFile(nodeId))
                .replace(owner.getDirectory().getDataDirectory(nodeId).toString(), dataDirectory.toString());
        Path configFile = Files.writeString(temporaryDirectory.resolve("node.properties"), config);
        return TestProcess.createEpochlog("server", "--config", configFile.toString())
                .run();
    }

    private void checkRecords() {
        cluster.startCluster();
        cluster.waitUntilHealthy();
        assertThat(clients.readTopic("events")).isEqualTo(acknowledged);
    }
}
