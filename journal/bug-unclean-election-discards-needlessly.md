# Unclean elections discarded more than the operator had asked for (L13, L14)

**Found by** a model's review. Kafka's unclean ElectLeaders forced every leaderless partition, also one that awaited only `declare-lost`. It and `force-election --all` included `__consumer_offsets`.

**Cause.** Both mapped to the same forced election, whatever the partition waited for.

**Fix.** The controller refuses an unclean ElectLeaders while a live replica is credible, and names the declaration. The request uses a reserved broker ID, so it needs no new format, and an earlier controller refuses it.
Asking for the cluster's status first was rejected: that is not atomic, and lists only some partitions.
`partition force-election` may still force such a partition: it has `--accept-data-loss`, and its offset gap is the safer choice if a disk may be old.

Neither form forces `__consumer_offsets` unless it is named. ElectLeaders answers `POLICY_VIOLATION` for those partitions, and the command prints how many stay offline.

**Cost.** A runbook needs a second command for the offsets topic. Unclean ElectLeaders is refused until the active controller is upgraded.

**Tests.** `UncleanElectionTest`, `QuarantineRunbookTest`.
