# Followers dropped the last copy of records that a forced leader never had

**Found by** a model's reading of an earlier fix, and shown in the simulator.

**Symptom.** The bucket had lost an object, and the forced leader continued after the uploads. Returning followers raised their log starts to the leader's, and no copy remained.

**Cause.** A follower took the leader's local start as evidence that the objects below it had been checked. A forced leader checks only those of the records that it has.

**Fix.** A follower checks each object itself before it drops records that precede the last forced election (`DropCheck`). It keeps those of a lost one, and uploads it again once it leads.
If a snapshot replaces such records, they go to quarantine. The condition is derived from the log's epochs, so it needs no format and survives restarts.

| Option | Result |
|---|---|
| The forced leader checks all objects first | An empty one would download the whole partition before it serves, and could repair nothing |
| Quarantine instead of each such drop | Copies intact logs, and frees no space |

**Tests.** `TieredStorageFaultTest`: `followersKeepRecordsWhoseObjectForcedLeaderHasNotChecked`, `followerQuarantinesUncheckedRecordsThatSnapshotReplaces`.

**Cost.** After a forced election, each follower downloads its earlier local records once. While an object is lost, it drops nothing after it. One that needs a snapshot copies its log to quarantine.
