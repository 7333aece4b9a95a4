# A cut-off leader stated an old high watermark

**Found by** an independent tester (a model), as a variant of D13.

**Symptom.** The successor had reported 11, the old leader still reported 10, and `kcat -e` ended one record early.

**Cause.** The election follows 1 s of silence, and the old leader serves for 2 s. Fetch confirmed the leadership only for errors.

**Fix.** Once the controller has not confirmed the broker for 800 ms, or an ISR member is disconnected, every Fetch confirms the leadership first.

**Test.** `ConsumerHazardsTest.failedLeaderReportsNoEndOfTheLog`.

**Cost.** Without a controller, each Fetch takes one more round trip, to the ISR.

**Attempts and remainder.** A second tester showed that the first version missed reset connections
(`leaderWhoseConnectionsAreResetReportsNoEndOfTheLog`).
Two more cases followed. A successor now keeps a live member in its ISR for 800 ms unless that member follows it, which covers a
leader that is cut off as a reassignment removes it. Under a broker timeout below 1 s, the controller backdates its confirmations.
`ConsumerHazardsTest` has both.

Still open: the controller fails a running leader at once, because its peer port refuses connections or it announced its stop, while
that leader's links to its followers are silent. `leaderThatIsCutOffDuringAPlannedMoveReportsNoEndOfTheLog` is expected to fail.
Two exact fixes were rejected by reading, and not built. Waiting 800 ms for every failed leader doubles the stall of each kill.
Confirming every Fetch adds a round trip to all reads, and 200 ms while any follower is slow.
