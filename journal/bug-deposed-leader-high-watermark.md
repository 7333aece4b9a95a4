# A cut-off leader states an old high watermark for up to a second (open)

**Found by** an independent tester (a model), as a variant of D13.

**Symptom.** The successor had reported 11, the old leader still reported 10, and `kcat -e` ended one record early.

**Cause.** The election follows 1 s of silence, and the old leader serves for 2 s. Fetch confirms the leadership only for errors.

**Fix.** None yet. ListOffsets is confirmed, so a client that needs the end should ask for the latest offset.

**Test.** `ConsumerHazardsTest.deposedLeaderReportsNoEndOfTheLog` is expected to fail.

**Cost.** None.

**Attempts and remainder.** Considered, not built. A lease shorter than the failure timeout depends on clocks, and ends reads
without a quorum. Confirming only a cursor's first Fetch misses a reader that reaches the end later. Confirming every Fetch is
exact, and adds a round trip to the ISR to each; that is the fix left to try.
