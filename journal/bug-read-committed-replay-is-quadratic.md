# A `read_committed` replay was quadratic

**Found by** an independent tester, a model (`read-committed-replay-is-quadratic`): with 400 concurrent transactions in a partition, a replay from disk was 20 times slower.

**Cause.** Each log remembered 256 outcomes, and one for each producer. If one transaction of a Fetch was not among them, `AbortSearch` read the index up to its marker, for each Fetch.
Two consumers in different transactions of one producer also replaced each other's entry.

**Fix.** `OutcomeCache` holds 131,072 outcomes for all logs of a store, by producer and marker offset. That also bounds the memory, which grew with the number of logs.
A larger cache for each log would not have, and writing aborts to each segment's index needs a new format and does not help existing segments.

**Tests.** `AbortSearchTest`, `OutcomeCacheTest`. The search is quadratic again above that many long transactions in the replays of one shard.
