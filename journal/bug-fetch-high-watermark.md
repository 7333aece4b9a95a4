# Fetch stated a lower high watermark after a failover

**Found by** an independent tester (a model); row D13.

**Symptom.** A new leader answered with the high watermark that it had as a follower, and `kcat -e` ended before an acknowledged
record.

**Cause.** `FetchCursor` did not check that the high watermark was current, as ListOffsets does.

**Fix.** While the high watermark is below the log end that the leader inherited, a Fetch waits up to 500 ms for the commit, and
then gets `OFFSET_NOT_AVAILABLE`.

**Test.** `ConsumerHazardsTest.fetchNeverStatesAStaleHighWatermark`. Two existing tests expected an empty answer in that state,
and now expect the error.

**Cost.** A lone replica that became leader with records above its high watermark serves no reads until a second replica runs. It
used to serve those below. Meanwhile each Fetch that names the partition takes 500 ms.

**Attempts and remainder.** Rejected by reading: stating -1, or the old value together with records, still ends a client that
compares its position with the high watermark. Stating the log end can decrease under the next leader. An error without the wait
would cost librdkafka its 500 ms backoff in every failover.
