# Other partitions' large batches starved a replica that writes waited for

**Found by** the simulator, in the [unreleased work](unreleased-work.md) (seeds 120043139, 120058871 and 120126760).

**Symptom.** After a kill, a partition refused writes for more than 5 s, although its only remaining follower was just a few batches
behind. The same follower kept up with other partitions. With production settings this takes batches above 2 MiB, so a raised
`max.message.bytes`, and enough of them to keep one link busy.

**Cause.** A session sends one large batch at a time. When it was done, all waiting partitions read their batches again, and the first to have
one took the sender. A cached batch always beat one on the disk.

**Fix.** For replicas that commits wait for, the sender is reserved in the order of arrival, and stays reserved during the read.

**Attempts.** A larger live window, larger reads and unconditional catch-up credit each left the seeds failing.

**Test.** `LargeBatchScenarioTest`. It was not run on real processes.

**Cost.** No large batch of that session is sent during the read. Small batches are unaffected.
