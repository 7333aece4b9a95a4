package io.epochlog.bench.cluster;

import java.util.Locale;

/** The systems that the benchmark can start on this machine. */
public enum SystemKind {
    EPOCHLOG("epochlog"),
    KAFKA("Kafka " + KafkaProgram.VERSION),
    KAFKA_FSYNC("Kafka " + KafkaProgram.VERSION + " with fsync");

    private final String label;

    SystemKind(String label) {
        this.label = label;
    }

    public String getLabel() {
        return label;
    }

    /** Returns the spelling on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
