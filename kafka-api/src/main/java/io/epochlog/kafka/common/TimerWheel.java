package io.epochlog.kafka.common;

import io.epochlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Timers for deadlines that change with every request. Starting or stopping one allocates nothing, and usually only
 * sets a field: an entry stays in its slot, and moves on from there if its deadline has become later. Confined to the state thread.
 */
public final class TimerWheel {
    /** One slot per millisecond. A later deadline waits in the last slot first. */
    private static final int SLOT_COUNT = 1024;

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final EventLoop loop;
    private final Slot[] slots = new Slot[SLOT_COUNT];
    private List<Entry> spareEntries = new ArrayList<>();

    public TimerWheel(EventLoop loop) {
        this.loop = loop;
        Arrays.setAll(slots, Slot::new);
    }

    public long getNowMs() {
        return loop.getEventMs();
    }

    /** Creates a stopped timer. */
    public Entry createTimer(Runnable task) {
        return new Entry(task);
    }

    /** A timer that can be started any number of times. */
    public final class Entry {
        private final Runnable task;
        private long deadlineMs = NO_DEADLINE;

        /** The time of the slot that next examines this entry. Its occurrences in other slots are obsolete. */
        private long slotTimeMs = NO_DEADLINE;

        private Entry(Runnable task) {
            this.task = task;
        }

        public boolean isRunning() {
            return deadlineMs != NO_DEADLINE;
        }

        /** Replaces any earlier deadline. The task never runs inside this call. */
        public void startTimer(long nowMs, long newDeadlineMs) {
            deadlineMs = newDeadlineMs;
            if (deadlineMs < slotTimeMs) {
                slotTimeMs = Math.clamp(deadlineMs, nowMs, nowMs + SLOT_COUNT - 1);
                slots[(int) (slotTimeMs % SLOT_COUNT)].addEntry(this);
            }
        }

        public void stopTimer() {
            deadlineMs = NO_DEADLINE;
        }

        private void checkDeadline(long nowMs) {
            slotTimeMs = NO_DEADLINE;
            if (deadlineMs > nowMs) {
                startTimer(nowMs, deadlineMs);
            } else {
                stopTimer();
                task.run();
            }
        }
    }

    /** Has one timer of the loop pending while it has entries. */
    private final class Slot implements Runnable {
        private final int slotIndex;
        private List<Entry> entries = new ArrayList<>();

        Slot(int slotIndex) {
            this.slotIndex = slotIndex;
        }

        void addEntry(Entry entry) {
            if (entries.isEmpty()) {
                loop.scheduleNanos(
                        Math.max(0, TimeUnit.MILLISECONDS.toNanos(entry.slotTimeMs) - loop.getMonotonicNanos()), this);
            }
            entries.add(entry);
        }

        @Override
        public void run() {
            List<Entry> dueEntries = entries;
            entries = spareEntries;
            long nowMs = loop.getMonotonicMs();
            for (Entry entry : dueEntries) {
                if (entry.slotTimeMs % SLOT_COUNT == slotIndex) {
                    entry.checkDeadline(nowMs);
                }
            }
            dueEntries.clear();
            spareEntries = dueEntries;
        }
    }
}
