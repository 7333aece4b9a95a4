package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** log dump on the files that a killed broker leaves. */
class LogDumpTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void printsAcknowledgedRecordsOfKilledBroker() throws Exception {
        StockClients clients = fixture.getClients();
        String topic = clients.createTopic("events", 1);
        fixture.getCluster().waitUntilHealthy();
        List<LogRecord> acknowledged = clients.produceRecords(topic, 200);
        JsonNode description = fixture.runCommand("topic", "describe", topic, "--json")
                .assertSuccess()
                .parseJson();
        int leaderId = description.at("/partitions/0/leader").asInt();
        dumpLog(leaderId).assertFailure("in use");

        fixture.allowStoppedNodes();
        fixture.getCluster().killNode(leaderId);

        assertThat(dumpLog(leaderId).assertSuccess().output())
                .containsPattern(description.get("uuid").asText() + "-0 +0 +\\d+ +200 ");
        assertThat(dumpLog(leaderId, "--wal").assertSuccess().output()).contains("StartEpoch", "endOffset=200");
        List<String> values = new ArrayList<>();
        for (String line : dumpLog(
                        leaderId, "--partition=" + description.get("id").asText() + "-0", "--records", "--json")
                .assertSuccess()
                .getLines()) {
            values.addAll(new ObjectMapper().readTree(line).findValuesAsText("value"));
        }
        assertThat(values).isEqualTo(acknowledged.stream().map(LogRecord::value).toList());
        dumpLog(leaderId, "--partition", "events-0").assertFailure("is not TOPIC_ID-INDEX");
    }

    @Test
    void readsDirectoryWithoutLockFileOnlyIfItsBrokerIsStopped() throws Exception {
        fixture.getCluster().waitUntilHealthy();
        Path lockFile = fixture.getCluster().getDirectory().getDataDirectory(0).resolve(".lock");
        Files.delete(lockFile);
        dumpLog(0).assertFailure("in use");

        fixture.allowStoppedNodes();
        fixture.getCluster().killNode(0);

        assertThat(dumpLog(0).assertSuccess().output()).contains("Broker: 0");
        assertThat(lockFile).doesNotExist();
    }

    private CommandResult dumpLog(int nodeId, String... options) {
        return TestProcess.createEpochlog(
                        "log",
                        "dump",
                        "--data-directory",
                        fixture.getCluster()
                                .getDirectory()
                                .getDataDirectory(nodeId)
                                .toString())
                .addArguments(options)
                .run();
    }
}
