package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.bench.BenchOptions;
import io.epochlog.bench.BenchRun;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.report.TextReport;
import io.epochlog.bench.workload.WorkloadParser;
import io.epochlog.launcher.CertificateAuthority;
import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import io.epochlog.systemtests.fixture.TlsConnections;
import io.epochlog.wire.BlockingConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.SaslClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslAuthenticateResponse;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.requests.SaslHandshakeResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock clients and tools against a cluster with TLS, authentication and ACLs, which logs at debug level. */
@Tag("timed")
class SecureClusterTest {
    private static final String PASSWORD = "correct-horse-battery";
    private static final String WRONG_PASSWORD = "incorrect-horse-battery";

    /** BoringSSL must load without a usable temporary directory. */
    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture(ClusterSpec.DEFAULTS
            .withJvmOptions(List.of("-Djava.io.tmpdir=/dev/null/tmp"))
            .withSettings(ClusterSecurity.createSettings())
            .withSettings(Map.of("log.level", "debug")));

    private final LocalCluster cluster = FIXTURE.getCluster();
    private final ClusterSecurity security = cluster.getSecurity();
    private final StockClients superUser = FIXTURE.getClients();

    @TempDir
    Path directory;

    @AfterEach
    void checkThatLogsHoldNoSecret() throws IOException {
        for (NodeSpec node : cluster.getSpec().listNodes()) {
            String log = Files.readString(cluster.getDirectory().getLogFile(node.id()));
            assertThat(List.of(PASSWORD, security.readAdminPassword(), "PRIVATE KEY", "storedKey"))
                    .noneMatch(log::contains);
        }
    }

    @ParameterizedTest
    @CsvSource({"SCRAM-SHA-256, classic", "SCRAM-SHA-512, consumer", "PLAIN, consumer"})
    void javaClientNeedsPasswordAndAcls(String mechanism, String protocol) throws Exception {
        String name = superUser.createTopic("java-" + mechanism, 3);
        createUser(name);
        StockClients user = createSaslClients(mechanism, name, PASSWORD);
        assertThatThrownBy(
                        () -> createSaslClients(mechanism, name, WRONG_PASSWORD).produceRecords(name, 1))
                .hasRootCauseInstanceOf(SaslAuthenticationException.class);
        assertThatThrownBy(() -> user.produceRecords(name, 1)).rootCause().isInstanceOf(AuthorizationException.class);

        runTool("AclCommand", "--add", "--allow-principal", "User:" + name, "--producer", "--topic", name);
        List<LogRecord> records = user.produceRecords(name, 500);
        Map<String, Object> settings = Map.of("group.id", name, "group.protocol", protocol);
        try (KafkaConsumer<String, String> consumer = user.createConsumer(settings)) {
            consumer.subscribe(List.of(name));
            assertThatThrownBy(() -> StockClients.pollRecords(consumer, 1))
                    .isInstanceOf(GroupAuthorizationException.class);
        }

        allowAll(name);
        try (KafkaConsumer<String, String> consumer = user.createConsumer(settings)) {
            consumer.subscribe(List.of(name));
            assertThat(StockClients.pollRecords(consumer, records.size())).isEqualTo(records);
            consumer.commitSync();
        }
        assertThat(user.fetchCommittedOffsets(name).values().stream()
                        .mapToLong(offset -> offset)
                        .sum())
                .isEqualTo(500);
        try (Admin admin = user.createAdmin()) {
            assertThat(admin.listTopics().names().get()).containsExactly(name);
            assertThat(admin.listGroups().all().get())
                    .extracting(group -> group.groupId())
                    .containsExactly(name);
            assertThatThrownBy(() ->
                            admin.describeAcls(AclBindingFilter.ANY).values().get())
                    .hasCauseInstanceOf(ClusterAuthorizationException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SCRAM-SHA-256", "SCRAM-SHA-512", "PLAIN", "certificate"})
    @Tag("long")
    void kcatProducesAndConsumesInGroup(String mechanism) throws Exception {
        String name = superUser.createTopic("kcat-" + mechanism, 1);
        List<String> options = new ArrayList<>(List.of(
                "-X",
                "ssl.ca.location=" + security.getAuthorityFile(),
                "-X",
                "ssl.endpoint.identification.algorithm=https"));
        List<String> settings;
        if (mechanism.equals("certificate")) {
            Path file = security.getAdminCertificateFile();
            settings = List.of("security.protocol=SSL", "ssl.certificate.location=" + file, "ssl.key.location=" + file);
        } else {
            createUser(name);
            allowAll(name);
            settings = List.of(
                    "security.protocol=SASL_SSL",
                    "sasl.mechanism=" + mechanism,
                    "sasl.username=" + name,
                    "sasl.password=" + PASSWORD);
        }
        settings.forEach(setting -> options.addAll(List.of("-X", setting)));

        createKcat(options, "-P", "-t", name, "-X", "enable.idempotence=true")
                .setInput("gate-in\ngate-out\n")
                .run()
                .assertSuccess();
        assertThat(createKcat(options, "-X", "auto.offset.reset=earliest", "-c", "2", "-G", name, name)
                        .run()
                        .assertSuccess()
                        .getLines())
                .containsExactly("gate-in", "gate-out");
    }

    @Test
    @Tag("long")
    void kafkaToolsManageUsersAndAcls() throws Exception {
        runTool(
                "ConfigCommand",
                "--alter",
                "--entity-type",
                "users",
                "--entity-name",
                "tool",
                "--add-config",
                "SCRAM-SHA-512=[iterations=8192,password=" + PASSWORD + "]");
        assertThat(runTool("ConfigCommand", "--describe", "--entity-type", "users")
                        .output())
                .contains("'tool'", "SCRAM-SHA-512=iterations=8192");
        runTool(
                "AclCommand",
                "--add",
                "--allow-principal",
                "User:tool",
                "--allow-host",
                "127.0.0.1",
                "--consumer",
                "--topic",
                "tool.",
                "--group",
                "tool.",
                "--resource-pattern-type",
                "prefixed");
        assertThat(runTool("AclCommand", "--list", "--topic", "tool.events", "--resource-pattern-type", "match")
                        .output())
                .contains("principal=User:tool, host=127.0.0.1, operation=READ");
        try (Admin user = createSaslClients("PLAIN", "tool", PASSWORD).createAdmin()) {
            superUser.createTopic("tool.events", 1);
            assertThat(user.listTopics().names().get()).containsExactly("tool.events");
            runTool("AclCommand", "--remove", "--force", "--topic", "tool.", "--resource-pattern-type", "prefixed");
            assertThat(user.listTopics().names().get()).isEmpty();
            runTool(
                    "ConfigCommand",
                    "--alter",
                    "--entity-type",
                    "users",
                    "--entity-name",
                    "tool",
                    "--delete-config",
                    "SCRAM-SHA-512");
            assertThatThrownBy(() -> user.listTopics().names().get())
                    .hasCauseInstanceOf(SaslAuthenticationException.class);
        }
    }

    @Test
    void regexSubscriptionFollowsAcls() throws Exception {
        createUser("regex");
        allowAll("regex");
        TopicPartition allowed = new TopicPartition(superUser.createTopic("regex", 1), 0);
        TopicPartition denied = new TopicPartition(superUser.createTopic("regex-denied", 1), 0);
        AclBinding denial = createAcl("regex", ResourceType.TOPIC, denied.topic(), AclPermissionType.DENY);
        try (Admin admin = superUser.createAdmin();
                var consumer = createSaslClients("PLAIN", "regex", PASSWORD)
                        .createConsumer(Map.of("group.id", "regex", "group.protocol", "consumer"))) {
            admin.createAcls(List.of(denial, createAcl("regex", ResourceType.TOPIC, "*", AclPermissionType.ALLOW)))
                    .all()
                    .get();
            FIXTURE.refreshBrokerMetadata();
            consumer.subscribe(new SubscriptionPattern("regex.*"));
            waitForAssignment(consumer, Set.of(allowed));
            assertThat(admin.describeConsumerGroups(List.of("regex"))
                            .all()
                            .get()
                            .get("regex")
                            .members())
                    .flatExtracting(
                            member -> member.targetAssignment().orElseThrow().topicPartitions())
                    .containsExactly(allowed);

            admin.deleteAcls(List.of(denial.toFilter())).all().get();
            waitForAssignment(consumer, Set.of(allowed, denied));
            admin.createAcls(List.of(denial)).all().get();
            waitForAssignment(consumer, Set.of(allowed));
        }
    }

    @Test
    void passwordChangeAndRecreationEndHandshakesAndConnections() throws Exception {
        String name = superUser.createTopic("recreated", 1);
        createUser(name);
        allowAll(name);
        try (Admin admin = superUser.createAdmin();
                var producer = createSaslClients("SCRAM-SHA-256", name, PASSWORD)
                        .createProducer(Map.of("request.timeout.ms", 4_000, "delivery.timeout.ms", 5_000));
                BlockingConnection connection = new TlsConnections(cluster)
                        .connectTo(cluster.getBrokers().getFirst())) {
            producer.send(new ProducerRecord<>(name, "first")).get();
            SaslClient scram = new ScramSaslClient(
                    org.apache.kafka.common.security.scram.internals.ScramMechanism.SCRAM_SHA_256, callbacks -> {
                        if (callbacks[0] instanceof NameCallback callback) {
                            callback.setName(name);
                        } else if (callbacks[0] instanceof PasswordCallback callback) {
                            callback.setPassword(PASSWORD.toCharArray());
                        }
                    });
            connection.sendRequest(
                    new SaslHandshakeRequest.Builder(
                                    new SaslHandshakeRequestData().setMechanism(scram.getMechanismName()))
                            .build(),
                    SaslHandshakeResponse.class);
            byte[] proof = scram.evaluateChallenge(
                    sendToken(connection, scram.evaluateChallenge(new byte[0])).saslAuthBytes());

            createUser(name, WRONG_PASSWORD);
            assertThat(sendToken(connection, proof).error()).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
            assertThatThrownBy(() ->
                            producer.send(new ProducerRecord<>(name, "second")).get())
                    .isInstanceOf(ExecutionException.class);

            admin.alterUserScramCredentials(List.of(
                            new UserScramCredentialDeletion(name, ScramMechanism.SCRAM_SHA_256),
                            new UserScramCredentialDeletion(name, ScramMechanism.SCRAM_SHA_512)))
                    .all()
                    .get();
            createUser(name, WRONG_PASSWORD);
            assertThatThrownBy(() ->
                            producer.send(new ProducerRecord<>(name, "third")).get())
                    .isInstanceOf(ExecutionException.class);
            producer.close(Duration.ZERO);
        }
        assertThat(superUser.readTopic(name)).extracting(LogRecord::value).containsExactly("first");
    }

    @Test
    void bootstrapUserIsSuperUserAndSeesNoSecret() throws Exception {
        try (Admin admin = createSaslClients("SCRAM-SHA-512", "admin", security.readAdminPassword())
                .createAdmin()) {
            assertThat(admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.BROKER, "0")))
                            .all()
                            .get()
                            .toString())
                    .contains("admin.password")
                    .doesNotContain(security.readAdminPassword(), "PRIVATE KEY");
        }
    }

    @Test
    void refusesCertificateOfAnotherAuthority() throws Exception {
        Path forged = directory.resolve("forged.pem");
        new CertificateAuthority("epochlog clients").issueCertificate("admin", List.of(), forged);
        Map<String, String> settings = new HashMap<>(cluster.getClientSettings());
        settings.put("ssl.keystore.location", forged.toString());

        try (Admin admin = new StockClients(cluster.getBootstrapServers(), settings).createAdmin()) {
            assertThatThrownBy(() -> admin.listTopics().names().get())
                    .hasCauseInstanceOf(SslAuthenticationException.class);
        }
    }

    @Test
    @Tag("long")
    void commandLineUsesGeneratedClientConfig() throws Exception {
        superUser.createTopic("command-line", 2);
        String config = "--command-config=" + security.getClientConfigFile();

        TestProcess.createEpochlog("produce", "command-line", config)
                .setInput("gate-in\n")
                .run()
                .assertSuccess();
        assertThat(TestProcess.createEpochlog("consume", "command-line", "--from-beginning", "--until-end", config)
                        .run()
                        .assertSuccess()
                        .getLines())
                .containsExactly("gate-in");
        TestProcess.createEpochlog("cluster", "verify", config).run().assertSuccess();
    }

    @Test
    @Tag("long")
    void failsOverUnderLoadAndKeepsUsersAcrossFullRestart() throws Exception {
        String name = superUser.createTopic("restart", 3);
        createUser(name);
        allowAll(name);
        StockClients user = createSaslClients("SCRAM-SHA-256", name, PASSWORD);
        List<LogRecord> records = user.produceRecords(name, 300);

        BenchReport report = new BenchRun(
                        WorkloadParser.parseFile(
                                Installation.getHomeDirectory().resolve("bench/workloads/smoke.properties"),
                                Map.of("faults", "2:kill:0;6:restart:0", "duration_s", "14")),
                        BenchOptions.forCluster(cluster),
                        _ -> {})
                .run();
        assertThat(report.isPassed()).as(TextReport.format(report)).isTrue();
        assertThat(report.faults()).hasSize(2);
        cluster.waitUntilHealthy();
        cluster.killCluster();
        cluster.startCluster();

        assertThat(user.readTopic(name)).isEqualTo(records);
    }

    @Test
    void healthNamesMissingAclInsteadOfJudgingTheCluster() throws Exception {
        createUser("observer");
        Path config = Files.write(
                directory.resolve("observer.properties"),
                createSaslClients("PLAIN", "observer", PASSWORD).securitySettings().entrySet().stream()
                        .map(Object::toString)
                        .toList());

        assertThat(FIXTURE.runCommand("cluster", "health", "--command-config", config.toString())
                        .assertExitCode(1)
                        .output())
                .startsWith("unauthorized: principal=User:observer is denied DESCRIBE");
    }

    private StockClients createSaslClients(String mechanism, String userName, String password) {
        String module = mechanism.equals("PLAIN") ? "plain.PlainLoginModule" : "scram.ScramLoginModule";
        return new StockClients(
                cluster.getBootstrapServers(),
                Map.of(
                        "security.protocol",
                        "SASL_SSL",
                        "ssl.truststore.type",
                        "PEM",
                        "ssl.truststore.location",
                        security.getAuthorityFile().toString(),
                        "sasl.mechanism",
                        mechanism,
                        "sasl.jaas.config",
                        "org.apache.kafka.common.security.%s required username=\"%s\" password=\"%s\";"
                                .formatted(module, userName, password)));
    }

    private static SaslAuthenticateResponse sendToken(BlockingConnection connection, byte[] token) throws IOException {
        return connection.sendRequest(
                new SaslAuthenticateRequest.Builder(new SaslAuthenticateRequestData().setAuthBytes(token)).build(),
                SaslAuthenticateResponse.class);
    }

    /** A consumer can fetch a topic between a change of its ACLs and the next heartbeat. */
    private static void waitForAssignment(KafkaConsumer<String, String> consumer, Set<TopicPartition> expected) {
        Polling.waitUntil(StockClients.TIMEOUT, () -> {
            try {
                consumer.poll(StockClients.POLL_TIMEOUT);
                return consumer.assignment().equals(expected);
            } catch (TopicAuthorizationException _) {
                return false;
            }
        });
        assertThat(consumer.assignment()).isEqualTo(expected);
    }

    private static AclBinding createAcl(String userName, ResourceType type, String name, AclPermissionType permission) {
        return new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + userName, "*", AclOperation.ALL, permission));
    }

    private void createUser(String name) throws Exception {
        createUser(name, PASSWORD);
    }

    private void createUser(String name, String password) throws Exception {
        try (Admin admin = superUser.createAdmin()) {
            admin.alterUserScramCredentials(Stream.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)
                            .<UserScramCredentialAlteration>map(mechanism -> new UserScramCredentialUpsertion(
                                    name, new ScramCredentialInfo(mechanism, 4096), password))
                            .toList())
                    .all()
                    .get();
        }
        FIXTURE.refreshBrokerMetadata();
    }

    /** Allows everything on the topic and the group that have the user's name. */
    private void allowAll(String name) throws Exception {
        try (Admin admin = superUser.createAdmin()) {
            admin.createAcls(Stream.of(ResourceType.TOPIC, ResourceType.GROUP)
                            .map(type -> createAcl(name, type, name, AclPermissionType.ALLOW))
                            .toList())
                    .all()
                    .get();
        }
        FIXTURE.refreshBrokerMetadata();
    }

    private CommandResult runTool(String tool, String... arguments) {
        CommandResult result = FIXTURE.createKafkaTool(tool)
                .addArguments("--command-config", security.getClientConfigFile().toString())
                .addArguments(arguments)
                .run()
                .assertSuccess();
        FIXTURE.refreshBrokerMetadata();
        return result;
    }

    private TestProcess createKcat(List<String> options, String... arguments) {
        return new TestProcess(
                        ExternalPrograms.requireProgram("kcat"),
                        "-F",
                        "/dev/null",
                        "-b",
                        cluster.getBootstrapServers().replace("127.0.0.1", "localhost"))
                .addArguments(options.toArray(String[]::new))
                .addArguments(arguments);
    }
}
