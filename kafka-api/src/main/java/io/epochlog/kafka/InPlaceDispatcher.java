package io.epochlog.kafka;

import io.epochlog.kafka.codec.ProduceRequestReader;
import io.epochlog.kafka.codec.RequestHeaderReader;
import io.epochlog.kafka.codec.RequestReader;
import io.epochlog.kafka.security.AccessGate;
import io.epochlog.kafka.session.InPlaceHandler;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.StartMode;
import io.epochlog.kafka.session.TopicGrants;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Starts Produce and Fetch requests straight from the read buffer, without allocation. It takes only requests that are
 * well-formed, valid and authorized in full. {@link ApiRegistry#decodeFrame} gets all others, and reports their errors.
 * Confined to the state thread.
 */
final class InPlaceDispatcher {
    /** Below the number of entries at which the entry limit can refuse a request. */
    private static final int MAX_TOPIC_COUNT = 64;

    private static final int MAX_PARTITION_COUNT = 1024;

    private final RequestHeaderReader header = new RequestHeaderReader();
    private final Route[] routesByApiKey = new Route[ApiKeys.FETCH.id + 1];
    private final @Nullable AccessGate gate;

    private record Route(short minVersion, short maxVersion, StartMode startMode, InPlaceHandler handler) {}

    InPlaceDispatcher(@Nullable AccessGate gate) {
        this.gate = gate;
    }

    void registerHandler(ApiKeys apiKey, StartMode startMode, InPlaceHandler handler) {
        routesByApiKey[apiKey.id] = new Route(apiKey.oldestVersion(), apiKey.latestVersion(false), startMode, handler);
    }

    boolean tryStartRequest(Session session, ByteBuffer frame) {
        TopicGrants grants = gate == null ? null : gate.findGrants(session);
        if (gate != null && grants == null) {
            return false;
        }
        int position = frame.position();
        int limit = frame.limit();
        InPlaceHandler handler;
        try {
            handler = openRequest(session, frame, grants);
        } catch (RuntimeException _) {
            handler = null; // Nothing has changed yet, and decoding the request fails in the same way.
        }
        if (handler == null) {
            frame.limit(limit).position(position);
            return false;
        }
        handler.getReader().rewindTopics();
        try {
            session.startInPlace(header, handler, grants == null ? null : grants.getResponseGuard());
        } catch (RuntimeException e) {
            session.getContext().failConnection(session, e);
        }
        return true;
    }

    /** Returns null unless the request can start now. */
    private @Nullable InPlaceHandler openRequest(Session session, ByteBuffer frame, @Nullable TopicGrants grants) {
        if (!header.readHeader(frame)) {
            return null;
        }
        Route route = routesByApiKey[header.getApiKey()];
        short version = header.getVersion();
        if (version < route.minVersion() || version > route.maxVersion() || !session.canStart(route.startMode())) {
            return null;
        }
        RequestReader reader = route.handler().getReader();
        reader.openRequest(frame, version);
        if (grants != null && reader instanceof ProduceRequestReader produce && produce.isTransactional()) {
            return null; // The grants do not cover transactional IDs.
        }
        int partitionCount = 0;
        for (int topicCount = 1; reader.readNextTopic(); topicCount++) {
            partitionCount += reader.getRemainingPartitionCount();
            if (topicCount > MAX_TOPIC_COUNT
                    || partitionCount > MAX_PARTITION_COUNT
                    || (grants != null && !grants.isGranted(header.getApiKey(), reader.getTopicKey()))) {
                return null;
            }
        }
        reader.skipToEnd();
        reader.rewindTopics();
        return route.handler().validateRequest() ? route.handler() : null;
    }
}
