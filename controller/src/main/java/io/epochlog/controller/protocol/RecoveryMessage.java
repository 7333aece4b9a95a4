package io.epochlog.controller.protocol;

import io.epochlog.metadata.BrokerQuorum;
import io.epochlog.metadata.GenerationHistory;
import io.epochlog.metadata.ImageStamp;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.runtime.network.Endpoint;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** R16: the messages of the RECOVERY service. Each connection carries one {@link Query} and its answer. */
public sealed interface RecoveryMessage {
    Codec<RecoveryMessage> CODEC = Codec.deriveFrom(RecoveryMessage.class);

    /** Unless {@code generation} is 0, the broker is to refuse all lower generations from now on. */
    @WireTag(1)
    record Query(int generation, boolean imageRequested) implements RecoveryMessage {}

    /** A controller's answer. */
    @WireTag(2)
    record ControllerRunning() implements RecoveryMessage {}

    /** The answer of a broker with an empty disk, or at feature version 1. */
    @WireTag(3)
    record NoImage() implements RecoveryMessage {}

    /**
     * Describes a broker's durable image.
     *
     * @param promised whether the queried generation was above all that the broker knew, and is now durable
     * @param highestGeneration the highest generation that the broker knew before, or that its epochs may have reached
     * @param recordLists if requested, the image as the payloads of {@link RecordList}s
     * @param recoveryBarrier see {@link io.epochlog.metadata.MetadataHistory#getRecoveryBarrier}
     */
    @WireTag(4)
    record StoredImage(
            UUID clusterId,
            boolean promised,
            int highestGeneration,
            long imageIndex,
            long stableBarrier,
            BrokerQuorum quorum,
            Map<Integer, Endpoint> brokerEndpoints,
            List<ByteBuffer> recordLists,
            @Since(3) long recoveryBarrier,
            @Since(4) @Nullable ImageStamp stamp,
            @Since(4) List<GenerationHistory> histories)
            implements RecoveryMessage {
        public boolean showsAsAbandoned(int brokerId, StoredImage other) {
            ImageStamp otherStamp = other.stamp;
            return otherStamp != null
                    && clusterId.equals(other.clusterId)
                    && histories.stream().anyMatch(history -> history.isAbandoned(brokerId, otherStamp));
        }
    }
}
