# Reads stopped when no space was left

An independent tester (a model) showed this on real processes (F23, and the disk check of N1). When another program filled all
disks, the controller failed every broker. A full disk of an idle broker was not noticed at all.

**Cause.** A WAL write that failed for lack of space counted as a stall, and free space was measured only after successful writes.

**Fix.** Free space is measured every 500 ms. On a full disk, only a WAL thread that hangs counts as a stall.

**Test.** `LostFileTest.brokersWhoseWalHasNoSpaceKeepServingReads`, `idleBrokerNoticesThatItsDiskIsFull`.

**Cost.** One `statvfs` every 500 ms.

**Regression.** Another tester (a model) showed that such a leader then kept its partition while producers only retried, since only a
new batch requested a hand-over. The leader now requests one while its WAL is stalled on a full disk
(`LostFileTest.leaderWhoseWalHasNoSpaceHandsOver`).

**Still open.** A broker that restarts without a free byte serves while its WAL has preallocated blocks. Otherwise it cannot record its new
incarnation (R2) or start an epoch, and does not serve. A reserve file was considered and not built: the program that fills the disk can take
the freed blocks first. `LostFileTest.brokerThatRestartsWithoutSpaceForItsWalServes` is the expected failure.

**Failed attempt.** A spare WAL file, which only the next process may use, needs no freed blocks. With it, that test served for 23 restarts instead of 15, because each
restart appends frames and no checkpoint can release them. By reading, it also misses the likeliest case: under heavy load the WAL files are sparse, so the
failed write is inside the current file, and the WAL cannot skip to another. It would take 64 MiB of each shard, and was reverted. A complete fix needs
checkpoints and epoch starts that allocate nothing.
