package io.epochlog.metadata;

/** One registration of a broker (R2). Incarnation numbers are positive and increase with each registration. */
public record BrokerIncarnation(int brokerId, long incarnation) {
    @Override
    public String toString() {
        return brokerId + "#" + incarnation;
    }
}
