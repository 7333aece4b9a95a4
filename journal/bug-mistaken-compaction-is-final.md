# A mistaken `cleanup.policy=compact` could not be undone

**Found by** the audit of the known issues.

**Symptom.** Within a minute of the change, superseded records were gone, although a lowered retention limit is reversible for `undelete.retention.ms`.

**Cause.** Nothing recorded when compaction was turned on.

**Fix.** The change, also by a cluster-wide default, sets `limitLoweredTimeMs`. A leader raises neither point nor horizon until `undelete.retention.ms` after that time.

**Test.** `CompactionScenarioTest.changeToCompactionIsReversibleAcrossLeaderChange`, `RetentionUpgradeTest.changeToCompactionWaitsForTheRetentionTime`.

**Cost.** Compaction also pauses for that long after a lowered retention limit or an undeletion, even beyond `max.compaction.lag.ms`. After the change, normally expired records stay restorable for that long too.

**Options.** A separate time would avoid those costs, but needs a new format, and so would not work before the finalization. The pause after an undeletion is needed anyway: a default can have turned compaction on while the topic was hidden. After a finalization from below feature version 4, a change has no time until the retention time has begun. The controller refuses it until then, unless `undelete.retention.ms` is 0.
