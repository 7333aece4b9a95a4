# A replaced leader answered Fetch during its last confirmation (W1, W3)

**Found by** independent testers (models); the case of the stalled disk by reading.

**Symptom.** A leader that was cut off stated an old high watermark as the log's end (W1), or served records whose deletion had succeeded (W3), for up to 800 ms.

**Cause.** A leader answers Fetch without asking anyone for 800 ms after a heartbeat. Three paths did not wait for that:

| Path | Fix |
|---|---|
| The controller failed a broker for a stalled WAL while it confirmed its heartbeats | From a third of that timeout on, the confirmations are backdated, and the failure waits for the last one |
| A topic's deletion succeeded once one member of each ISR had it | The reply waits for all live members, or 800 ms |
| A new leader deleted records before its epoch had committed | It waits for the commit, or 800 ms |

The expected failure for W1's planned move was stale: its scripted controller elected at once, and the test passes with the production controller.

**Test.** `ConsumerHazardsTest.leaderThatIsCutOffAsItFailsForAStalledDiskReportsNoEndOfTheLog` and `leaderThatIsCutOffDuringAPlannedMoveReportsNoEndOfTheLog`;
the two `leaderThatIsCutOff` tests of `PartialViewTest`.

**Cost.** A deletion takes up to 800 ms longer while a replica is silent, or the epoch cannot commit. A leader with a stalled disk confirms each Fetch.
The first version also delayed the undeletion of records, which needs no wait, and hid a mutation of that rule from the seeds.
Like R10 itself, this relies on the rates of monotonic clocks. Confirming every Fetch would not, and was [rejected](bug-deposed-leader-high-watermark.md) for its round trip.
