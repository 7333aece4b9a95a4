# Losing the quorum during a leader move stops writes (open)

**Found by** an independent tester (a model); row N10.

**Symptom.** Three live brokers answered `NOT_LEADER_OR_FOLLOWER` until a controller was back.

**Cause.** R3: the old leader has stopped, and the new one may write only once its start is committed.

**Fix.** None. The new leader cannot tell "committed, reply lost" from "not committed", and each needs another epoch to append in;
docs/internals/partial-failures.md has both executions.

**Test.** `PartialFailureTest.writesContinueIfTheQuorumIsLostDuringALeaderMove` is expected to fail.

**Cost.** None. No record is lost.

**Attempts and remainder.** Only a weaker R3 would help: start once every ISR member has the entry, and report it later. A forced
election could then meet an epoch without a lineage, which costs records. It was not built.
