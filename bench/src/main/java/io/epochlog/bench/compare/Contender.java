package io.epochlog.bench.compare;

import io.epochlog.bench.cluster.SystemKind;
import io.epochlog.bench.common.BenchException;
import java.util.Arrays;

/** A system and the number of cores to which each of its brokers is pinned. */
public record Contender(SystemKind system, int coresPerBroker) {
    /** Parses {@code SYSTEM:CORES}, such as {@code kafka-fsync:4}. */
    public static Contender parse(String text) {
        for (SystemKind system : SystemKind.values()) {
            if (text.strip().matches(system + ":[1-9]\\d{0,3}")) {
                return new Contender(
                        system,
                        Integer.parseInt(
                                text.strip().substring(system.toString().length() + 1)));
            }
        }
        throw new BenchException("invalid system '" + text + "': expected SYSTEM:CORES with SYSTEM one of "
                + Arrays.toString(SystemKind.values()));
    }

    public String getLabel() {
        return system.getLabel() + ", " + coresPerBroker + (coresPerBroker == 1 ? " core" : " cores");
    }
}
