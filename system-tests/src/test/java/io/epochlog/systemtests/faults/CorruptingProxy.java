package io.epochlog.systemtests.faults;

import io.epochlog.launcher.NodeSpec;
import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.runtime.network.ProtocolVersions;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A {@link BrokerProxy} that can flip a bit of the log starts that its broker sends. */
final class CorruptingProxy implements AutoCloseable {

    private static final int HANDSHAKE_BYTES = 18;
    private static final int SERVICE_POSITION = 8;
    private static final int REPLICATION_SERVICE_INDEX = 3;
    private static final int HEADER_BYTES = 12;
    private static final int VERSION = ProtocolVersions.SUPPORTED.max();

    private final BrokerProxy proxy;
    private final AtomicInteger remainingFlipCount = new AtomicInteger();

    CorruptingProxy(NodeSpec broker) throws IOException {
        proxy = new BrokerProxy(
                broker,
                () -> BrokerProxy.Copiers.UNCHANGED,
                () -> new BrokerProxy.Copiers(InputStream::transferTo, this::copyPeerMessages));
    }

    /** Changes logStartOffset from 0 to 32 in the next {@code count} messages whose high watermark makes that plausible. */
    void flipLogStarts(int count) {
        remainingFlipCount.set(count);
    }

    boolean hasFlippedAll() {
        return remainingFlipCount.get() <= 0;
    }

    @Override
    public void close() throws IOException {
        proxy.close();
    }

    private void copyPeerMessages(InputStream source, OutputStream target) throws IOException {
        DataInputStream input = new DataInputStream(source);
        byte[] handshake = new byte[HANDSHAKE_BYTES];
        input.readFully(handshake);
        target.write(handshake);
        boolean isReplication = ByteBuffer.wrap(handshake).getShort(SERVICE_POSITION) == REPLICATION_SERVICE_INDEX;
        byte[] header = new byte[HEADER_BYTES];
        while (true) {
            input.readFully(header);
            byte[] message = input.readNBytes(ByteBuffer.wrap(header).getInt());
            if (isReplication) {
                flipLogStart(message);
            }
            target.write(header);
            target.write(message);
        }
    }

    private void flipLogStart(byte[] message) {
        if (!(LeaderMessage.CODEC.decode(ByteBuffer.wrap(message), VERSION) instanceof LeaderMessage.Response response)
                || response.partitions().size() != 1) {
            return;
        }
        LeaderMessage.PartitionData data = response.partitions().getFirst();
        if (data.logStartOffset() == 0 && data.highWatermark() >= 32 && remainingFlipCount.getAndDecrement() > 0) {
            LeaderMessage.PartitionData damaged = new LeaderMessage.PartitionData(
                    data.handle(), data.startedEpochs(), data.batches(), data.highWatermark(), 32, data.appendTimeMs());
            LeaderMessage.CODEC
                    .encode(
                            new LeaderMessage.Response(
                                    response.answers(),
                                    List.of(damaged),
                                    response.liveBytes(),
                                    response.catchUpBytes(),
                                    response.probeSequence()),
                            VERSION)
                    .get(message);
        }
    }
}
