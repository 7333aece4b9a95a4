package io.epochlog.storage.repair;

import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.api.RepairPeers;
import io.epochlog.storage.api.RepairSource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects the copies of one damaged range: the local one, and then each live replica's until it is complete. State thread. */
final class RangeFetch {
    private final RepairPeers peers;
    private final Iterator<Integer> remainingBrokerIds;
    private final BatchSelection selection;
    private final Predicate<RangeCopy> admission;
    private final Consumer<Result> callback;
    private final List<Integer> lackingBrokerIds = new ArrayList<>();
    private final List<Integer> answeredBrokerIds = new ArrayList<>();
    private final List<Integer> silentBrokerIds = new ArrayList<>();
    private final Map<Integer, Long> deletedEndOffsets = new TreeMap<>();
    private boolean allAnswered = true;

    /**
     * The batches that were found, up to {@code endOffset}, which can be below the end of the request.
     *
     * @param firstLostOffset the first offset of which every live replica has said that it has no copy, or -1
     * @param lackingBrokerIds the replicas whose logs do not include the first requested offset
     * @param silentBrokerIds the replicas that were asked and did not answer
     * @param deletedEndOffsets each answer's {@link RangeCopy#deletedEndOffset}, by broker ID
     */
    record Result(
            List<BatchCopy> batches,
            long endOffset,
            long firstLostOffset,
            List<Integer> lackingBrokerIds,
            List<Integer> silentBrokerIds,
            Map<Integer, Long> deletedEndOffsets) {}

    RangeFetch(
            RepairPeers peers,
            List<Integer> brokerIds,
            RangeRequest request,
            Predicate<RangeCopy> admission,
            Consumer<Result> callback) {
        this.admission = admission;
        this.peers = peers;
        this.callback = callback;
        remainingBrokerIds = brokerIds.iterator();
        selection = new BatchSelection(request);
    }

    void start(RepairSource localSource) {
        localSource.readRange(selection.getRequest(), this::addCopy);
    }

    private void addCopy(@Nullable RangeCopy copy) {
        if (copy == null || !admission.test(copy)) {
            allAnswered = false;
        } else {
            selection.addCopy(copy);
        }
        if (remainingBrokerIds.hasNext() && !selection.isVerified()) {
            requestCopy(remainingBrokerIds.next());
            return;
        }
        List<BatchCopy> batches = selection.selectBatches(allAnswered);
        long endOffset = selection.getRequest().range().endOffset();
        long missingOffset = selection.findFirstMissingOffset(batches);
        callback.accept(new Result(
                batches,
                endOffset,
                allAnswered && missingOffset < endOffset ? missingOffset : -1,
                lackingBrokerIds,
                silentBrokerIds,
                deletedEndOffsets));
    }

    private void requestCopy(int brokerId) {
        RepairSource source = peers.findSource(brokerId);
        if (source == null) {
            addCopy(null);
            return;
        }
        source.readRange(selection.getRequest(), copy -> {
            if (copy == null) {
                silentBrokerIds.add(brokerId);
            } else if (copy.inLog()) {
                deletedEndOffsets.put(brokerId, copy.deletedEndOffset());
            } else {
                lackingBrokerIds.add(brokerId);
            }
            boolean usable = copy != null && mayUseCopy(brokerId, copy);
            if (copy != null) {
                answeredBrokerIds.add(brokerId);
            }
            addCopy(usable ? copy : null);
        });
    }

    private boolean mayUseCopy(int brokerId, RangeCopy copy) {
        RangeRequest request = selection.getRequest();
        return request.range().startOffset() >= copy.getCompaction().point()
                || peers.mayUseCompactedCopy(
                        request.partitionId(), brokerId, copy.getCompaction().baseEpoch(), answeredBrokerIds);
    }
}
