package io.epochlog.server.client;

import io.epochlog.runtime.Prefetchable;
import io.epochlog.server.loop.IoLoop;
import java.util.ArrayList;
import java.util.List;

/** Collects the events of one poll, so that their sockets are {@link Prefetchable prefetched} together. Confined to the loop. */
final class ReadySockets {
    /** The state of this many sockets stays in the processor's cache until the last of them is handled. */
    private static final int MAX_SOCKET_COUNT = 32;

    private final IoLoop loop;
    private final List<EpollSocketIo> sockets = new ArrayList<>(MAX_SOCKET_COUNT);
    private final int[] eventMasks = new int[MAX_SOCKET_COUNT];
    private final Runnable handleTask = this::handleEvents;

    @SuppressWarnings("unused")
    private int prefetchedSum;

    ReadySockets(IoLoop loop) {
        this.loop = loop;
    }

    void addSocket(EpollSocketIo socket, int eventMask) {
        if (sockets.isEmpty()) {
            loop.executeAfterPoll(handleTask);
        }
        eventMasks[sockets.size()] = eventMask;
        sockets.add(socket);
        if (sockets.size() == MAX_SOCKET_COUNT) {
            loop.runGuarded(handleTask);
        }
    }

    private void handleEvents() {
        int sum = 0;
        for (int index = 0; index < sockets.size(); index++) {
            sum += sockets.get(index).prefetchState();
        }
        prefetchedSum = sum;
        try {
            for (int index = 0; index < sockets.size(); index++) {
                sockets.get(index).handleEvents(eventMasks[index]);
            }
        } finally {
            sockets.clear();
        }
    }
}
