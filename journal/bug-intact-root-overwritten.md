# Corrupted responses made a leader overwrite an intact root

**Found by** seed 80000336 at `2fd593e2`, as a regression of the [check before a drop](bug-drop-after-index-is-lost.md). Later commits changed the schedule, and that seed passed again; it was diagnosed at the earlier commit.

**How it showed.** While the bucket corrupted 22% of the requests, the latest pointer came to name a damaged root.

**Cause.** Three corrupted reads in a row counted as a damaged object. The leader stored its cached copy under the same name, and that request was corrupted too.

**Fix.** An object counts as damaged only after 16 reads have failed their checksums. At 22% that lowers the probability of a false verdict from 1 in 94 to 1 in 30 billion for an index object; it does not exclude one.
Never overwriting an object that exists was considered, but the cached copy can be the only one of a damaged page above dropped records.

**Cost.** A damaged object is read 16 times.

**Test.** `LostObjectTest.corruptedResponsesDoNotOverwriteIntactIndex` fails without the fix. The seed passes with it at the earlier commit.

## Another failing seed

Seed 80000656 fails the progress check. By its timeline, all three disks of a partition provably returned to snapshots, so it awaits a forced election, and the simulated operator's only attempt was refused
because one replica had not reported yet. That reading was not confirmed by changing the operator.
