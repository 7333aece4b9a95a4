package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.TestProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Commands of users with few permissions, after a forced election. */
@Tag("long")
class CommandPermissionTest {
    private static final String TOPIC = "charges";

    @RegisterExtension
    final ClusterFixture fixture =
            new ClusterFixture(ClusterSpec.DEFAULTS.withSettings(ClusterSecurity.createSettings()));

    @TempDir
    Path directory;

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void commandsReportWhatTheyMayNotSee() throws Exception {
        fixture.getClients().createTopic(TOPIC, 1);
        fixture.getCluster().killNode(0);
        fixture.getClients().produceRecords(TOPIC, 5);
        control.killTogether(List.of(1, 2));
        fixture.getCluster().startNode(0);
        ClusterControl.waitUntil(
                "the election is forced",
                () -> control.runCommand(
                                        "partition",
                                        "force-election",
                                        TOPIC,
                                        "0",
                                        "--broker=0",
                                        "--accept-data-loss",
                                        "--command-config="
                                                + fixture.getCluster()
                                                        .getSecurity()
                                                        .getClientConfigFile())
                                .exitCode()
                        == 0);
        fixture.getCluster().startCluster();
        fixture.getClients().produceRecords(TOPIC, 1);
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.alterConsumerGroupOffsets("billing", Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(3)))
                    .all()
                    .get();
            for (String userName : List.of("application", "operator")) {
                admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                                userName, new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096), "password")))
                        .all()
                        .get();
            }
            admin.createAcls(List.of(
                            createAcl("application", AclOperation.READ, ResourceType.GROUP, "billing"),
                            createAcl("application", AclOperation.READ, ResourceType.TOPIC, TOPIC),
                            createAcl("operator", AclOperation.ALTER, ResourceType.CLUSTER, "kafka-cluster"),
                            createAcl("operator", AclOperation.DESCRIBE, ResourceType.GROUP, "*")))
                    .all()
                    .get();
        }
        fixture.refreshBrokerMetadata();

        assertThat(runAsUser("application", "group", "describe", "billing")
                        .assertSuccess()
                        .output())
                .contains("Total lag: unknown");
        assertThat(runAsUser("operator", "quarantine", "list", TOPIC)
                        .assertExitCode(3)
                        .output())
                .contains("cannot read the committed offsets");
        assertThat(runAsUser("operator", "reassignment", "status")
                        .assertSuccess()
                        .output())
                .contains("needs DescribeConfigs");
    }

    private CommandResult runAsUser(String userName, String... arguments) throws Exception {
        Path config = Files.write(
                directory.resolve(userName),
                List.of(
                        "security.protocol=SASL_SSL",
                        "ssl.truststore.type=PEM",
                        "ssl.truststore.location="
                                + fixture.getCluster().getSecurity().getAuthorityFile(),
                        "sasl.mechanism=SCRAM-SHA-256",
                        "sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username="
                                + userName + " password=password;"));
        return TestProcess.createEpochlog(arguments)
                .addArguments(
                        "--bootstrap-server", fixture.getBootstrapServers(), "--command-config", config.toString())
                .run();
    }

    private static AclBinding createAcl(String userName, AclOperation operation, ResourceType type, String name) {
        return new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + userName, "*", operation, AclPermissionType.ALLOW));
    }
}
