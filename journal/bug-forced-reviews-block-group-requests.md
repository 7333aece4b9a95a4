# Requests for a deleted topic made all other group requests wait for its reviews

- **Found by:** an independent tester, a model: one commit took 12.9 s while the topic of 980,000 groups was deleted.
- **Cause:** [Postponed reviews](bug-topic-deletions-block-coordinators.md) ran at once for any request that could tell the difference, which included every OffsetFetch and join. One lag exporter thereby ran those of all partitions in a row.
- **Fix:** Such a request is held, with its group's later ones, until its partition's review, which then precedes those without held requests. OffsetFetch, joins, leaves and listings of unchanged topics go ahead.
  The session clock stops while a request is held, since a heartbeat can wait behind it on its connection. A review waits at most 1 s for the previous one's commit.
- **Not chosen:** Answering `COORDINATOR_LOAD_IN_PROGRESS`. KafkaJS gives up after a few retries, and no client repeats a leave.

| `deletion-with-offset-fetches`, one run each on four cores | Before | After |
|---|---|---|
| Longest commit of an unrelated member | 12.2 s | 1.3 s |
| Longest fetch of all offsets of 300 groups | 12.6 s | 10.4 s |

- **Test:** `PostponedReviewTest`, `SessionClockTest`.
- **Cost:** Sessions on that broker expire later by the time for which requests are held.
- **Open:** One partition's review is still one task. A held request waits for up to all of them. A transactional commit of a changed topic still runs the review at once, because the end of its transaction must not overtake it.

## Regression

An independent tester, a model, stopped two brokers with one JoinGroup of over 20,000 topic names during a postponed review (`large-subscription-stops-coordinator`). The new condition parsed the subscription outside the
request's exception handling. Any exception there now means that the request waits for the review. **Test:** `PostponedReviewTest.oversizedSubscriptionFailsOnlyItsJoin`.

The same tester got successful listings with 6% of the groups just after `topic undelete` (`listing-omits-groups-after-undeletion`): a listing now precedes the review, and groups with only hidden offsets had left the table.
It now includes the groups whose hidden topic has returned. **Test:** `PostponedReviewTest.listingIncludesGroupsThatPostponedReviewWillRestore`.

It also saw a killed member keep its partitions for 34 s with a session timeout of 6 s (`dead-member-stays-during-topic-changes`): the pauses of the session clock added up. The clock no longer stops. A due timeout waits only for
the requests that were held before its deadline, and 2 s more for the heartbeats behind them. Pausing only the request's group would miss clients that share a connection, and a monitor of that group would still stop its clock. **Test:** `SessionClockTest`.

Three of its leads, from reading, were right:

| Fault | Fix | Test |
|---|---|---|
| The review that a transactional commit ran also ran the operations that waited for space in the next write. A later commit overtook it, and the group got the earlier offset. The transaction's end has the same path | The commit is resubmitted ahead of them | `TransactionalReviewOrderTest` |
| Above 75% of the offset memory, a group whose only topic was deleted was refused as new | A deletion marker shows that it exists | `MemoryLimitTest.groupWhoseOnlyTopicIsHiddenIsNotNew` |
| A listing of over 1,000 groups had no `throttle_time_ms` | It is written into the first block | `GroupHandlerTest.largeListingNamesPauseOfRequestQuota` |
