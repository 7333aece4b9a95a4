# Disks that their proof files showed to be old were elected

**Found by** an independent tester (a model): `tiering/proven-rollback-elected-without-force`.

**Symptom.** All three brokers restarted on copies that lacked ten acknowledged records. The cluster became healthy, and acknowledged new records at those offsets.

**Cause.** `WalProof` treated a file that was ahead of the WAL like a missing one. The controller knew only the position of the last heartbeat, so the stores were unproven but credible.

**Fix.** `RollbackEvidence` compares the WAL's end with the proof, and the registration reports `behindProof`, which `Credibility` counts as the loss of the store.
A second proof file names the directory, since another can have been at the same path, and keeps the finding until a registration is durable.

**Test.** `LastCopyTest.disksBehindTheirProofsAwaitAForcedElection`, `WalProofTest`. `ProvenRollback` is the simulator's fault; the mutation
`R8_STORE_BEHIND_ITS_PROOF_STAYS_CREDIBLE` fails 20 of 60 seeds with its kinds.

**Cost.** One more file on tmpfs for each store, written at its start. A store whose last synced frame is damaged now counts as lost, and is read in full before it rejoins.

**Attempts and remainder.** The finding proposed to mark all partitions as damaged. By reading, that breaks the documented restore of a backup on hosts that were not rebooted:
every log would count as lost after `cluster recover`. So the controller ignores the flag in a store's first registration after a recovery. A controller of 0.4.0 ignores it too, and
a proof that 0.4.0 wrote names no directory. The controllers' own proofs needed no change: a mismatch already flags the voter.
