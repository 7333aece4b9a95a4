package io.epochlog.cli.cluster;

import io.epochlog.cli.common.Table;
import io.epochlog.cli.common.TopicQueries;
import io.epochlog.cli.health.HealthReport;
import io.epochlog.kafka.operator.ClientUsage;
import io.epochlog.kafka.operator.OperatorResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.jspecify.annotations.Nullable;

/** What {@code cluster top} shows: a sample, with rates since the previous one. Null means unknown. */
record TopFrame(
        HealthReport health,
        List<BrokerRow> brokers,
        List<TopicRow> topics,
        List<GroupRow> groups,
        boolean groupsComplete,
        List<ClientRow> clients) {
    private static final int MAX_CLIENT_COUNT = 20;
    private static final int MAX_NAME_LENGTH = 36;
    /** The empty line and the header of a table. */
    private static final int TABLE_OVERHEAD_LINES = 2;

    record BrokerRow(
            int id,
            @Nullable String address,
            int leaderCount,
            int replicaCount,
            int outOfSyncCount,
            @Nullable Long recordsPerSecond,
            @Nullable Long usableDiskBytes,
            @Nullable Long produceP99Ms) {}

    record ClientRow(
            String clientId,
            String user,
            String address,
            long requestsPerSecond,
            long sentBytesPerSecond,
            long receivedBytesPerSecond) {}

    record TopicRow(
            String name,
            int partitionCount,
            int underReplicatedCount,
            @Nullable Long recordsPerSecond) {}

    record GroupRow(
            String groupId,
            @Nullable String state,
            int partitionCount,
            @Nullable Long recordsPerSecond,
            @Nullable Long lag) {}

    /** Sorts the rows that most need attention first, because a terminal shows only the first rows. */
    static TopFrame compareSamples(TopSample previous, TopSample current) {
        double elapsedSeconds = (current.timeNanos() - previous.timeNanos()) / 1e9;
        Function<List<TopicPartition>, @Nullable Long> produceRate =
                partitions -> computeRate(partitions, previous.endOffsets(), current.endOffsets(), elapsedSeconds);
        List<TopicRow> topics = current.topics().stream()
                .filter(topic -> !topic.isInternal())
                .map(topic -> new TopicRow(
                        topic.name(),
                        topic.partitions().size(),
                        (int) topic.partitions().stream()
                                .filter(partition -> partition.isr().size()
                                        < partition.replicas().size())
                                .count(),
                        produceRate.apply(TopicQueries.listLedPartitions(topic))))
                .sorted(Comparator.comparingLong(
                                (TopicRow row) -> -Objects.requireNonNullElse(row.recordsPerSecond(), 0L))
                        .thenComparing(TopicRow::name))
                .toList();
        Map<String, Map<TopicPartition, Long>> previousOffsets = previous.groups().stream()
                .collect(Collectors.toMap(TopSample.Group::groupId, TopSample.Group::committedOffsets));
        List<GroupRow> groups = current.groups().stream()
                .map(group -> new GroupRow(
                        group.groupId(),
                        group.state(),
                        group.committedOffsets().size(),
                        computeRate(
                                group.committedOffsets().keySet(),
                                previousOffsets.getOrDefault(group.groupId(), Map.of()),
                                group.committedOffsets(),
                                elapsedSeconds),
                        sumDifferences(
                                group.committedOffsets().keySet(), group.committedOffsets(), current.endOffsets())))
                .sorted(Comparator.comparingLong((GroupRow row) -> -Objects.requireNonNullElse(row.lag(), 0L))
                        .thenComparing(GroupRow::groupId))
                .toList();
        List<ClientRow> clients = ClientUsage.selectBusiest(
                        current.usagesByBrokerId().values().stream().flatMap(usage -> usage.busiestClients().stream()),
                        MAX_CLIENT_COUNT)
                .stream()
                .map(usage -> new ClientRow(
                        usage.name().clientId(),
                        usage.name().userName(),
                        usage.address(),
                        usage.requestCount(),
                        usage.requestBytes(),
                        usage.responseBytes()))
                .toList();
        return new TopFrame(
                current.health(), listBrokers(current, produceRate), topics, groups, current.groupsComplete(), clients);
    }

    /** Returns at most about {@code maxLineCount} lines; the tables share them equally. */
    List<String> formatLines(int maxLineCount) {
        List<String> lines = new ArrayList<>(health.formatSummary().lines().toList());
        if (brokers.isEmpty()) {
            return lines;
        }
        if (!groupsComplete) {
            lines.add("groups can be missing, because not every broker listed them in time");
        }
        Table brokerTable =
                new Table("BROKER", "ADDRESS", "LEADERS", "REPLICAS", "OUT-OF-SYNC", "RECORDS/S", "FREE-GB", "P99-MS");
        brokers.forEach(row -> brokerTable.addRow(
                row.id(),
                Objects.requireNonNullElse(row.address(), "DOWN"),
                row.leaderCount(),
                row.replicaCount(),
                row.outOfSyncCount(),
                formatCount(row.recordsPerSecond()),
                row.usableDiskBytes() == null ? null : formatCount(row.usableDiskBytes() / 1_000_000_000),
                formatCount(row.produceP99Ms())));
        Table topicTable = new Table("TOPIC", "PARTITIONS", "UNDER-REPLICATED", "RECORDS/S");
        topics.forEach(row -> topicTable.addRow(
                shortenName(row.name()),
                row.partitionCount(),
                row.underReplicatedCount(),
                formatCount(row.recordsPerSecond())));
        Table groupTable = new Table("GROUP", "STATE", "PARTITIONS", "COMMITTED/S", "LAG");
        groups.forEach(row -> groupTable.addRow(
                shortenName(row.groupId()),
                row.state(),
                row.partitionCount(),
                formatCount(row.recordsPerSecond()),
                formatCount(row.lag())));

        List<Table> tables = new ArrayList<>(List.of(brokerTable, topicTable, groupTable));
        if (!clients.isEmpty()) {
            tables.add(createClientTable());
        }
        int rowLimit = Math.max(Math.max(brokers.size(), clients.size()), Math.max(topics.size(), groups.size()));
        while (rowLimit > 1 && lines.size() + countTableLines(rowLimit) > maxLineCount) {
            rowLimit--;
        }
        for (Table table : tables) {
            List<String> tableLines = table.toString().lines().toList();
            int rowCount = tableLines.size() - 1;
            lines.add("");
            lines.addAll(tableLines.subList(0, rowCount > rowLimit ? rowLimit : rowCount + 1));
            if (rowCount > rowLimit) {
                lines.add("(" + (rowCount - rowLimit + 1) + " more)");
            }
        }
        return lines;
    }

    private Table createClientTable() {
        Table table = new Table("CLIENT-ID", "USER", "ADDRESS", "REQUESTS/S", "SENT-KB/S", "RECEIVED-KB/S");
        clients.forEach(row -> table.addRow(
                shortenName(row.clientId()),
                shortenName(row.user()),
                row.address(),
                formatCount(row.requestsPerSecond()),
                formatCount(row.sentBytesPerSecond() / 1_000),
                formatCount(row.receivedBytesPerSecond() / 1_000)));
        return table;
    }

    private int countTableLines(int rowLimit) {
        return 3 * TABLE_OVERHEAD_LINES
                + (clients.isEmpty() ? 0 : TABLE_OVERHEAD_LINES + Math.min(clients.size(), rowLimit))
                + Math.min(brokers.size(), rowLimit)
                + Math.min(topics.size(), rowLimit)
                + Math.min(groups.size(), rowLimit);
    }

    private static List<BrokerRow> listBrokers(
            TopSample sample, Function<List<TopicPartition>, @Nullable Long> produceRate) {
        Map<Integer, BrokerTotals> totalsById = new TreeMap<>();
        Function<Node, BrokerTotals> getTotals = node -> totalsById.computeIfAbsent(node.id(), _ -> new BrokerTotals());
        sample.brokers().forEach(node -> getTotals.apply(node).address = node.host() + ":" + node.port());
        for (TopicDescription topic : sample.topics()) {
            for (TopicPartitionInfo partition : topic.partitions()) {
                for (Node replica : partition.replicas()) {
                    BrokerTotals totals = getTotals.apply(replica);
                    totals.replicaCount++;
                    totals.outOfSyncCount += partition.isr().contains(replica) ? 0 : 1;
                }
                if (TopicQueries.hasLeader(partition)) {
                    BrokerTotals totals = getTotals.apply(partition.leader());
                    totals.leaderCount++;
                    if (!topic.isInternal()) {
                        totals.ledUserPartitions.add(new TopicPartition(topic.name(), partition.partition()));
                    }
                }
            }
        }
        List<BrokerRow> rows = new ArrayList<>();
        totalsById.forEach((id, totals) -> {
            OperatorResponse.Usage usage = sample.usagesByBrokerId().get(id);
            rows.add(new BrokerRow(
                    id,
                    totals.address,
                    totals.leaderCount,
                    totals.replicaCount,
                    totals.outOfSyncCount,
                    produceRate.apply(totals.ledUserPartitions),
                    usage == null ? null : Long.valueOf(usage.usableDiskBytes()),
                    usage == null || usage.produceP99Ms() < 0 ? null : Long.valueOf(usage.produceP99Ms())));
        });
        rows.sort(Comparator.comparingInt((BrokerRow row) -> -row.outOfSyncCount()));
        return rows;
    }

    private static @Nullable Long computeRate(
            Collection<TopicPartition> partitions,
            Map<TopicPartition, Long> earlierOffsets,
            Map<TopicPartition, Long> laterOffsets,
            double elapsedSeconds) {
        Long recordCount = sumDifferences(partitions, earlierOffsets, laterOffsets);
        return recordCount == null || elapsedSeconds <= 0
                ? null
                : Long.valueOf(Math.round(recordCount / elapsedSeconds));
    }

    /** Returns null if an offset is missing. An offset that decreased, as after an offset reset, counts as unchanged. */
    private static @Nullable Long sumDifferences(
            Collection<TopicPartition> partitions,
            Map<TopicPartition, Long> lowerOffsets,
            Map<TopicPartition, Long> upperOffsets) {
        long sum = 0;
        for (TopicPartition partition : partitions) {
            Long lowerOffset = lowerOffsets.get(partition);
            Long upperOffset = upperOffsets.get(partition);
            if (lowerOffset == null || upperOffset == null) {
                return null;
            }
            sum += Math.max(0, upperOffset - lowerOffset);
        }
        return partitions.isEmpty() ? null : Long.valueOf(sum);
    }

    private static @Nullable String formatCount(@Nullable Long count) {
        return count == null ? null : String.format(Locale.ROOT, "%,d", count);
    }

    private static String shortenName(String name) {
        return name.length() <= MAX_NAME_LENGTH ? name : name.substring(0, MAX_NAME_LENGTH - 3) + "...";
    }

    private static final class BrokerTotals {
        final List<TopicPartition> ledUserPartitions = new ArrayList<>();

        @Nullable
        String address;

        int leaderCount;
        int replicaCount;
        int outOfSyncCount;
    }
}
