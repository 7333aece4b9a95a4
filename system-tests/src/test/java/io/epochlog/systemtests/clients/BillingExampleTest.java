package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compiles and runs examples/BillingConsumer.java, on SQLite, through a forced election that loses charged records. */
@Tag("long")
class BillingExampleTest {
    static final String TOPIC = "charges";
    private static final String ABORTED_ACCOUNT = "aborted";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @TempDir
    Path directory;

    private List<LogRecord> chargesOfDeletedTopics = List.of();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chargesEachRecordOnceAndMarksDivergedCharges(boolean isKilledDuringElection) throws Exception {
        LocalCluster cluster = fixture.getCluster();
        fixture.getClients().createTopic(TOPIC, 1);
        produceCharges(100, 5);
        try (TestProcess firstProcess = createConsumer().start()) {
            waitForCharges(firstProcess);
            cluster.waitUntilHealthy();
            cluster.killNode(0);
            produceCharges(200, 3);
            List<LogRecord> lostRecords = waitForCharges(firstProcess).subList(5, 8);
            if (isKilledDuringElection) {
                firstProcess.getProcess().destroyForcibly().waitFor();
            }

            forceElectionOfStaleBroker();
            produceCharges(300, 10);

            try (TestProcess secondProcess =
                    isKilledDuringElection ? createConsumer().start() : null) {
                TestProcess consumer = isKilledDuringElection ? secondProcess : firstProcess;
                consumer.waitForOutput("partition=charges-0 diverged at offset=5; 3 charges need review");
                assertThat(waitForCharges(consumer)).hasSize(15);
                assertThat(readCharges(true)).isEqualTo(lostRecords);
            }
        }
    }

    @Test
    void keepsChargesOfDeletedTopicAndChargesItsSuccessor() throws Exception {
        fixture.getClients().createTopic(TOPIC, 1);
        produceCharges(100, 5);
        try (TestProcess process = createConsumer().start()) {
            recreateTopic(waitForCharges(process), 1);
            produceAbortedCharge();
            produceCharges(200, 7);
            waitForCharges(process);
        }
        recreateTopic(readCharges(false), 1);
        produceCharges(300, 2);

        try (TestProcess process = createConsumer().start()) {
            assertThat(waitForCharges(process)).hasSize(14);
            assertThat(readCharges(true)).isEmpty();
        }
    }

    @Test
    void passesMarkerAndRefusesTopicThatWasUndeletedUnderAnotherId() throws Exception {
        fixture.getClients().createTopic(TOPIC, 1);
        produceCharges(100, 5);
        try (TestProcess process = createConsumer().start()) {
            waitForCharges(process);
            produceAbortedCharge();

            Predicate<String> hasNoLag = output -> output.contains("Total lag: 0");
            assertThat(Polling.pollUntil(
                            StockClients.TIMEOUT,
                            StockClients.POLL_TIMEOUT,
                            () -> fixture.runCommand("group", "describe", "billing")
                                    .output(),
                            hasNoLag))
                    .matches(hasNoLag);
            assertThat(waitForCharges(process)).hasSize(5);
        }
        fixture.runCommand("topic", "delete", TOPIC).assertSuccess();
        fixture.getClients().createTopic(TOPIC, 1);
        fixture.runCommand("topic", "undelete", TOPIC, "--as", "restored").assertSuccess();

        Path settingsFile = Installation.getHomeDirectory().resolve("config/clients/java.properties");
        assertThat(createConsumer(fixture, settingsFile, "restored", getJdbcUrl(directory))
                        .run()
                        .assertExitCode(1)
                        .errorOutput())
                .contains("has no position");
        assertThat(readCharges(false)).hasSize(5);
    }

    @Test
    void chargesNoFetchedRecordOfDeletedTopicUnderItsSuccessorsId() throws Exception {
        int partitionCount = 9;
        fixture.getClients().createTopic(TOPIC, partitionCount);
        try (TestProcess process = createConsumer().start();
                Connection database = DriverManager.getConnection(getJdbcUrl(directory));
                Statement statement = database.createStatement()) {
            produceBatches(1, 1);
            waitForCharges(process);
            // The write lock suspends the consumer after one poll, while further partitions are fetched at position 0.
            statement.execute("BEGIN IMMEDIATE");
            produceBatches(partitionCount, 600);
            recreateTopic(List.of(), partitionCount);
            produceCharges(200, 7);
            statement.execute("ROLLBACK");

            List<LogRecord> log = fixture.getClients().readTopic(TOPIC);
            assertThat(Polling.pollUntil(
                            StockClients.TIMEOUT,
                            StockClients.POLL_TIMEOUT,
                            () -> readCharges(false),
                            charges -> charges.containsAll(log)))
                    .as(process::readErrorOutput)
                    .containsOnlyOnceElementsOf(log);
            assertThat(statement
                            .executeQuery(
                                    "SELECT count(*) FROM charges WHERE topic_id IN (SELECT topic_id FROM charges WHERE cents = 200)")
                            .getInt(1))
                    .isEqualTo(log.size());
            assertThat(readCharges(true)).isEmpty();
        }
    }

    /** Appends one batch to each of the first {@code partitionCount} partitions, all at once. */
    private void produceBatches(int partitionCount, int batchRecordCount) {
        try (KafkaProducer<String, String> producer =
                fixture.getClients().createProducer(Map.of("linger.ms", 10_000, "batch.size", 100_000))) {
            for (int index = 0; index < partitionCount * batchRecordCount; index++) {
                var _ = producer.send(new ProducerRecord<>(TOPIC, index % partitionCount, "deleted", "1"));
            }
        }
    }

    private void recreateTopic(List<LogRecord> charges, int partitionCount) throws Exception {
        chargesOfDeletedTopics = charges;
        fixture.runCommand("topic", "delete", TOPIC).assertSuccess();
        fixture.getClients().createTopic(TOPIC, partitionCount);
    }

    private void forceElectionOfStaleBroker() {
        LocalCluster cluster = fixture.getCluster();
        List.of(1, 2).forEach(cluster::pauseNode);
        List.of(1, 2).forEach(cluster::killNode);
        cluster.startNode(0);
        Polling.pollUntil(
                        StockClients.TIMEOUT,
                        StockClients.POLL_TIMEOUT,
                        () -> fixture.runCommand(
                                "partition", "force-election", TOPIC, "0", "--broker", "0", "--accept-data-loss"),
                        result -> result.exitCode() == 0)
                .assertSuccess();
        cluster.startCluster();
    }

    private TestProcess createConsumer() {
        return createConsumer(
                fixture,
                Installation.getHomeDirectory().resolve("config/clients/java.properties"),
                getJdbcUrl(directory));
    }

    static TestProcess createConsumer(ClusterFixture fixture, Path settingsFile, String jdbcUrl) {
        return createConsumer(fixture, settingsFile, TOPIC, jdbcUrl);
    }

    private static TestProcess createConsumer(ClusterFixture fixture, Path settingsFile, String topic, String jdbcUrl) {
        return new TestProcess(
                Installation.getJavaExecutable(),
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-Dlogback.configurationFile=cli-logback.xml",
                "-Dclient.settings=" + settingsFile,
                "-cp",
                Installation.getClassPath(),
                Installation.getHomeDirectory()
                        .resolve("examples/BillingConsumer.java")
                        .toString(),
                fixture.getBootstrapServers(),
                topic,
                jdbcUrl);
    }

    private void produceCharges(int firstCents, int recordCount) throws Exception {
        try (KafkaProducer<String, String> producer = fixture.getClients().createProducer(Map.of())) {
            for (int index = 0; index < recordCount; index++) {
                producer.send(new ProducerRecord<>(TOPIC, "account-" + index, Integer.toString(firstCents + index)))
                        .get();
            }
        }
    }

    private void produceAbortedCharge() throws Exception {
        try (KafkaProducer<String, String> producer =
                fixture.getClients().createProducer(Map.of("transactional.id", "charges"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(TOPIC, ABORTED_ACCOUNT, "1")).get();
            producer.abortTransaction();
        }
    }

    /** Waits until the valid charges equal the log, and returns them. */
    private List<LogRecord> waitForCharges(TestProcess consumer) {
        List<LogRecord> log = Stream.concat(
                        chargesOfDeletedTopics.stream(),
                        fixture.getClients().readTopic(TOPIC).stream()
                                .filter(record -> !record.key().equals(ABORTED_ACCOUNT)))
                .toList();
        assertThat(Polling.pollUntil(
                        StockClients.TIMEOUT, StockClients.POLL_TIMEOUT, () -> readCharges(false), log::equals))
                .as(consumer::readErrorOutput)
                .isEqualTo(log);
        return log;
    }

    private List<LogRecord> readCharges(boolean diverged) {
        return readCharges(getJdbcUrl(directory), diverged);
    }

    static List<LogRecord> readCharges(String jdbcUrl, boolean diverged) {
        List<LogRecord> charges = new ArrayList<>();
        try (Connection database = DriverManager.getConnection(jdbcUrl)) {
            if (database.getMetaData().getTables(null, null, "charges", null).next()) {
                ResultSet row = database.createStatement()
                        .executeQuery(
                                "SELECT partition_index, record_offset, account, cents FROM charges WHERE diverged = "
                                        + diverged + " ORDER BY leader_epoch, record_offset");
                while (row.next()) {
                    charges.add(new LogRecord(row.getInt(1), row.getLong(2), row.getString(3), row.getString(4)));
                }
            }
            return charges;
        } catch (SQLException e) {
            throw new AssertionError("cannot read " + jdbcUrl, e);
        }
    }

    static String getJdbcUrl(Path directory) {
        return "jdbc:sqlite:" + directory.resolve("billing.db") + "?busy_timeout=30000";
    }
}
