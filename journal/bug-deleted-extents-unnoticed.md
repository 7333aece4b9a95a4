# Extents that were deleted under a running broker went unnoticed

**Found by** an independent tester (a model), by reading; a scenario then showed it. The replica stayed in sync without its large
batches until a read, a restart or the scrub.

**Cause.** `LostSegmentMonitor` checked only segment files.

**Fix.** It also looks up the first and last extent of those segments.

**Test.** `RestoredBackupTest.extentsThatAreDeletedUnderARunningBrokerAreFoundBeforeTheScrub`.

**Cost.** Up to 16 more lookups a second.
