# Kafka Streams charged records twice after a restore

**Found by** an independent tester, a model: `operator-2/streams-charges-twice-after-restore`. It is a regression from the restore gap.

**Symptom.** `examples/HourlyBilling.java` billed 2500 cents for an input of 1500, without an error.

**Cause.** The state directory kept totals from after the backup. Its checkpoint lay in the gap, where a Fetch is valid. Streams seeks without an epoch, and discards its state only after `OFFSET_OUT_OF_RANGE`.

**Fix.** A client whose ID ends in `-restore-consumer` gets that error past the start of any gap, and at a position in a deleted topic. With only this change, the script passed once on the unchanged example.
In an earlier release's source, Streams takes a position at or above the end offset for a complete restoration after one poll, so a slow answer can come too late, as on Kafka. The example therefore also calls `cleanUp()`.

**Rejected.** The error for all consumers: default ones would skip to the log end. A latest offset above the gap: a restoration from a valid checkpoint would never end.

**Test.** `ForcedElectionScenarioTest.streamsCheckpointAfterRemovedRecordsIsOutOfRange`.

**Cost.** The example reads its whole changelog at each start.

**Global stores** have their own consumer, whose ID ends in `-global-consumer`, and it now gets the error too. Streams then wipes the store and stops, and the next start rebuilds it.
`experiments/reproductions-0.5.0/testers/operator-2/scripts/global-store-outlives-restore` shows that.

**No fix exists** for other applications with local checkpoints and no epoch. Their Fetch equals that of a consumer without state, for which the error is the rejected option above.
`checkpointOfUnknownApplicationAfterRemovedRecordsIsOutOfRange` is expected to fail.

## Regression

An independent tester, a model, named an ordinary consumer `billing-global-consumer` (`consumer-named-global-skips-records`). It was taken for a global store's, got `OFFSET_OUT_OF_RANGE`, and skipped records.
Both patterns now need a part that only Kafka Streams generates: a thread's name, or the process ID of the default `client.id`. A global store of an application that sets `client.id` is therefore not told.
**Test:** `ForcedElectionScenarioTest.applicationWhoseNameResemblesStreamsContinuesAfterGap`.
