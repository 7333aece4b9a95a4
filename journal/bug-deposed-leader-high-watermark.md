# A cut-off leader stated an old high watermark

**Found by** an independent tester (a model), as a variant of D13.

**Symptom.** The successor had reported 11, the old leader still reported 10, and `kcat -e` ended one record early.

**Cause.** The election follows 1 s of silence, and the old leader serves for 2 s. Fetch confirmed the leadership only for errors.

**Fix.** Once the controller has not confirmed the broker for 800 ms, or an ISR member is disconnected, every Fetch confirms the leadership first.

**Test.** `ConsumerHazardsTest.failedLeaderReportsNoEndOfTheLog`.

**Cost.** Without a controller, each Fetch takes one more round trip, to the ISR.

**Attempts and remainder.** A second tester showed that the first version missed reset connections
(`leaderWhoseConnectionsAreResetReportsNoEndOfTheLog`).
Still open: a leader that is cut off just as a reassignment removes it can state its old value for
those 800 ms, and so can one under a shorter broker timeout. `leaderThatIsCutOffDuringAPlannedMoveReportsNoEndOfTheLog` is
expected to fail. Confirming every Fetch would be exact, and adds that round trip always; it is left to try.
