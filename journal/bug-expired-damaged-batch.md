# A damaged batch that had already expired blocked consumers

The simulator found it first. An independent tester (a model) showed it on real processes (F24). A replica missed an expiry, and
became the leader with the only copy of an expired batch damaged. Consumers and rebuilds stopped there.

**Cause.** A replica's answer to a repair did not say that it had deleted the range.

**Fix.** The answer carries `deletedEndOffset`. If no replica has the batch and the metadata shows a cause for the deletion, the
requester moves its log start there. A follower also follows its leader's deletion once every replica lacks the batch, since
feature version 1 did not record retention limits. The simulated operator no longer rescues these runs from feature version 3.

**Test.** `DamageTest.leaderThatMissedAnExpiryDeletesItsDamagedCopyOfAnExpiredBatch`.

**Cost.** One field of feature version 3.
