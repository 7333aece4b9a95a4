# A pruned or lost lineage gave a wrong truncation or divergence

**Found by** an independent tester (a model); row D34, from seed 700025283.

**Symptom.** A forced leader that had missed 100 epochs dropped records that every replica held. After `cluster recover`, a forced
leader served an uncommitted tail at acknowledged offsets, and a diverged consumer was sent to the log start.

**Cause.** The controller pruned the lineage while a replica was absent. An epoch without a lineage counted as one that never
started. A consumer's lookup ignored that each forced leader truncates to the lineage.

**Fix.** While a replica is out of sync, the lineage keeps 1,024 epochs instead of 64. A forced leader treats a lost lineage like
a pruned one. A consumer gets the log start only after an election without a gap, and the simulator accepts that answer only
there.

That fix still quarantined a forced leader's committed batches above its high watermark, after a recovery or 1,280 missed epochs.
Only the start of the first missed epoch tells a committed tail from a replaced one, so two copies of it are now kept:

- Pruning retains the oldest 128 ancestors while a replica is out of sync. They lie inside the pruned range, where 0.3.0 ignores them.
- Every broker stores the epoch starts of such partitions (`ObservedLineages`), and reports them after a recovery.

**Test.** The `forcedLeader...` cases of `PrunedEpochScenarioTest` and `LostLineageTest`.

**Cost.** Up to 10 KB of controller state for each partition with an absent replica. Each broker has one more thread, holds up to
100,000 entries ([since raised](metadata-decoder.md)), and rewrites one file at most once a second while such partitions change.

**Attempts and remainder.** Two tests are expected to fail:

- No surviving node saw the missed epochs. No fix is possible: the surviving disks are the same whether the lost replicas committed the
  tail or replaced it, and keeping a replaced tail would serve other records at acknowledged offsets.
- A second replica leaves over 32 epochs after the first, before the ISR is complete again, and then misses 1,024 more. An exact fix
  needs each replica's departure epoch in the replicated state, which is a new format. Not pruning at all would break R15.
