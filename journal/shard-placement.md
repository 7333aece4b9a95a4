# Evidence, placement and moves with several shards

A broker with [shards](../docs/operating/shards.md) has one incarnation but several stores. Each can be emptied, restored, full or offline by itself. The
controller's evidence (R8) assumed one disk for each broker, and nothing chose or changed a replica's shard.

## Evidence

`ShardEvidenceModel` in `experiments/metadata-rollback` extends the model of one partition's elections to two stores for each broker, with offline
stores and moves. It is randomized, not a proof. It omits WAL positions, forced elections and the recovery from brokers' copies.

| Variant | Result |
|---|---|
| A proof for each store; an offline store is awaited and loses its proof (chosen) | 0 of 10,000,000 seeds fail, with 5.1 million moves |
| Shard 0's proof counts for all stores | A leader lacks a record at seed 53 |
| Any store's proof counts for all | The same at seed 3 |
| An offline store counts as declared lost, or can be elected | The same at seeds 53 and 50 |
| A move keeps the broker in the ISR, or keeps the epoch | The same at seeds 50 and 67 |
| A move needs only one other member | One copy remains at seed 0 |
| The new store joins the ISR before the move is stable | After a rollback, it is deleted with an acknowledged record, at seed 11,790 |

The chosen variant first failed 1 of 2,000,000 seeds. That was the model's error: it counted a store as a holder by a leader's view from before two moves.

The design note expected a summed or highest WAL position to be the hazard. Positions now decide only whether a partition whose every holder lost records
stays offline, so `StoreEvidenceTest` covers that. The seeds' mutation takes position and proof from shard 0.

## Moves

| Option | Why not, or why |
|---|---|
| Relink the files | Extents mix partitions, and a move can cross disks |
| Two reassignments, through two replicas | Recovery and validation assume three or more |
| Only through a spare broker | Keeps three copies, but three brokers have no spare. Not used even where one exists, since it copies twice |
| The leader removes the member, as in a reassignment | Needs another state in `InSyncSet`, and the member could rejoin before the controller's step |
| One record of the controller removes the member and changes the shard (chosen) | The previous epoch's leader only waits for more members than the new one. Brokers treat the old log as unassigned |

None of the rejected options was built. The cost is two copies during a rebuild, for at most 16 partitions of a broker.

The design note said that a log in another store than the metadata names is never deleted. A broker that is down while a partition moves off it and back
finds exactly that state, so only an ISR member's log is kept.

On three local brokers, raising the count from 1 to 3 moved 63 of 96 partitions (8.5 MiB) in 6 s while a producer wrote. All 240,000 records were then read once.

## Placement

The design note gave shard 0 fewer partitions. Its coordinator work was estimated at 1% of a core for each shard and never measured, and a weight would
keep small topics off that shard. It therefore only loses ties, once it has the offsets partitions.

With unequal counts, the bound on sessions can outweigh the balance: emptying the third shard of one broker left its other two with 38 and 58 replicas.

## One shard

The image stores no byte for shards: a flag shares the byte that marks the leader. On the wire, two empty lists add 2 bytes to a partition's record.

`ScaleTest` with 1,000 brokers and 444,000 partitions, in three alternating runs on a heavily loaded machine. The later build also has the hidden ranges of undelete.

| Step | Before shards | First version | Before shards, again | With early returns at one shard |
|---|---|---|---|---|
| Start an epoch of every partition, s | 0.70, 0.92, 0.99 | 1.79, 1.43, 1.71 | 1.35, 1.47, 1.18 | 1.56, 1.19, 1.67 |
| Create all partitions, s | 2.4, 3.6, 2.6 | 3.4, 3.0, 3.2 | 2.8, 3.4, 2.6 | 2.4, 3.2, 4.7 |
| Fail one broker, ms | 20, 19, 33 | 21, 26, 16 | 23, 29, 21 | 18, 24, 75 |

The first version compared the placements of every changed partition. With the early returns the ranges overlap, but the noise would hide a cost of a third.

## Seeds

| Build | Seeds | Failed |
|---|---|---|
| Faults of single stores, few moves | 5,000 | 0 |
| Repeated moves in half of the seeds with shards | 5,981 | 1 |
| Replicas begin on random shards | 5,000, of which 2,461 had shards and 1,498 a move | 0 |

The first two rows were weaker than they looked. With one to three partitions, the placement put nearly every replica on shard 0, so about a third of the seeds
with shards ever forwarded a batch. In the first row, 6 of the first 174 seeds with shards reached a move.

The failure was a stall of a transactional producer for 5 s. An idle call link between two brokers had gone silent after an earlier fault. When a
later fault left it as the only relay to a leader, the call waited for the link's timeout. Nothing in it depends on shards. A relay's link is now reopened if it has been
idle for 1 s. `TransactionRelayTest` reproduces the stall; the seed's schedule had changed by then, so it was not rerun.
