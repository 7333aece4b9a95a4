package io.epochlog.controller.common;

import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.PeerConnection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The latest {@link MetadataReport} on each open broker connection. Confined to the state thread. */
public final class BrokerReports {
    private final Map<PeerConnection, MetadataReport> reports = new LinkedHashMap<>();
    private final Map<PeerConnection, BrokerIncarnation> identities = new HashMap<>();

    /** Notes that the process on {@code connection} holds the registration {@code identity}. */
    public void putIdentity(PeerConnection connection, BrokerIncarnation identity) {
        identities.put(connection, identity);
    }

    public void putReport(PeerConnection connection, MetadataReport report) {
        reports.put(connection, report);
    }

    public void removeReport(PeerConnection connection) {
        reports.remove(connection);
        identities.remove(connection);
    }

    /** Returns the incarnations whose own report matches. Another process can use the same broker ID. */
    public Set<BrokerIncarnation> selectIdentities(Predicate<MetadataReport> condition) {
        return reports.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue()))
                .flatMap(entry -> Stream.ofNullable(identities.get(entry.getKey())))
                .collect(Collectors.toSet());
    }

    /** Returns the incarnations that have applied {@code image} up to {@code changeIndex} on all their shards. */
    public Set<BrokerIncarnation> selectInformedBrokers(MetadataImage image, long changeIndex) {
        return selectIdentities(report -> report.acceptsImage(image) && report.getAppliedIndex() >= changeIndex);
    }

    /** Returns the matching reports by broker ID. */
    public NavigableMap<Integer, MetadataReport> selectReports(Predicate<MetadataReport> condition) {
        return selectBrokerReports((_, report) -> condition.test(report));
    }

    /** Like {@link #selectReports}, but {@code condition} also gets the broker ID. */
    public NavigableMap<Integer, MetadataReport> selectBrokerReports(BiPredicate<Integer, MetadataReport> condition) {
        NavigableMap<Integer, MetadataReport> selected = new TreeMap<>();
        reports.forEach((connection, report) -> {
            if (condition.test(connection.getRemoteNodeId(), report)) {
                selected.put(connection.getRemoteNodeId(), report);
            }
        });
        return selected;
    }

    /** Returns the reports of the brokers that have persisted {@code image} or one of its ancestors. */
    public NavigableMap<Integer, MetadataReport> selectConfirmations(MetadataImage image) {
        return selectReports(
                report -> report.persistedBarrier() != MetadataReport.NO_IMAGE && report.acceptsImage(image));
    }

    /** Returns the connected brokers of release 0.1.0, which report nothing to a controller that is not active. */
    public List<Integer> listVersion1BrokerIds() {
        return reports.keySet().stream()
                .filter(connection -> connection.getProtocolVersion() < FeatureVersion.V2)
                .map(PeerConnection::getRemoteNodeId)
                .toList();
    }
}
