# Losing the quorum during a leader move stops writes (open)

**Found by** an independent tester (a model); row N10.

**Symptom.** Three live brokers answered `NOT_LEADER_OR_FOLLOWER` until a controller was back.

**Cause.** R3: the old leader has stopped, and the new one may write only once its start is committed.

**Fix.** None. The new leader cannot tell "committed, reply lost" from "not committed", and each needs another epoch to append in;
docs/internals/partial-failures.md has both executions.

**Test.** `PartialFailureTest.writesContinueIfTheQuorumIsLostDuringALeaderMove` is expected to fail.

**Cost.** None. No record is lost.

**Attempts.** `experiments/quorum-loss/leader_move_model.py` tries each way to write without the controller's reply (row H1):

| Rule | Shortest violation |
|---|---|
| R3: wait for the commit | None, and no write |
| The old leader resumes its epoch | The start was committed, so the lineage excludes an acknowledged record |
| The new leader starts once its whole ISR has the entry | Both are lost, and a replica outside the ISR is forced. It keeps the old leader's unacknowledged record at an offset where the new epoch acknowledged another, and no lineage tells consumers |
| The same, and a forced leader truncates to its high watermark | It discards an acknowledged record that it holds, and that R3 keeps |

The last two are one argument. The forced replica and the controllers have the same state whether its tail was acknowledged in the old epoch or replaced in
the new one, so only a committed start offset tells what to keep. These two rules do harm only in a forced election. They were not built, because that
election would lose records that it keeps today.
