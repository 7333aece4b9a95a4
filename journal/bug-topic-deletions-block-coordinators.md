# Topic deletions blocked all group coordinators

- **Found:** An independent tester, a model: `capacity/topic-deletions-block-group-coordinators`.
- **How it showed:** With 30,000 groups, deleting 1,000 topics that none had read delayed a commit by 59 s.
- **Cause:** Each image was reviewed in order with the requests, and each review read all offsets, markers and hidden offsets several times.
- **Fix:** `KeyCounts` holds the distinct topics of each collection, which is read only if one of them has changed. An image that has waited for 100 ms is replaced by the newest. An image
  without a change of topics shares the previous catalog. `TopicReviews` runs large reviews one offsets partition at a time.
- **Wrong guess:** Always taking the newest image. It merged a deletion with the next change on an idle broker too, which `RestorableOffsetsTest` showed.
- **Script:** Its client did not reconnect after the refusal of a possibly late commit, which 0.5.0 added. `experiments/reproductions-0.5.0/topic-deletions.patch` adds that.

| Longest commit | Before | With `KeyCounts` and coalescing | With `TopicReviews` |
|---|---|---|---|
| 1,000 unread topics, 30,000 groups | 60 s, a timeout | not run | 0.1 s |
| All 20 topics of 42,000 groups, at the memory limit | not run | 9.8 s | 1.7 s |

- **Test:** `CoordinatorLoadTest`, `PostponedReviewTest`.
- **Cost:** A coordinator can show a deletion about 10 s late to heartbeats. A member whose session expires meanwhile, in a group without offsets in that topic, leaves no deletion marker, as if it had expired earlier.
- **Later:** OffsetFetch, joins and commits of a changed topic still [ran the reviews at once](bug-forced-reviews-block-group-requests.md).
