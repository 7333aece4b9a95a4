# Missing permissions falsified or ended commands

**Found by** an independent tester (a model).

**Symptom.** `quarantine list` omitted groups on topics that the operator could not describe. After a forced election, `group
describe` failed for an ordinary consumer. `broker decommission` exited with 1 after it had started the moves.

**Cause.** OffsetFetch filters silently, and two optional lookups, of gaps and of the throttle, treated a denial as fatal.

**Fix.** The list describes its topics first and reports a denial. The lag and the throttle are shown as unknown.

**Test.** `CommandPermissionTest`.

**Cost.** `throttle_bytes_per_second` can be null.

**Attempts and remainder.** `cluster top` counts only the replicas of topics that the caller may describe, as every listing does.
