# A pass between two parts of a prefix copy kept superseded records for good

**Found by** a rerun of `repair-takes-abandoned-compaction`: in 1 of 17 runs, `cluster verify` never succeeded. That run's logs were lost, so the cause comes from reading, and a scenario confirms that it exists.

**Cause.** A follower copied an old value before its source had compacted it. Damage interrupted the copy, and the follower ran a pass over its mixture, which lacked the successor.
The successor then came from a source that had cleaned that far, so the follower's cleaned offset stayed. The old value would have returned once a tombstone of its key expired.

**Fix.** The end of a copy lowers the cleaned offset to the horizon, which costs one more pass.

**Rejected.** Running no pass during a copy: a follower that is behind its source's horizon needs one before it may copy.

**Test.** `PrefixCopyScenarioTest.passDuringPrefixCopyIsRepeated`.
