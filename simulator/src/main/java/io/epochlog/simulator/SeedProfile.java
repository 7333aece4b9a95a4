package io.epochlog.simulator;

import io.epochlog.simulator.cluster.FaultKind;
import java.util.Collections;
import java.util.List;

/** What a seed draws before its run starts. */
public record SeedProfile(
        List<FaultKind> kinds,
        int initialFeatureVersion,
        boolean withTransactions,
        boolean withUndeletion,
        boolean withLateChanges,
        boolean withTiering,
        boolean withShards) {
    public boolean hasFaults(FaultKind... requiredKinds) {
        return kinds.containsAll(List.of(requiredKinds));
    }

    public boolean lacksFaults(FaultKind... excludedKinds) {
        return Collections.disjoint(kinds, List.of(excludedKinds));
    }
}
