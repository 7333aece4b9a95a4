package io.epochlog.runtime.order;

import io.epochlog.runtime.EventLoop;

/**
 * The rule for late requests: a request is executed only if no other connection has changed its key since the request can first
 * have been sent. A client that has given up on a request continues on another connection, and the network can still deliver the
 * request afterwards. A client that still waits repeats a refused request on a new connection.
 *
 * <p>An instance belongs to one leadership, and is confined to the thread of its {@link StampTable}. Check and record a key in
 * the task that changes the state, after every wait.
 */
public final class RequestOrder {
    /** The start of a leadership that inherits no state. */
    public static final long NO_PREDECESSOR = Long.MIN_VALUE;

    static final long NO_CONNECTION_ID = -1;

    private final EventLoop clock;
    private final StampTable stamps;
    private final long leadershipStartNanos;

    /** Every key counts as changed at {@code leadershipStartNanos}, since the changes of earlier leaders have no stamps here. */
    public RequestOrder(EventLoop clock, StampTable stamps, long leadershipStartNanos) {
        this.clock = clock;
        this.stamps = stamps;
        this.leadershipStartNanos = leadershipStartNanos;
    }

    /** Returns whether a request of {@code sender} could undo a later change of {@code key}, and must be refused. */
    public boolean mayBeLate(RequestSender sender, OrderKey key) {
        return mayPrecedeLeadership(sender) || mayPrecedeChange(sender, key);
    }

    /** Like {@link #mayBeLate}, for a request that cannot undo a change under an earlier leader. */
    public boolean mayPrecedeChange(RequestSender sender, OrderKey key) {
        return stamps.getOrCreateStamp(key).getChangeNanosOfOthers(sender.connectionId()) >= sender.earliestSendNanos();
    }

    /** Call for each executed request, also if it has left the value unchanged. */
    public void recordChange(RequestSender sender, OrderKey key) {
        stamps.getOrCreateStamp(key).recordChange(sender.connectionId(), clock.getMonotonicNanos());
    }

    /** Like {@link #recordChange}, for a change that no request on this broker's connections has made. */
    public void recordMarker(OrderKey key) {
        stamps.getOrCreateStamp(key).recordChange(NO_CONNECTION_ID, clock.getMonotonicNanos());
    }

    private boolean mayPrecedeLeadership(RequestSender sender) {
        return leadershipStartNanos >= sender.earliestSendNanos();
    }
}
