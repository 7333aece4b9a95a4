package io.epochlog.controller.client;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.metadata.Generations;
import io.epochlog.runtime.RecentPeak;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A broker's connections to all controllers, which lets a new active controller announce itself without being searched
 * for. Confined to the state thread. Silence is counted in ticks, so a pause of the broker itself closes nothing.
 */
final class ControllerLinks {
    private static final int TICKS_PER_PING = 3;

    /** A new connection needs three round trips for its first answer. */
    private static final int ROUND_TRIPS_PER_TIMEOUT = 5;

    private static final int MAX_TIMEOUT_FACTOR = 4;
    private static final int ROUND_TRIP_WINDOW_TIMEOUTS = 5;

    private final PeerNetwork network;
    private final long timeoutTicks;
    private final RecentPeak roundTripTicks;
    private final Listener listener;
    private final List<Link> links = new ArrayList<>();

    private final Map<Integer, Endpoint> endpoints;
    private @Nullable Link activeLink;
    private ControllerMessage.Status activeStatus = ControllerMessage.Status.STANDBY;
    private long tickCount;

    ControllerLinks(
            PeerNetwork network,
            Map<Integer, Endpoint> controllers,
            ControllerClientSettings settings,
            Listener listener) {
        this.network = network;
        this.timeoutTicks =
                Math.max(2 * TICKS_PER_PING, settings.controllerTimeoutMs() / settings.heartbeatIntervalMs());
        roundTripTicks = new RecentPeak(ROUND_TRIP_WINDOW_TIMEOUTS * timeoutTicks);
        this.listener = listener;

        endpoints = new TreeMap<>(controllers);
        endpoints.forEach((controllerId, endpoint) -> links.add(new Link(controllerId, endpoint)));
    }

    /** Returns a view, ordered by ID, of the configured controllers and of those that they have named. */
    Map<Integer, Endpoint> getEndpoints() {
        return Collections.unmodifiableMap(endpoints);
    }

    /** Returns why the leader of the controllers does not act, or null if none has given a reason. */
    @Nullable
    String findInactiveReason() {
        return links.stream()
                .map(link -> link.status.inactiveReason())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    int getActiveGeneration() {
        return Generations.extractFromIndex(activeStatus.activationIndex());
    }

    /** The other controllers get the report with their next periodic ping. */
    void sendChangedReport() {
        if (activeLink != null && !listener.createReport().equals(activeLink.sentReport)) {
            activeLink.sendPing();
        }
    }

    /** Returns -1 if no controller claims to be active. */
    int getActiveId() {
        return activeLink == null ? -1 : activeLink.controllerId;
    }

    /** Returns 0 if no controller claims to be active. */
    long getActivationIndex() {
        return activeStatus.activationIndex();
    }

    /** Returns the broker's latest incarnation, as the active controller last stated it. */
    long getStatedIncarnation() {
        return activeStatus.incarnation();
    }

    boolean isActiveBelowVersion(int protocolVersion) {
        return activeLink != null
                && Objects.requireNonNull(activeLink.connection).getProtocolVersion() < protocolVersion;
    }

    /** Drops the message if no controller is active. */
    void sendToActive(BrokerMessage message) {
        if (activeLink != null) {
            activeLink.sendMessage(message);
        }
    }

    void recordRoundTrip(long durationTicks) {
        roundTripTicks.recordSample(durationTicks, tickCount);
    }

    /** Returns the longest recent round trip to a controller, which is 0 on a healthy network. */
    long getRoundTripTicks() {
        return roundTripTicks.getPeak(tickCount);
    }

    void runTick() {
        boolean pingDue = tickCount++ % TICKS_PER_PING == 0;
        // Replacing a connection that is only slow would stop the heartbeats for several more round trips.
        long maxSilentTicks = Math.clamp(
                ROUND_TRIPS_PER_TIMEOUT * getRoundTripTicks(), timeoutTicks, MAX_TIMEOUT_FACTOR * timeoutTicks);
        for (Link link : links) {
            if (link.connection != null && ++link.silentTicks > maxSilentTicks) {
                link.connection.close();
                link.handleClose(CloseReason.CLOSED);
            }
            // Heartbeats keep the link to the active controller open. A controller announces its activation, but needs
            // current reports for it.
            if ((pingDue && (!link.equals(activeLink) || link.silentTicks > 2))
                    || (activeLink == null
                            && (link.connection == null
                                    || !listener.createReport().equals(link.sentReport)))) {
                link.sendPing();
            }
        }
        sendChangedReport();
    }

    private void addController(int controllerId, Endpoint endpoint) {
        if (endpoints.putIfAbsent(controllerId, endpoint) == null) {
            links.add(new Link(controllerId, endpoint));
        }
    }

    private void selectActiveLink() {
        Link selected = links.stream()
                .filter(link -> link.status.activationIndex() > 0)
                .max(Comparator.comparingLong(link -> link.status.activationIndex()))
                .orElse(null);
        ControllerMessage.Status previousStatus = activeStatus;
        activeLink = selected;
        activeStatus = selected == null ? ControllerMessage.Status.STANDBY : selected.status;
        if (selected != null && !activeStatus.equals(previousStatus)) {
            listener.handleActiveStatus(activeStatus.activationIndex() != previousStatus.activationIndex());
        }
    }

    interface Listener {
        /** The active controller's status changed. With {@code newSession}, messages sent before may have been lost. */
        void handleActiveStatus(boolean newSession);

        void handleMessage(ControllerMessage message);

        MetadataReport createReport();

        /** R16: messages from controllers of a lower generation are dropped. */
        int getMinimumGeneration();
    }

    private final class Link implements PeerListener {
        private final int controllerId;
        private final Endpoint initialEndpoint;
        /** The addresses of all controllers, as this one last announced them. */
        private Map<Integer, Endpoint> announcedEndpoints = Map.of();

        private boolean hasAnswered;

        private @Nullable PeerConnection connection;
        private ControllerMessage.Status status = ControllerMessage.Status.STANDBY;
        private MetadataReport sentReport = MetadataReport.EMPTY;
        private long silentTicks;

        Link(int controllerId, Endpoint initialEndpoint) {
            this.initialEndpoint = initialEndpoint;
            this.controllerId = controllerId;
        }

        void sendPing() {
            if (connection == null) {
                if (!hasAnswered) {
                    selectNextEndpoint();
                }
                hasAnswered = false;
                connection = network.connect(
                        controllerId, Objects.requireNonNull(endpoints.get(controllerId)), PeerService.CONTROL, this);
                silentTicks = 0;
                sentReport = MetadataReport.EMPTY;
            }
            MetadataReport previousReport = sentReport;
            sentReport = listener.createReport();
            sendMessage(new BrokerMessage.Ping(sentReport.omitKnownAncestors(previousReport), false));
        }

        /** A replaced controller can have a new address, and any announcement can be outdated, so all are tried in turn. */
        private void selectNextEndpoint() {
            List<Endpoint> candidates = Stream.concat(
                            Stream.of(initialEndpoint),
                            links.stream()
                                    .flatMap(link -> Stream.ofNullable(link.announcedEndpoints.get(controllerId))))
                    .distinct()
                    .toList();
            endpoints.put(
                    controllerId,
                    candidates.get((candidates.indexOf(endpoints.get(controllerId)) + 1) % candidates.size()));
        }

        void sendMessage(BrokerMessage message) {
            Objects.requireNonNull(connection).sendMessage(BrokerMessage.CODEC, message);
        }

        @Override
        public void handleMessage(ByteBuffer bytes) {
            ControllerMessage message =
                    Objects.requireNonNull(connection).decodeMessage(ControllerMessage.CODEC, bytes);
            recordRoundTrip(Math.max(0, silentTicks - TICKS_PER_PING));
            silentTicks = 0;
            hasAnswered = true;
            if (message instanceof ControllerMessage.Status newStatus) {
                status = newStatus;
                selectActiveLink();
            } else if (message instanceof ControllerMessage.Controllers controllers) {
                announcedEndpoints = controllers.endpoints();
                announcedEndpoints.forEach(ControllerLinks.this::addController);
            } else if (Generations.extractFromIndex(status.activationIndex()) >= listener.getMinimumGeneration()) {
                listener.handleMessage(message);
            }
        }

        @Override
        public void handlePartialMessage() {
            silentTicks = 0;
        }

        @Override
        public void handleClose(CloseReason reason) {
            connection = null;
            status = ControllerMessage.Status.STANDBY;
            selectActiveLink();
        }
    }
}
