package io.epochlog.replication.leader;

import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one session's large batches in parts, one batch at a time. Only a few parts are in flight, so that on a slow link
 * the responses of other partitions wait for those and not for the whole batch. Confined to the state thread.
 */
final class LargeBatchSender {
    private static final int MAX_PARTS_IN_FLIGHT = 4;

    private final LeaderSession session;
    private final PeerConnection connection;
    private final int partBytes;
    private final Deque<Runnable> reservationWaiters = new ArrayDeque<>();
    private List<Runnable> waiters = new ArrayList<>();
    private @Nullable Transfer transfer;
    private boolean reserved;
    private int inFlightCount;

    LargeBatchSender(LeaderSession session, PeerConnection connection, int maxReadBytes) {
        this.session = session;
        this.connection = connection;
        partBytes = Math.ceilDiv(maxReadBytes, MAX_PARTS_IN_FLIGHT);
    }

    /**
     * A large batch takes more than one window. Its last part therefore follows the answer to a probe, and with that every
     * entry of its partition that was added to a response before.
     */
    boolean isLarge(int batchBytes) {
        return batchBytes > 2L * MAX_PARTS_IN_FLIGHT * partBytes
                && connection.getProtocolVersion() >= FeatureVersion.V2;
    }

    boolean isBusy() {
        return transfer != null || reserved;
    }

    /** Runs {@code task} once the current batch is sent. */
    void awaitCompletion(Runnable task) {
        waiters.add(task);
    }

    /**
     * Runs {@code task} once the sender is reserved for it, in the order of these calls. It must call {@link #releaseReservation}.
     * Without a reservation, cached batches would always overtake one that is read from the disk.
     */
    void awaitReservation(Runnable task) {
        reservationWaiters.add(task);
    }

    /** Runs {@code sendTask} while the sender is idle. If that sends no batch, the next waiter continues. */
    void releaseReservation(Runnable sendTask) {
        reserved = false;
        sendTask.run();
        if (!isBusy()) {
            endTransfer();
        }
    }

    /** Takes ownership of {@code batch}, whose position is 0. */
    void sendBatch(Subscription subscription, ByteBuffer batch, long appendTimeMs) {
        transfer = new Transfer(subscription, batch, appendTimeMs);
        sendParts();
    }

    private void sendParts() {
        while (transfer != null && inFlightCount < MAX_PARTS_IN_FLIGHT) {
            Transfer current = transfer;
            if (current.subscription().isClosed()) {
                endTransfer();
                return;
            }
            sendNextPart(current);
            if (!current.batch().hasRemaining()) {
                endTransfer();
                current.subscription()
                        .completeLargeBatch(
                                BatchHeader.findEndOffset(current.batch().rewind()));
            }
        }
    }

    private void sendNextPart(Transfer current) {
        ByteBuffer batch = current.batch();
        int position = batch.position();
        int length = Math.min(partBytes, batch.remaining());
        LeaderMessage.PartitionData data =
                current.subscription().createPartData(batch.slice(position, length), current.appendTimeMs());
        session.sendMessage(new LeaderMessage.BatchPart(data, position, batch.limit()));
        batch.position(position + length);
        inFlightCount++;
        session.sendProbe(() -> {
            inFlightCount--;
            session.recordReceiving();
            // Records that are due go first, and the next probe does not wait for the send interval.
            session.sendResponse();
            sendParts();
            session.sendResponse();
        });
    }

    private void endTransfer() {
        transfer = null;
        List<Runnable> dueWaiters = waiters;
        waiters = new ArrayList<>();
        dueWaiters.forEach(Runnable::run);
        if (!reservationWaiters.isEmpty()) {
            reserved = true;
            reservationWaiters.removeFirst().run();
        }
    }

    private record Transfer(Subscription subscription, ByteBuffer batch, long appendTimeMs) {}
}
