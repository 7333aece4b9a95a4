# One partition's refused batch held back other partitions

**Found by** an independent tester, a model.

**Symptom.** While a follower refused one compacted batch, it closed its connection to the leader six times a second. Half of another topic's partitions stayed out of sync, and the log named no partition.

**Cause.** Every refusal of a leader's data was an error of the connection.

**Fix.** The follower gives that partition a new handle, and asks again after 0.1 to 5 s. The end of the old handle travels in the same message as the next acknowledgement, and the leader applies it first.

**Test.** `RefusedBatchTest`, which also shows that the refused batch is not committed; `RefusalMutationTest`; `SessionFuzzTest`.

**Cost.** None.

**Options.** Protocol version 1 still closes the connection. It has no checksums, so a flipped handle can deliver an entry to another partition, and the acknowledgement would then cover a batch that its own partition never got.
