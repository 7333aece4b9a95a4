package io.epochlog.kafka.session;

import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * The connections that have a response due, in FIFO order. A Fetch response is encoded when its connection is dequeued, so
 * a longer queue makes larger responses, which cost less per record. An empty queue adds no wait. Confined to the state thread.
 */
final class ResponseQueue {
    /** After this many writes or bytes, the loop reads requests and replicates again. */
    private static final int MAX_WRITES_PER_TASK = 32;

    private static final int MAX_BYTES_PER_TASK = 1 << 20;

    /** After a response of this size, the next one is likely to be cut at the client's limit of 1 MiB for a partition. */
    private static final int LARGE_RESPONSE_BYTES = 256 * 1024;

    /** This many small responses cost about as much as 1 MiB, so the bypass takes at most half of the time. */
    private static final int WRITES_PER_BYPASS = 64;

    /** While group members' connections are the minority of the queue, this many other writes precede each of theirs. */
    private static final int WRITES_PER_MEMBER_WRITE = 3;

    private final EventLoop loop;
    private final ArrayDeque<Session> sessions = new ArrayDeque<>();

    /** Connections with large responses. These cannot grow, so a hot partition would fall behind by each wait in a long queue. */
    private final ArrayDeque<Session> bypassSessions = new ArrayDeque<>();

    /** Open-loop producers. Their responses delay no record, so they yield to all others, and absorb a shortage of CPU time. */
    private final ArrayDeque<Session> lowPrioritySessions = new ArrayDeque<>();

    /**
     * Connections with only heartbeats and commits due. In one queue, the 10,000 members of a group would take most turns. Here
     * they get a quarter of them, or half while they are the majority, which keeps their waits below their timeouts.
     */
    private final ArrayDeque<Session> memberSessions = new ArrayDeque<>();

    private final BatchingDelay delay;
    private final Runnable sendTask = this::sendResponses;
    private boolean taskPending;
    private long writesSinceBypass;
    private long writesSinceMemberWrite;

    @SuppressWarnings("unused")
    private int prefetchedSum;

    ResponseQueue(EventLoop loop, BatchingDelay delay) {
        this.delay = delay;
        this.loop = loop;
    }

    int getLength() {
        return sessions.size() + bypassSessions.size() + memberSessions.size() + lowPrioritySessions.size();
    }

    /** Returns for how long the oldest connection of the main queue has waited. */
    long getWaitMs() {
        return sessions.isEmpty()
                ? 0
                : loop.getMonotonicMs() - sessions.getFirst().getQueuedMs();
    }

    void addSession(Session session, long previousResponseBytes) {
        boolean bypassing = previousResponseBytes >= LARGE_RESPONSE_BYTES
                && (bypassSessions.size() + 1) * WRITES_PER_BYPASS < sessions.size();
        (bypassing ? bypassSessions : sessions).addLast(session);
        scheduleTask();
    }

    void addMemberSession(Session session) {
        memberSessions.addLast(session);
        scheduleTask();
    }

    /** {@link #addSession} can still add {@code session} while it waits here. */
    void addLowPrioritySession(Session session) {
        lowPrioritySessions.addLast(session);
        scheduleTask();
    }

    private void scheduleTask() {
        if (!taskPending) {
            taskPending = true;
            loop.executeAtLowPriority(sendTask);
        }
    }

    private void sendResponses() {
        promoteSessions();
        prefetchResponses();
        long sentBytes = 0;
        for (int count = 0;
                count < MAX_WRITES_PER_TASK
                        && sentBytes < MAX_BYTES_PER_TASK
                        && getLength() > lowPrioritySessions.size();
                count++) {
            boolean bypassDue =
                    !bypassSessions.isEmpty() && (writesSinceBypass >= WRITES_PER_BYPASS || sessions.isEmpty());
            boolean memberDue = !bypassDue && isMemberDue();
            ArrayDeque<Session> queue = bypassDue ? bypassSessions : memberDue ? memberSessions : sessions;
            if (queue.getFirst().deferIfTransportIsBehind(sendTask)) {
                return;
            }
            writesSinceBypass = bypassDue ? 0 : writesSinceBypass + 1;
            writesSinceMemberWrite = memberDue ? 0 : writesSinceMemberWrite + 1;
            Session session = queue.removeFirst();
            try {
                sentBytes += session.sendDueResponses();
            } catch (RuntimeException e) {
                session.getContext().failConnection(session, e);
            }
        }
        taskPending = getLength() > 0;
        if (taskPending) {
            loop.executeAtLowPriority(sendTask);
        }
    }

    private boolean isMemberDue() {
        return !memberSessions.isEmpty()
                && (sessions.isEmpty()
                        || writesSinceMemberWrite
                                >= (memberSessions.size() > sessions.size() ? 1 : WRITES_PER_MEMBER_WRITE));
    }

    /** Moves the low-priority connections that are overdue, or that this task has capacity for, to the end of the queue. */
    private void promoteSessions() {
        long overdueMs = loop.getEventMs() - delay.getMaxLowPriorityWaitMs();
        while (!lowPrioritySessions.isEmpty()
                && (sessions.size() < MAX_WRITES_PER_TASK
                        || lowPrioritySessions.getFirst().getLowPriorityStartMs() <= overdueMs)) {
            lowPrioritySessions.removeFirst().endLowPriorityWait();
        }
    }

    private void prefetchResponses() {
        int sum = 0;
        Iterator<Session> iterator = sessions.iterator();
        for (int count = 0; count != MAX_WRITES_PER_TASK && iterator.hasNext(); count++) {
            sum += iterator.next().prefetchResponses();
        }
        prefetchedSum = sum;
    }
}
