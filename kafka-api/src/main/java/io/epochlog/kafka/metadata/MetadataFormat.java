package io.epochlog.kafka.metadata;

import io.epochlog.kafka.session.Exchange;

/**
 * What the encoding of a topic's Metadata entry depends on.
 *
 * @param omitsLeaderErrors whether a partition without a leader has no error code, only the leader -1
 */
record MetadataFormat(short version, boolean omitsLeaderErrors) {
    /** The Java client 4.0. Earlier admin clients may rely on the error code. */
    private static final short FIRST_VERSION_WITHOUT_LEADER_ERRORS = 13;

    /**
     * The Java client repeats its request while any partition of its topics has LEADER_NOT_AVAILABLE; without the code, only
     * while it uses that partition. Sarama and franz-go need the code to send records without a key elsewhere.
     */
    static MetadataFormat selectFormat(Exchange exchange) {
        return new MetadataFormat(
                exchange.getVersion(),
                exchange.getVersion() >= FIRST_VERSION_WITHOUT_LEADER_ERRORS
                        && exchange.getSession().isJavaClient());
    }
}
