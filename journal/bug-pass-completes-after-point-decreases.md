# A compaction pass completed after its log had adopted a lower point

**Found by** seed 930000530. A broker stopped in `CompactionPass.completePass`, with `cleanedOffset=24` and `point=0`.

**Cause.** A leader raised its point and failed before its successor had stored it. All records were then deleted, up to that point. The broker restarted, began a pass, and followed the new leader.
An empty follower adopts its leader's state, so the point fell to 0. That changes neither the log's generation nor its cleaned offset, so the pass continued. It is no regression: that code was unchanged.

**Fix.** A pass is canceled when the point decreases.

**Other jobs.** Every truncation, rebuild and deletion changes the generation, which repairs, prefix copies, scans and reads compare. The point also decreases after a forced election's truncation, which
changes the generation, and in a `PrefixDiscard`, whose replacement cancels the pass. A repair, a prefix copy or a discard that outlives an adoption writes a state that is well-formed by itself, and the follower then merges its leader's again.

**Rejected.** Changing the generation at an adoption: it would also cancel producer loads and expiries, which the point does not concern.

**Test.** `CompactionTest.passIsCanceledIfThePointDecreases`.
