package io.epochlog.controller.publish;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the long polls of brokers with deltas or snapshot chunks, on active and standby controllers alike. Confined to
 * the state thread. Each broker has one connection with at most one message in flight.
 */
public final class MetadataService {
    /** After this many bytes, sending pauses so that other events, such as Raft's heartbeats, get their turn. */
    private static final int BYTES_PER_TURN = 1 << 20;

    private static final long PAUSE_MS = 1;

    /**
     * With more than {@link #MAX_UNPACED_SUBSCRIBERS} subscribers, each waits between two answers, so that frequent changes share
     * messages and their total stays below this rate. A change after a quiet period, and a backlog, are sent at once.
     */
    private static final int ANSWERS_PER_MS = 5;

    private static final int MAX_UNPACED_SUBSCRIBERS = 32;

    /** Well below the time after which a broker replaces a source that lags. */
    private static final long MAX_ANSWER_INTERVAL_MS = 100;

    private final EventLoop loop;
    private final Supplier<MetadataImage> committedImage;
    private final BooleanSupplier isServing;
    private final DeltaLog deltaLog;
    private final int chunkRecordCount;
    private final Metrics.Counter snapshotCounter;
    private final Map<Integer, Subscriber> subscribers = new TreeMap<>();
    private final SequencedSet<Subscriber> queuedSubscribers = new LinkedHashSet<>();
    private @Nullable Snapshot cachedSnapshot;
    private long turnBytes;

    public MetadataService(
            NodeRuntime runtime,
            Supplier<MetadataImage> committedImage,
            BooleanSupplier isServing,
            DeltaLog deltaLog,
            int chunkRecordCount) {
        loop = runtime.loop();
        this.committedImage = committedImage;
        this.isServing = isServing;
        this.deltaLog = deltaLog;
        this.chunkRecordCount = chunkRecordCount;
        snapshotCounter = runtime.metrics()
                .createCounter("controller_metadata_snapshots_total", "Metadata snapshots sent to brokers.");
    }

    public PeerListener acceptConnection(PeerConnection connection) {
        Subscriber subscriber = new Subscriber(connection);
        Subscriber replaced = subscribers.put(connection.getRemoteNodeId(), subscriber);
        if (replaced != null) {
            replaced.connection.close();
        }
        return subscriber;
    }

    public void answerWaitingFetches() {
        subscribers.values().forEach(Subscriber::answerFetch);
        if (cachedSnapshot != null && !isUsable(cachedSnapshot)) {
            cachedSnapshot = null;
        }
    }

    private void sendMessage(PeerConnection connection, ControllerMessage message) {
        turnBytes += connection.sendMessage(ControllerMessage.CODEC, message);
        if (turnBytes >= BYTES_PER_TURN) {
            loop.scheduleMs(PAUSE_MS, this::startTurn);
        }
    }

    private void startTurn() {
        turnBytes = 0;
        while (turnBytes < BYTES_PER_TURN && !queuedSubscribers.isEmpty()) {
            queuedSubscribers.removeFirst().answerFetch();
        }
    }

    /** Brokers that start together share one snapshot, for as long as the retained deltas continue it. */
    private Snapshot getSnapshot() {
        if (cachedSnapshot == null || !isUsable(cachedSnapshot)) {
            cachedSnapshot = new Snapshot(committedImage.get());
        }
        return cachedSnapshot;
    }

    private boolean isUsable(Snapshot snapshot) {
        return snapshot.imageIndex == committedImage.get().getIndex() || deltaLog.hasDeltaAfter(snapshot.imageIndex);
    }

    private final class Subscriber implements PeerListener {
        private final PeerConnection connection;
        private BrokerMessage.@Nullable FetchMetadata waitingFetch;
        private @Nullable Snapshot snapshot;
        private int nextChunkIndex;
        private long nextAnswerMs = Long.MIN_VALUE;
        private boolean answerScheduled;

        Subscriber(PeerConnection connection) {
            this.connection = connection;
        }

        @Override
        public void handleMessage(ByteBuffer bytes) {
            if (!(connection.decodeMessage(BrokerMessage.CODEC, bytes) instanceof BrokerMessage.FetchMetadata fetch)) {
                throw new MalformedDataException("unexpected message on the METADATA service");
            }
            // R13: a controller that has not caught up, or is halted, does not answer. Closing sends the broker to the
            // next source.
            if (!isServing.getAsBoolean()) {
                connection.close();
                handleClose(CloseReason.CLOSED);
                return;
            }
            waitingFetch = fetch;
            answerFetch();
        }

        @Override
        public void handleClose(CloseReason reason) {
            waitingFetch = null;
            queuedSubscribers.remove(this);
            subscribers.remove(connection.getRemoteNodeId(), this);
        }

        void answerFetch() {
            MetadataImage image = committedImage.get();
            BrokerMessage.FetchMetadata fetch = waitingFetch;
            if (fetch == null
                    || !fetch.clusterId().equals(image.getClusterId())
                    || (snapshot == null && fetch.imageIndex() >= image.getIndex())) {
                return;
            }
            long nowMs = loop.getMonotonicMs();
            if (nowMs < nextAnswerMs) {
                scheduleAnswer(nextAnswerMs - nowMs);
                return;
            }
            if (turnBytes >= BYTES_PER_TURN) {
                queuedSubscribers.add(this);
                return;
            }
            waitingFetch = null;
            if (snapshot == null && fetch.imageIndex() > 0 && deltaLog.hasDeltaAfter(fetch.imageIndex())) {
                List<ControllerMessage.Delta> deltas = deltaLog.listDeltasAfter(fetch.imageIndex());
                sendMessage(connection, new ControllerMessage.Deltas(deltas));
                if (subscribers.size() > MAX_UNPACED_SUBSCRIBERS
                        && deltas.getLast().index() == image.getIndex()) {
                    nextAnswerMs = nowMs + Math.min(MAX_ANSWER_INTERVAL_MS, subscribers.size() / ANSWERS_PER_MS);
                }
                return;
            }
            if (snapshot == null) {
                snapshot = getSnapshot();
                nextChunkIndex = 0;
                snapshotCounter.increment();
            }
            sendMessage(connection, snapshot.getChunk(nextChunkIndex++));
            if (nextChunkIndex == snapshot.chunkCount) {
                snapshot = null;
            }
        }

        private void scheduleAnswer(long delayMs) {
            if (!answerScheduled) {
                answerScheduled = true;
                loop.scheduleMs(delayMs, () -> {
                    answerScheduled = false;
                    answerFetch();
                });
            }
        }
    }

    /** An image whose chunks are encoded on first use, so that no single task encodes all of it. */
    private final class Snapshot {
        private final long imageIndex;
        private final int featureVersion;
        private final int chunkCount;
        private final List<ControllerMessage.SnapshotChunk> encodedChunks = new ArrayList<>();
        private List<MetadataRecord> records;

        Snapshot(MetadataImage image) {
            imageIndex = image.getIndex();
            featureVersion = image.getFeatureVersion();
            records = image.toRecords();
            chunkCount = Math.ceilDiv(records.size(), chunkRecordCount);
        }

        ControllerMessage.SnapshotChunk getChunk(int chunkIndex) {
            if (chunkIndex == encodedChunks.size()) {
                int start = chunkIndex * chunkRecordCount;
                RecordList chunk =
                        new RecordList(records.subList(start, Math.min(records.size(), start + chunkRecordCount)));
                encodedChunks.add(new ControllerMessage.SnapshotChunk(
                        imageIndex, chunkIndex, chunkCount, chunk.encodePayload(featureVersion)));
                if (encodedChunks.size() == chunkCount) {
                    records = List.of();
                }
            }
            return encodedChunks.get(chunkIndex);
        }
    }
}
