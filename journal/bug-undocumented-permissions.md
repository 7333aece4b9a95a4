# Three commands needed undocumented permissions

An independent tester, a model, found it.

**Symptom.** `transaction list` and `transaction abort` failed without Read on every topic, `abort` possibly after aborting. `cluster top` printed only an error,
and exited with 0, once one group existed that its user could not describe.

**Cause.** The first two send DescribeProducers for all topics, which needed Read, as in Kafka. `top` discarded its sample for one denied OffsetFetch.

**Fix.** Describe on the cluster covers DescribeProducers, whose response has no records. `top` shows a denied group without its lag, and exits with 1
after a frame with only an error. Skipping denied topics in `abort` was rejected: it would end a transaction in some of its partitions only.

**Test.** `AuthorizationTest.requiresExactlyTheDocumentedAcls`; `top` is checked by the tester's script `commands-need-undocumented-permissions`.
