# A decommission chose a dead target in a large cluster

**Found by** an independent tester (a model), by reading.

**Symptom.** Above 17 brokers, a replica was moved to a dead broker although live ones were available, so the decommission did not finish.

**Cause.** Placement ranks the span, which limits each broker's peers, above liveness. The span of the remaining replicas can contain only dead brokers.

**Fix.** A replacement ranks liveness above the span. Distinct racks and hosts still come first, so a move waits for a rack that is entirely down.

**Test.** `DecommissionTargetTest.prefersLiveBrokerOutsidePlacementSpan`.

**Cost.** Such a move can exceed the peer limit.
