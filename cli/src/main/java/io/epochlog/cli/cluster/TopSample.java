package io.epochlog.cli.cluster;

import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.TopicQueries;
import io.epochlog.cli.health.HealthReport;
import io.epochlog.cli.operator.GapQueries;
import io.epochlog.cli.operator.UsageQueries;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.launcher.ClusterMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsResult;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.ListGroupsResult;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** One reading of a cluster for {@code cluster top}. Offsets exclude the gaps of forced elections. Those that were unavailable are absent. */
record TopSample(
        long timeNanos,
        HealthReport health,
        List<Node> brokers,
        List<TopicDescription> topics,
        List<Group> groups,
        boolean groupsComplete,
        Map<TopicPartition, Long> endOffsets,
        Map<Integer, OperatorResponse.Usage> usagesByBrokerId) {
    /** Bounds each query during an outage, in which the client would retry it until the command's timeout. */
    private static final int OUTAGE_TIMEOUT_MS = 2_000;

    record Group(String groupId, @Nullable String state, Map<TopicPartition, Long> committedOffsets) {}

    /** A failed query yields an empty sample with the status {@code UNREACHABLE}. */
    static TopSample fetchSample(Admin admin, ConnectionOptions connection) throws InterruptedException {
        try {
            ClusterMetadata metadata = ClusterMetadata.fetchMetadata(admin);
            List<TopicDescription> topics = metadata.topics();
            HealthReport health = HealthReport.fetchReport(connection);
            Integer timeoutMs = health.cluster().acceptsWrites() ? null : OUTAGE_TIMEOUT_MS;
            ListGroupsResult listing = admin.listGroups(new ListGroupsOptions().timeoutMs(timeoutMs));
            // Committed offsets are read before end offsets, so that a running consumer cannot show a negative lag.
            List<Group> groups = fetchGroups(admin, listing.valid().get(), timeoutMs);
            Map<TopicPartition, Long> endOffsets = TopicQueries.fetchAvailableOffsets(
                    admin,
                    topics.stream()
                            .flatMap(topic -> TopicQueries.listLedPartitions(topic).stream())
                            .toList(),
                    OffsetSpec.latest(),
                    new ListOffsetsOptions().timeoutMs(timeoutMs));
            GapQueries gaps = new GapQueries(
                    connection,
                    Stream.concat(Stream.of(endOffsets), groups.stream().map(Group::committedOffsets))
                            .toList());
            List<Group> groupsWithoutGaps = groups.stream()
                    .map(group ->
                            new Group(group.groupId(), group.state(), gaps.subtractGaps(group.committedOffsets())))
                    .toList();
            return new TopSample(
                    System.nanoTime(),
                    health,
                    metadata.liveBrokers(),
                    topics,
                    groupsWithoutGaps,
                    listing.errors().get().isEmpty(),
                    gaps.subtractGaps(endOffsets),
                    UsageQueries.fetchUsages(connection));
        } catch (ExecutionException e) {
            return new TopSample(
                    System.nanoTime(),
                    HealthReport.createUnreachable(e),
                    List.of(),
                    List.of(),
                    List.of(),
                    false,
                    Map.of(),
                    Map.of());
        }
    }

    private static List<Group> fetchGroups(Admin admin, Collection<GroupListing> listings, @Nullable Integer timeoutMs)
            throws ExecutionException, InterruptedException {
        if (listings.isEmpty()) {
            return List.of();
        }
        Map<String, GroupListing> listingsById = listings.stream()
                .collect(Collectors.toMap(GroupListing::groupId, listing -> listing, (first, _) -> first));
        ListConsumerGroupOffsetsResult result = admin.listConsumerGroupOffsets(
                listingsById.keySet().stream()
                        .collect(Collectors.toMap(groupId -> groupId, _ -> new ListConsumerGroupOffsetsSpec())),
                new ListConsumerGroupOffsetsOptions().timeoutMs(timeoutMs));
        List<Group> groups = new ArrayList<>();
        for (GroupListing listing : listingsById.values()) {
            Map<TopicPartition, Long> offsets = new HashMap<>();
            try {
                result.partitionsToOffsetAndMetadata(listing.groupId()).get().forEach((partition, committed) -> {
                    if (committed != null) {
                        offsets.put(partition, committed.offset());
                    }
                });
            } catch (ExecutionException e) {
                // Describe on the cluster lists all groups, but does not cover their offsets.
                if (!(e.getCause() instanceof RetriableException
                        || e.getCause() instanceof GroupAuthorizationException)) {
                    throw e;
                }
            }
            groups.add(new Group(
                    listing.groupId(),
                    listing.groupState().map(Object::toString).orElse(null),
                    offsets));
        }
        return groups;
    }
}
