package io.epochlog.kafka.session;

import io.epochlog.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * The connections that have a response due, in FIFO order. A Fetch response is encoded when its connection is dequeued, so
 * a longer queue makes larger responses, which cost less per record. An empty queue adds no wait. Confined to the state thread.
 */
final class ResponseQueue {
    /** After this many writes or bytes, the loop reads requests and replicates again. */
    private static final int MAX_WRITES_PER_TASK = 32;

    private static final int MAX_BYTES_PER_TASK = 1 << 20;

    private final EventLoop loop;
    private final ArrayDeque<Session> sessions = new ArrayDeque<>();
    private final Runnable sendTask = this::sendResponses;
    private boolean taskPending;

    ResponseQueue(EventLoop loop) {
        this.loop = loop;
    }

    int getLength() {
        return sessions.size();
    }

    void addSession(Session session) {
        sessions.addLast(session);
        if (!taskPending) {
            taskPending = true;
            loop.executeAtLowPriority(sendTask);
        }
    }

    private void sendResponses() {
        long sentBytes = 0;
        for (int count = 0;
                count < MAX_WRITES_PER_TASK && sentBytes < MAX_BYTES_PER_TASK && !sessions.isEmpty();
                count++) {
            if (sessions.getFirst().deferIfTransportIsBehind(sendTask)) {
                return;
            }
            sentBytes += sessions.removeFirst().sendDueResponses();
        }
        taskPending = !sessions.isEmpty();
        if (taskPending) {
            loop.executeAtLowPriority(sendTask);
        }
    }
}
