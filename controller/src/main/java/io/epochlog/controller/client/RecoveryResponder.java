package io.epochlog.controller.client;

import io.epochlog.controller.protocol.RecordList;
import io.epochlog.controller.protocol.RecoveryMessage;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.Release;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * R16: answers one query of a recovery from the broker's durable image. Confined to the state thread. Only a controller
 * may ask; with TLS between nodes, the connection's node ID is that of its certificate.
 */
final class RecoveryResponder implements PeerListener {
    /** More elections of one partition than can separate the newest persisted image from the lost controllers'. */
    private static final int EPOCH_MARGIN = 1 << 22;

    private final PeerConnection connection;
    private final Set<Integer> controllerIds;
    private final MetadataStore store;

    RecoveryResponder(PeerConnection connection, Set<Integer> controllerIds, MetadataStore store) {
        this.connection = connection;
        this.controllerIds = controllerIds;
        this.store = store;
    }

    @Override
    public void handleMessage(ByteBuffer bytes) {
        if (!controllerIds.contains(connection.getRemoteNodeId())) {
            throw new MalformedDataException("nodeId=" + connection.getRemoteNodeId()
                    + " may not recover the cluster: it is not in controllers=" + controllerIds);
        }
        if (!(connection.decodeMessage(RecoveryMessage.CODEC, bytes) instanceof RecoveryMessage.Query query)
                || query.generation() > Generations.MAX_GENERATION) {
            throw new MalformedDataException("invalid query on the RECOVERY service");
        }
        if (!store.hasImage()) {
            sendAnswer(new RecoveryMessage.NoImage());
            return;
        }
        MetadataImage image = store.getImage();
        // Such a command would obtain a promise, and then fail to decode the image.
        if (connection.getProtocolVersion() < image.getFeatureVersion()) {
            throw new MalformedDataException("a recovery with protocolVersion=" + connection.getProtocolVersion()
                    + " cannot read metadata of featureVersion=" + image.getFeatureVersion()
                    + "; use bin/epochlog of release " + Release.VERSION);
        }
        int knownGeneration = store.getGeneration();
        // A generation is promised once, so two recoveries cannot both obtain a majority for it.
        boolean promised = query.generation() > knownGeneration;
        if (promised) {
            store.promiseGeneration(query.generation());
        }
        store.awaitDurable(() -> store.computeOnDiskThread(
                () -> describeImage(image, knownGeneration, promised, query.imageRequested()), this::sendAnswer));
    }

    @Override
    public void handleClose(CloseReason reason) {}

    private void sendAnswer(RecoveryMessage answer) {
        connection.sendMessage(RecoveryMessage.CODEC, answer);
    }

    private static RecoveryMessage describeImage(
            MetadataImage image, int knownGeneration, boolean promised, boolean imageRequested) {
        int highestEpoch = image.getTopics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .mapToInt(PartitionState::epoch)
                .max()
                .orElse(0);
        Map<Integer, Endpoint> endpoints = new TreeMap<>();
        image.getBrokers()
                .forEach(broker -> endpoints.put(
                        broker.identity().brokerId(), broker.profile().peerEndpoint()));
        return new RecoveryMessage.StoredImage(
                Objects.requireNonNull(image.getClusterId()),
                promised,
                Math.max(knownGeneration, Generations.extractFromEpoch(highestEpoch + EPOCH_MARGIN)),
                image.getIndex(),
                image.getHistory().stableBarrier(),
                image.getHistory().quorum(),
                endpoints,
                imageRequested ? RecordList.encodeImage(image) : List.of(),
                image.getHistory().getRecoveryBarrier(),
                image.getStamp(),
                image.listGenerationHistories());
    }
}
