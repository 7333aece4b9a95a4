package io.epochlog.runtime.network;

/** Why a {@link PeerConnection} ended. */
public enum CloseReason {
    /** The remote host refused the connection: no process listens there. */
    REFUSED,
    /** Any other end: closed by the peer, reset, unreachable, or a protocol error. */
    CLOSED
}
