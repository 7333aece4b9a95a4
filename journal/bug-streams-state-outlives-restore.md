# Kafka Streams charged records twice after a restore

**Found by** an independent tester, a model: `operator-2/streams-charges-twice-after-restore`. It is a regression from the restore gap.

**Symptom.** `examples/HourlyBilling.java` billed 2500 cents for an input of 1500, without an error.

**Cause.** The state directory kept totals from after the backup. Its checkpoint lay in the gap, where a Fetch is valid. Streams seeks without an epoch, and discards its state only after `OFFSET_OUT_OF_RANGE`.

**Fix.** A client whose ID ends in `-restore-consumer` gets that error past the start of any gap, and at a position in a deleted topic. With only this change, the script passed once on the unchanged example.
In an earlier release's source, Streams takes a position at or above the end offset for a complete restoration after one poll, so a slow answer can come too late, as on Kafka. The example therefore also calls `cleanUp()`.

**Rejected.** The error for all consumers: default ones would skip to the log end. A latest offset above the gap: a restoration from a valid checkpoint would never end.

**Test.** `ForcedElectionScenarioTest.streamsCheckpointAfterRemovedRecordsIsOutOfRange`.

**Cost.** The example reads its whole changelog at each start. Global stores, and other applications with local checkpoints and no epoch, are not recognized.
