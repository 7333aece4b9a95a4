package io.epochlog.controller;

import io.epochlog.controller.common.BrokerReports;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.controller.publish.DeltaLog;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The CONTROL connections of brokers, which stay open while the controller is a standby. Confined to the state thread. */
final class ControlService {

    private static final int IDLE_SESSION_TIMEOUTS = 10;
    private static final int MAX_PUSH_BYTES_PER_DELTA = 4 << 20;

    /** Limits pushes to 40 MB/s in the long run, however many deltas there are. */
    private static final int PUSH_BYTES_PER_MS = 40_000;

    private final ControllerSettings settings;
    private final DeltaLog deltaLog;
    private final BrokerReports reports;
    private final BiPredicate<Integer, MetadataReport> reportListener;
    private final Set<Link> links = new LinkedHashSet<>();
    private @Nullable Function<PeerConnection, BrokerSession> sessionFactory;
    private @Nullable String inactiveReason;
    private long remainingQueryTicks;
    private long pushBudgetBytes = MAX_PUSH_BYTES_PER_DELTA;
    private Map<Integer, Endpoint> controllerEndpoints = Map.of();

    /** {@code reportListener} gets each report with its broker ID, and returns whether its broker may be served. */
    ControlService(
            ControllerSettings settings,
            DeltaLog deltaLog,
            BrokerReports reports,
            BiPredicate<Integer, MetadataReport> reportListener) {
        this.reports = reports;
        this.reportListener = reportListener;
        this.settings = settings;
        this.deltaLog = deltaLog;
    }

    PeerListener acceptConnection(PeerConnection connection) {
        Link link = new Link(connection);
        link.session = sessionFactory == null ? null : sessionFactory.apply(connection);
        links.add(link);
        return link;
    }

    void announceActivation(ActiveController controller, long activationIndex) {
        sessionFactory = connection -> new BrokerSession(controller, deltaLog, connection, activationIndex);
        for (Link link : links) {
            link.session = sessionFactory.apply(link.connection);
            link.session.sendStatus();
        }
    }

    void setInactiveReason(@Nullable String reason) {
        inactiveReason = reason;
    }

    /** Each broker gets changed {@code endpoints} in answer to its next message. */
    void setControllerEndpoints(Map<Integer, Endpoint> endpoints) {
        if (!endpoints.equals(controllerEndpoints)) {
            controllerEndpoints = endpoints;
        }
    }

    /** Closes the links that had a session: a request that one delivers to a later activation could undo later changes. */
    void announceDeactivation() {
        sessionFactory = null;
        for (Link link : List.copyOf(links)) {
            link.sendStandbyStatus();
            if (link.session != null) {
                link.closeConnection();
            }
        }
    }

    /** Sends a new delta to the brokers that it affects, and in a small cluster then to all others. */
    void pushChanges(List<MetadataRecord> records) {
        if (sessionFactory == null) {
            return;
        }
        Set<Integer> affectedIds = new HashSet<>();
        for (MetadataRecord record : records) {
            if (record instanceof MetadataRecord.PutPartition put) {
                affectedIds.addAll(put.state().replicas());
            } else if (record instanceof MetadataRecord.PutBroker put) {
                affectedIds.add(put.broker().identity().brokerId());
            }
        }
        // A large topic's creation affects every broker. Pushing it would delay Raft's heartbeats; standbys deliver it.
        if ((long) affectedIds.size() * deltaLog.getLatestDeltaBytes() > MAX_PUSH_BYTES_PER_DELTA) {
            return;
        }
        pushDeltas(affectedIds::contains);
        if (links.size() <= settings.distribution().directPushLimit()) {
            pushDeltas(_ -> true);
        }
    }

    private void announceElections(@Nullable BrokerIncarnation broker) {
        if (broker == null || links.stream().anyMatch(link -> link.connection.getRemoteNodeId() == broker.brokerId())) {
            return;
        }
        for (Link link : links) {
            if (link.connection.getProtocolVersion() >= FeatureVersion.V2) {
                link.connection.sendMessage(ControllerMessage.CODEC, new ControllerMessage.ElectionsExpected(broker));
            }
        }
    }

    private void pushDeltas(IntPredicate isRecipient) {
        for (Link link : links) {
            if (link.session != null && pushBudgetBytes > 0 && isRecipient.test(link.connection.getRemoteNodeId())) {
                pushBudgetBytes -= link.session.pushDeltas();
            }
        }
    }

    /** Returns the nodes that were heard within half the session timeout, which exceeds the interval of their pings. */
    Set<Integer> listRecentContacts() {
        ControllerSettings.FailureDetection detection = settings.failureDetection();
        return links.stream()
                .filter(link -> link.idleTicks * detection.tickIntervalMs() <= detection.sessionTimeoutMs() / 2)
                .map(link -> link.connection.getRemoteNodeId())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns whether another controller has just asked for the contacts, as it does before it resigns. */
    boolean wasRecentlyQueried() {
        return remainingQueryTicks > 0;
    }

    /** Closes connections whose broker lost power or gave them up. */
    void runTick() {
        remainingQueryTicks--;
        ControllerSettings.FailureDetection detection = settings.failureDetection();
        pushBudgetBytes =
                Math.min(MAX_PUSH_BYTES_PER_DELTA, pushBudgetBytes + PUSH_BYTES_PER_MS * detection.tickIntervalMs());
        long maxIdleTicks = IDLE_SESSION_TIMEOUTS * detection.sessionTimeoutMs() / detection.tickIntervalMs();
        for (Iterator<Link> iterator = links.iterator(); iterator.hasNext(); ) {
            Link link = iterator.next();
            if (++link.idleTicks > maxIdleTicks) {
                link.connection.close();
                reports.removeReport(link.connection);
                iterator.remove();
            }
        }
    }

    private final class Link implements PeerListener {
        private final PeerConnection connection;
        private @Nullable BrokerSession session;
        private MetadataReport report = MetadataReport.EMPTY;
        private long idleTicks;
        private boolean refusing;
        private boolean reportsByHeartbeat;
        private Map<Integer, Endpoint> sentEndpoints = Map.of();

        Link(PeerConnection connection) {
            this.connection = connection;
        }

        @Override
        public void handleMessage(ByteBuffer bytes) {
            idleTicks = 0;
            if (BrokerMessage.isPropose(bytes)) {
                if (session != null && !refusing) {
                    session.queueProposals(bytes);
                }
                return;
            }
            BrokerMessage message = connection.decodeMessage(BrokerMessage.CODEC, bytes);
            sendChangedEndpoints();
            if (message instanceof BrokerMessage.Heartbeat heartbeat
                    && connection.getProtocolVersion() < FeatureVersion.V2) {
                // Release 0.1.0 sends no report.
                reportsByHeartbeat = true;
                reports.putReport(
                        connection,
                        new MetadataReport(
                                heartbeat.clusterId(),
                                0,
                                0,
                                heartbeat.imageIndex(),
                                heartbeat.imageIndex(),
                                MetadataReport.NO_IMAGE,
                                0,
                                null,
                                0));
            }
            if (message instanceof BrokerMessage.Ping ping) {
                if (ping.requestsContacts()) {
                    remainingQueryTicks = 2
                            * settings.failureDetection().sessionTimeoutMs()
                            / settings.failureDetection().tickIntervalMs();
                    connection.sendMessage(
                            ControllerMessage.CODEC, new ControllerMessage.Contacts(List.copyOf(listRecentContacts())));
                    return;
                }
                report = Objects.requireNonNullElse(ping.report(), MetadataReport.EMPTY)
                        .restoreAncestors(report);
                if (!reportsByHeartbeat) {
                    reports.putReport(connection, report);
                }
                refusing = !reportListener.test(connection.getRemoteNodeId(), report);
                if (refusing && session != null) {
                    session.refuseAbandonedDisk(report);
                }
            }
            if (session != null && !refusing) {
                BrokerIncarnation previousIdentity = session.findIdentity();
                session.handleMessage(message);
                BrokerIncarnation identity = session.findIdentity();
                if (identity != null && !identity.equals(previousIdentity)) {
                    reports.putIdentity(connection, identity);
                    if (previousIdentity == null) {
                        closeEarlierLinks();
                    }
                }
            } else if (message instanceof BrokerMessage.Ping) {
                sendStandbyStatus();
            }
        }

        @Override
        public void handleClose(CloseReason reason) {
            links.remove(this);
            reports.removeReport(connection);
            if (session != null) {
                // On a congested link most closes are timeouts, and each announcement would go to every broker.
                announceElections(session.isLinkCongested() ? null : session.findLiveIdentity());
                session.handleClose();
            }
        }

        /** The broker resends its requests on this link, so a copy that an earlier link still delivers could undo later ones. */
        private void closeEarlierLinks() {
            List<Link> earlierLinks = links.stream()
                    .takeWhile(link -> !link.equals(this))
                    .filter(link -> link.connection.getRemoteNodeId() == connection.getRemoteNodeId())
                    .toList();
            earlierLinks.forEach(Link::closeConnection);
        }

        private void closeConnection() {
            session = null;
            connection.close();
            reports.removeReport(connection);
            links.remove(this);
        }

        private void sendChangedEndpoints() {
            if (!sentEndpoints.equals(controllerEndpoints) && connection.getProtocolVersion() >= FeatureVersion.V2) {
                sentEndpoints = controllerEndpoints;
                connection.sendMessage(ControllerMessage.CODEC, new ControllerMessage.Controllers(sentEndpoints));
            }
        }

        void sendStandbyStatus() {
            connection.sendMessage(ControllerMessage.CODEC, new ControllerMessage.Status(0, 0, inactiveReason));
        }
    }
}
