# A lookup by time on a hung disk stalled a consumer for 30 s

**Found by** an independent tester (a model). A new leader served after 2.8 s, but a Java consumer waited for its ListOffsets request.

**Cause.** Only reads of batches had a `PendingRead`, which fails them once the disk hangs.

**Fix.** A lookup by time has one too. The other client of such reads, the comparison of a retry, already had a timeout.

**Test.** `DamagedFileTest.timeLookupOnAHungDiskIsInterruptedOnce`.

**Cost.** One timer per lookup.
