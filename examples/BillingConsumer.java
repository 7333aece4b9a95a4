import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Charges each record of one topic exactly once. The key is an account, and the value an amount in cents.
 *
 * <p>The database is the only authority on positions: a partition's offset and leader epoch change in the transaction
 * that changes its charges. Any exception ends the process, and a restart continues from the stored positions.
 *
 * <p>Positions and charges are keyed by topic ID, because a topic that is deleted and created again is another log.
 *
 * <p>Arguments: BOOTSTRAP_SERVERS TOPIC JDBC_URL
 */
public final class BillingConsumer implements ConsumerRebalanceListener {
    private final KafkaConsumer<String, String> consumer;
    private final Admin admin;
    private final Connection database;
    private final String topic;
    private final String topicId;
    /** What this process expects in the table {@code positions}, by partition. */
    private final Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();

    private BillingConsumer(
            KafkaConsumer<String, String> consumer, Admin admin, Connection database, String topic, String topicId) {
        this.consumer = consumer;
        this.admin = admin;
        this.database = database;
        this.topic = topic;
        this.topicId = topicId;
    }

    public static void main(String[] arguments) throws IOException, SQLException, InterruptedException {
        Properties settings = new Properties();
        for (String file : System.getProperty("client.settings", "config/clients/java.properties").split(",")) {
            try (var reader = Files.newBufferedReader(Path.of(file))) {
                settings.load(reader);
            }
        }
        settings.put("bootstrap.servers", arguments[0]);
        Properties adminSettings = new Properties();
        adminSettings.putAll(settings);
        adminSettings.put("request.timeout.ms", 2_000);
        settings.putAll(Map.of(
                "group.id", "billing",
                "enable.auto.commit", false,
                // The default would also charge the records of aborted transactions.
                "isolation.level", "read_committed",
                // With any other value, the client handles a divergence by itself and does not report it.
                "auto.offset.reset", "none",
                // Only a classic member chooses its session timeout, after which another takes over its partitions.
                "group.protocol", "classic",
                "session.timeout.ms", 6_000,
                "heartbeat.interval.ms", 1_000));
        try (Admin admin = Admin.create(adminSettings);
                Connection database = DriverManager.getConnection(arguments[2])) {
            prepareDatabase(database);
            while (true) {
                // Each topic ID needs a new consumer, because seek does not discard records fetched at that offset.
                String topicId = waitForTopicId(admin, arguments[1]);
                try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
                    new BillingConsumer(consumer, admin, database, arguments[1], topicId).consumeTopic();
                }
            }
        }
    }

    private static void prepareDatabase(Connection database) throws SQLException {
        try (Statement statement = database.createStatement()) {
            if (database.getMetaData().getDatabaseProductName().equals("PostgreSQL")) {
                // Releases a paused member's row locks before another member takes over its partitions.
                statement.execute("SET idle_in_transaction_session_timeout = '5s'");
            }
            statement.execute("CREATE TABLE IF NOT EXISTS positions (topic_id TEXT, partition_index INT,"
                    + " next_offset BIGINT, leader_epoch INT, PRIMARY KEY (topic_id, partition_index))");
            statement.execute("CREATE TABLE IF NOT EXISTS charges (topic_id TEXT, partition_index INT,"
                    + " record_offset BIGINT, leader_epoch INT, account TEXT, cents BIGINT, diverged BOOLEAN)");
        }
        database.setAutoCommit(false);
    }

    private static String waitForTopicId(Admin admin, String topic) throws InterruptedException {
        while (true) {
            try {
                return admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).topicId().toString();
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
                    throw new IllegalStateException("cannot read the ID of topic=" + topic, e);
                }
                System.out.println("waiting for the creation of topic=" + topic);
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
    }

    /** Returns once the topic's name has another ID. */
    private void consumeTopic() throws SQLException, InterruptedException {
        consumer.subscribe(List.of(topic), this);
        while (true) {
            try {
                ConsumerRecords<String, String> records = consumer.poll(Duration.ofSeconds(1));
                // A position also passes transaction markers and aborted records, which poll does not return.
                Map<TopicPartition, OffsetAndMetadata> nextPositions = new HashMap<>(records.nextOffsets());
                nextPositions
                        .entrySet()
                        .removeIf(next -> next.getValue().offset() == positions.get(next.getKey()).offset());
                if (hasNewEpoch(nextPositions) && isTopicRecreated()) {
                    return;
                }
                for (var next : nextPositions.entrySet()) {
                    insertCharges(records.records(next.getKey()));
                    commitPosition(next.getKey(), next.getValue());
                }
            } catch (LogTruncationException truncation) {
                if (isTopicRecreated()) {
                    return;
                }
                if (!truncation.divergentOffsets().keySet().containsAll(truncation.partitions())) {
                    throw truncation;
                }
                for (var divergence : truncation.divergentOffsets().entrySet()) {
                    handleDivergence(divergence.getKey(), divergence.getValue());
                }
            }
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        seekToStoredPositions(partitions);
    }

    /** A recreated topic's epochs are above all those of its predecessor, so its first record has a new epoch. */
    private boolean hasNewEpoch(Map<TopicPartition, OffsetAndMetadata> nextPositions) {
        return nextPositions.entrySet().stream()
                .anyMatch(next -> !next.getValue().leaderEpoch().equals(positions.get(next.getKey()).leaderEpoch()));
    }

    /** A broker that lags can still return a deleted topic's ID for the name, so an equal ID needs confirmation. */
    private boolean isTopicRecreated() throws InterruptedException {
        while (!isTopicIdConfirmed()) {
            if (!waitForTopicId(admin, topic).equals(topicId)) {
                return true;
            }
            System.out.println("waiting for the controllers to confirm topicId=" + topicId);
            Thread.sleep(Duration.ofSeconds(1));
        }
        return false;
    }

    /** A broker describes a topic by ID with its authorized operations only from metadata that a controller confirms. */
    private boolean isTopicIdConfirmed() throws InterruptedException {
        try {
            var topicIds = TopicCollection.ofTopicIds(List.of(Uuid.fromString(topicId)));
            admin.describeTopics(topicIds, new DescribeTopicsOptions().includeAuthorizedOperations(true))
                    .allTopicIds()
                    .get();
            return true;
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof UnknownTopicIdException)) {
                throw new IllegalStateException("cannot confirm topicId=" + topicId, e);
            }
            return false;
        }
    }

    /** Seeking with the epoch makes the client validate the position with the leader before it fetches. */
    private void seekToStoredPositions(Collection<TopicPartition> partitions) {
        try {
            // Offset 0 would get no error if a recreated topic's first records expired before the first charge.
            Map<TopicPartition, Long> earliestOffsets = consumer.beginningOffsets(partitions);
            Map<TopicPartition, OffsetAndMetadata> groupOffsets = consumer.committed(Set.copyOf(partitions));
            for (TopicPartition partition : partitions) {
                positions.put(partition, loadPosition(partition, earliestOffsets.get(partition), groupOffsets.get(partition)));
                consumer.seek(partition, positions.get(partition));
            }
            database.commit();
        } catch (SQLException e) {
            throw new IllegalStateException("cannot load the positions of " + partitions, e);
        }
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        positions.keySet().removeAll(partitions);
    }

    private void insertCharges(List<ConsumerRecord<String, String>> records) throws SQLException {
        for (ConsumerRecord<String, String> record : records) {
            executeUpdate(
                    "INSERT INTO charges VALUES (?, ?, ?, ?, ?, ?, FALSE)",
                    topicId,
                    record.partition(),
                    record.offset(),
                    record.leaderEpoch().orElseThrow(),
                    record.key(),
                    Long.parseLong(record.value()));
        }
    }

    /** The log no longer holds the records from {@code divergence} on. New records follow after an offset gap. */
    private void handleDivergence(TopicPartition partition, OffsetAndMetadata divergence) throws SQLException {
        int chargeCount = executeUpdate(
                "UPDATE charges SET diverged = TRUE"
                        + " WHERE topic_id = ? AND partition_index = ? AND record_offset >= ? AND NOT diverged",
                topicId,
                partition.partition(),
                divergence.offset());
        commitPosition(partition, divergence);
        consumer.seek(partition, divergence);
        System.out.printf(
                "partition=%s diverged at offset=%d; %d charges need review%n",
                partition, divergence.offset(), chargeCount);
    }

    /** A compare-and-set, so that a member that lost the partition without noticing cannot charge a record again. */
    private void commitPosition(TopicPartition partition, OffsetAndMetadata position) throws SQLException {
        OffsetAndMetadata expected = positions.put(partition, position);
        int rowCount = executeUpdate(
                "UPDATE positions SET next_offset = ?, leader_epoch = ?"
                        + " WHERE topic_id = ? AND partition_index = ? AND next_offset = ? AND leader_epoch = ?",
                position.offset(),
                position.leaderEpoch().orElse(-1),
                topicId,
                partition.partition(),
                expected.offset(),
                expected.leaderEpoch().orElse(-1));
        if (rowCount != 1) {
            database.rollback();
            throw new IllegalStateException("another member has moved partition=" + partition + " from " + expected);
        }
        database.commit();
        // For lag monitoring, and to detect a missing position. This program never resumes from the group's offsets.
        consumer.commitAsync(Map.of(partition, position), null);
    }

    private OffsetAndMetadata loadPosition(TopicPartition partition, long earliestOffset, OffsetAndMetadata groupOffset) throws SQLException {
        int insertedCount = executeUpdate(
                "INSERT INTO positions VALUES (?, ?, ?, -1) ON CONFLICT DO NOTHING",
                topicId,
                partition.partition(),
                earliestOffset);
        if (insertedCount == 1 && groupOffset != null && groupOffset.offset() > earliestOffset) {
            database.rollback();
            throw new IllegalStateException("the group has read partition=" + partition + " up to offset="
                    + groupOffset.offset() + ", but topicId=" + topicId + " has no position; if the topic was undeleted"
                    + " under another name, set that topic_id in its rows of positions and charges");
        }
        try (PreparedStatement query = database.prepareStatement(
                "SELECT next_offset, leader_epoch FROM positions WHERE topic_id = ? AND partition_index = ?")) {
            query.setString(1, topicId);
            query.setInt(2, partition.partition());
            ResultSet row = query.executeQuery();
            row.next();
            return new OffsetAndMetadata(row.getLong(1), Optional.of(row.getInt(2)).filter(epoch -> epoch >= 0), "");
        }
    }

    private int executeUpdate(String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = database.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            return statement.executeUpdate();
        }
    }
}
