# No group worked once topics had reached a limit

**Found by** an independent tester (a model).

**Symptom.** With 20,000 replicas per broker before the first group, no offset could be committed.

**Cause.** The offsets topic is created on first use, and was refused.

**Fix.** It is exempt from the limits.

**Test.** `TopicOperationsTest.createsOffsetsTopicAtTheLimits`.

**Cost.** The limits can be exceeded by that one topic.
