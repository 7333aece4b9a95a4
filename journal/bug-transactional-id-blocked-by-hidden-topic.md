# A transactional ID waited for a deleted topic

**Found by** an independent tester, a model (`transactional-id-blocked-by-deleted-topic`). A partition of a committed transaction lacked in-sync replicas. After `topic delete`,
`initTransactions()` still timed out, although the manual named a deletion as the exit.

**Cause.** A deleted topic stays hidden for 24 hours and can return, so it still needs its marker, and a coordinator knew only an ID's latest transaction.

| Option | Result |
|---|---|
| Drop the marker of a hidden topic | After an undeletion the outcome is unknown, or in protocol 1 that of a later transaction. Rejected |
| A new producer ID at InitProducerId, with the old registration kept | A running producer cannot change its ID, so only a restart would help |
| Store the outcome for that partition apart | Built: `PostponedMarkers`, key type -510, from feature version 5 |

**The rule (T23).** A marker is postponed only after a refusal, and in the same write that completes the transaction. `Resolve` consults it before the latest transaction. Until it is committed, the
producer ID cannot add that partition: in protocol 1 the next transaction has the same epoch, and its batches would join the open one. A forced election of the offsets partition keeps only
outcomes whose identity no other transaction can share, as it does for registrations.

No separate model was written. The argument is that each pair of producer ID and partition still has at most one undecided or unmarked transaction, which was the coordinator's invariant for the whole ID.

**Tests.** `TransactionStallsTest`, `PostponedMarkersTest`, and two mutations in `PostponedMarkerMutationTest`. **Cost:** one hash lookup for each added partition.
