# A broker that was restored to before a move between shards kept a partition offline

**Found by** seeds 710008258 and 720005889 on 34cad19d. The first was listed as a stall of a producer that skips sequences; every client of the partition was stalled.

**Cause.** The replica had moved to another shard and rejoined the ISR. The broker's stores were then restored, so the old shard had a log and the named one had none.
`ShardGuard` took that for wrong routing and gave the replica no role. It therefore never reported, and an election without a proven member waits for every replica.

| Option | Result |
|---|---|
| Create the empty log if the registration found the store lost | Rejected by reading: a restore can go undetected, as after the recovery in the first seed |
| Report a position without a log | Rejected by reading: that replica could be elected, and still have no role |
| Always register the log as lost | Rejected by reading: a wrong election would then make every running member give up its log |
| **Register it as lost if the ISR names an earlier incarnation** | Chosen. Stores cannot be restored within one incarnation, so that case still stops the replica |

The old log stays until the broker has left or rejoined the ISR, because it can be the only copy of some records.

The rule adds no new kind of evidence: it is the registered loss that a follower uses before it empties its log (`PlannedLosses`). It has no model of its own.

**Tests.** Both seeds pass on their build with the fix. `ShardHazardsTest` has two scenarios, and `ShardHazardsMutationTest` a mutation for each half.
