package io.epochlog.replication.follower;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.epoch.EpochHistory;
import java.util.ArrayList;
import java.util.List;

/**
 * R6: finds the longest prefix that a follower's log shares with its leader's. Each round asks where the cursor's epoch
 * ends on the leader, and moves the cursor back, until the leader has that epoch too. One lookup carries several
 * rounds. The log changes only afterwards, in one truncation.
 */
final class TruncationSearch {
    private final EpochHistory history;
    private final long logEndOffset;
    private final int lookupEpochCount;
    private LogPosition cursor;
    private int roundCount;

    private boolean complete;

    TruncationSearch(EpochHistory history, long logEndOffset, int lookupEpochCount) {
        this.history = history;
        this.logEndOffset = logEndOffset;
        this.lookupEpochCount = lookupEpochCount;
        cursor = new LogPosition(history.getLastEpoch(), logEndOffset);
    }

    /** Returns the epochs of the next lookup: the cursor's and those before it, newest first. */
    List<Integer> listLookupEpochs() {
        List<Integer> epochs = new ArrayList<>();
        for (int epoch = cursor.epoch(); epoch >= 0 && epochs.size() < lookupEpochCount; ) {
            epochs.add(epoch);
            epoch = history.findEpochEnd(epoch - 1, logEndOffset).epoch();
        }
        return epochs;
    }

    /** Applies the leader's answers to {@link #listLookupEpochs}. */
    void applyAnswers(List<LogPosition> epochEnds) {
        List<Integer> epochs = listLookupEpochs();
        if (epochEnds.size() != epochs.size()) {
            throw new MalformedDataException("epochEnds=" + epochEnds + " do not answer epochs=" + epochs);
        }
        for (int index = 0; index < epochs.size() && !complete; index++) {
            if (epochs.get(index) == cursor.epoch()) {
                applyRound(epochEnds.get(index));
            }
        }
        complete |= cursor.epoch() < 0;
    }

    boolean isComplete() {
        return complete;
    }

    /** Returns the end of the shared prefix, once the search is complete. */
    LogPosition getResult() {
        return cursor;
    }

    int getRoundCount() {
        return roundCount;
    }

    private void applyRound(LogPosition leaderEnd) {
        roundCount++;
        if (leaderEnd.epoch() < 0 && leaderEnd.offset() > 0) {
            // The leader has pruned its history below this offset. It has later epochs from there on, and a snapshot
            // will replace
            // the rest.
            long offset = Math.min(cursor.offset(), leaderEnd.offset());
            moveCursor(new LogPosition(Math.min(cursor.epoch(), history.findEpochAt(offset)), offset));
            complete = true;
            return;
        }
        if (leaderEnd.epoch() < cursor.epoch()) {
            // The leader's offset belongs to other records here, and may even fall inside a batch.
            moveCursor(history.findEpochEnd(leaderEnd.epoch(), logEndOffset));
            return;
        }
        long epochStartOffset =
                history.findEpochEnd(cursor.epoch() - 1, logEndOffset).offset();
        if (leaderEnd.epoch() > cursor.epoch() || leaderEnd.offset() < epochStartOffset) {
            throw new MalformedDataException("answer=" + leaderEnd + " is impossible for epoch=" + cursor.epoch()
                    + ", which starts at offset=" + epochStartOffset);
        }
        cursor = new LogPosition(cursor.epoch(), Math.min(cursor.offset(), leaderEnd.offset()));
        complete = true;
    }

    private void moveCursor(LogPosition position) {
        cursor = position.epoch() < 0 ? LogPosition.EMPTY : position;
    }
}
