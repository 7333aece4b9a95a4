# Expired records returned after a failover

**Found by** an independent tester (a model), as a lead; then shown in the simulator.

**Symptom.** The leader stated 10 as the earliest offset, and was killed. Its successor stated 0. The guarantees cover only an operator's
deletion, but a consumer could be told that records were gone which the next leader served.

**Cause.** The leader expired first. Its log start reached the followers up to two ticks later, or never over a cut link, and a follower could
rejoin the ISR before it.

**Fix.** The leader sends a confirmed expiry to its followers at once, and applies it when they have synced it (`Leader.expireRecords`). The first
response to a returning follower carries the log start. No message changed.

**Test.** `EarliestOffsetTest`.

**Cost.** The leader expires about 100 ms later, and 5 s later while a follower cannot sync. Without that timeout, a follower whose WAL
has no space would keep the leader's disk full too.

**Remainder.** The fix does not reach a replica that is down or cut off and is then elected by force or in a recovery, one whose metadata does not
show the topic's first retention limit yet, or a leader that is elected again after it lost its own unsynced log start. No fix is possible for the first without a controller write
for each expiry, which is [too many](retention-and-checksums.md#confirming-an-expiry): no running node knows of the expiry, and one clock
must not expire records. `expiryHoldsAfterAReplicaThatMissedItIsForcedToLead` is expected to fail.

**Two elections.** An independent tester (a model) then saw 14, 22 and 14 on real processes. A follower had applied an expiry, its acknowledgement was lost,
and the leadership moved to it and back. `Leader.close` had discarded the pending expiry; it now applies it when a later epoch ends the leadership
(`replacedLeaderAppliesTheExpiryThatAFollowerHasApplied`).

**A successor's uncommitted epoch.** A successor stated its log start before its epoch had committed, when another member could still lack it. After a second failover, 10 became 0.
It now withholds that log start until the epoch commits (`PartitionLeader.isLogStartCommitted`). The entry that starts the epoch carries the log start, so every member
has synced it by then. ListOffsets, and a Fetch below the log start, wait up to 500 ms and then get `OFFSET_NOT_AVAILABLE`. Other Fetches are served with
the log start -1, which means unknown. `expiryThatOnlyTheSuccessorReceivedHoldsAfterASecondFailover` and `fetchExposesNoExpiryThatOnlyTheSuccessorReceived` fail without the fix.

Its cost: in a partition with expired records, no consumer can reset to the earliest offset while a new leader has no follower. The latest offset was already refused then.
