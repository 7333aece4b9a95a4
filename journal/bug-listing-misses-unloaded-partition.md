# A listing of under 2 s missed groups during rapid leader changes

**Found by** an independent tester (a model).

**Symptom.** While successive coordinators lost their controller connections, up to 28 of 1,869 Java listings succeeded with groups
missing.

**Cause.** A broker that loses an offsets partition before loading it has no groups to go on listing, and its answer was a success.
This was inferred from prototypes, not traced.

**Fix.** For 2 s that broker answers NOT_COORDINATOR, which fails the client's whole listing.

**Failed attempt.** Failing listings while a broker that had just returned led an offsets partition left 8 of 2,377 incomplete.

**Test.** `CoordinatorDisruptionTest.failsListingBrieflyAfterLosingPartitionBeforeItsLoad`.

**Cost.** In those 2 s listings fail, also those of `group list` and `quarantine list`: up to half of all listings under the tester's
faults. Version 0 keeps the bug, since librdkafka hides its errors.
