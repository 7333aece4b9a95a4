# Operator commands failed if a topic was deleted meanwhile

**Found by** an independent tester (a model).

**Symptom.** `broker decommission` and `cluster verify` exited with "topic=X does not exist". `cluster health` and
`broker await-safe-stop` reported partitions that refuse writes.

**Cause.** The commands list the topics or moves, and query each later. Reading showed the same in `partition force-election --all` and
`quarantine`, and an index error if a moving topic was recreated with fewer partitions.

**Fix.** `ClusterView.findTopic` and `isDeleted` decide whether a topic is gone, only from metadata that a controller confirmed. The commands
omit such a topic, unless the user named it or its replicas differ. `cluster rebalance --execute` is unchanged until its moves start.

**Test.** `DeletedTopicTest`. On real processes under deletions, the four commands failed before the fix, and succeed with it.

**Cost.** One more request for each topic that refuses writes or is verified incompletely, and three for a deleted one. A command fails if a
listed topic is absent and no controller confirms that; some omitted it before.
