# One Fetch stopped each leader in turn

**Found by** an independent tester, a model.

**Symptom.** A recreated topic had its log start inside a batch with a timestamp below -1. A Fetch from a position of the deleted topic ended the broker, and then the next leader.

**Cause.** The state thread removed the deleted records with Kafka's batch builder, which throws for such a timestamp. It could also recompress 64 MiB there.

**Fix.** `ColdReader` serves these positions from the cache, the disk and the bucket, within its memory account. `BatchRewriter` removes the records on a reader thread.

**Test.** `RecreationScenarioTest.positionInDeletedTopicContinuesAtLogStartOffset` and `...InTheBucket`.

**Cost.** The first Fetch from such a position takes one or two more thread switches.

**Options.** A remainder that each cursor builds and keeps by itself was simpler, but its memory had no account.
