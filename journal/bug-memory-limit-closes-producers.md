# At its memory limits a broker closed live producers (T19)

**Found by** an independent tester, a model, [at full size](full-size-0.4.0.md).

**The transport part of the fix was reverted**, so causes 2 and 3 are open. `MemoryBudgetTest.admitsNoMoreIncompleteRequestsThanTheTransportHolds` is again an expected failure for cause 2.
What follows about `InputBudget`, its test and the transfer timeout describes `experiments/saturated-link/input-budget.patch`. The reasons:

- An independent tester, a model, found a regression with default settings. 1,400 slow producers of 120 KB held the reservations, and a healthy producer waited 9.0, 9.7 and 12.7 s instead of 0.03 s.
- A reviewer found that it closed live clients with io_uring (1 of 6 runs) and after a pause of 3 s (2 of 60 producers). Two tests that it had replaced were stricter; both are restored.
- No run on real processes showed a gain.

After the revert, the slowest healthy request of that case took 0.14 s (one run).

Not tried: requests that are complete in the kernel could bypass the queue, and a holder below a minimum rate could lose its reservation.

**Symptom.** A coordinator with a long response queue closed 34 to 45 connections a second for memory. Their clients repeated 210 to 469 batches a second,
and its output fell from 50 to 4 MB/s for good. A known issue described the same closes for large requests on a saturated link.

**Causes.** The run's metric did not record which applied; a test shows each.

1. A committed Produce request counted with its whole size until its response was sent, although it no longer held those bytes. Eight seconds of
   the main job's input in the response queue reach the limit of 128 MiB.
2. Nothing bounded the sum of incomplete and queued requests in the transport. A paused producer was read for another 64 KiB or more, and
   an admitted large request lost its reservation after 250 ms while it kept its bytes.
3. The transfer timeout restarted whenever reading resumed, so with network threads a large request that arrived byte by byte never expired (by reading).

**Fix.**

- A committed request counts only its results. From three quarters of the limit, connections that hold more than their share are not read.
  A connection that holds nothing always is, since a rebalance may need its JoinGroup.
- `InputBudget`: from a third of `client.max.buffered.bytes`, a request is read only with a reservation of its whole length, so that each one that grows can also complete.
  It replaces the rule that stopped suspending large requests above that third.
- The transfer timeout only pauses while the socket is not read.

Closing remains the exit for clients that neither send nor read, and for requests that wait on a group.

**Tests.** `InputBudgetTest` (its two cases with 60 clients fail without the fix), `MemoryBudgetTest.committedProduceRequestsThatAwaitTheirResponsesCloseNoConnection`
and `RequestLimitTest.pausesOnlyLargeHoldersBeforeUnansweredRequestsReachLimit`. The simulator has no transport, and got no new fault.

**On real processes the closes did not repeat.** In `experiments/saturated-link/run`, one run each, neither 0.4.0 nor the fix closed a connection, and both needed the link's 17 s.
The fix made 354 requests wait. `experiments/client-isolation/run --cases frozen --set rate_per_broker=1000` kept a p99 of 28 ms for records of 200 KB beside 300 frozen producers.

**Cost.** A few comparisons for each read. While restricted, a socket reads about one request per poll.

**Options and wrong guesses.**

| | Result |
|---|---|
| Stop reading all connections at the limit | Rejected by reasoning: incomplete requests deadlock, and one client could stall all |
| A FIFO `MemoryAccount` for the reservations | Rejected by reasoning: each pause of all producers would reset the order, and starve the same ones |
| A silent client keeps its reservation for 1 s | By arithmetic, 300 frozen producers delay large requests for seconds |
| It keeps it for 20 ms, unless other requests continue after pauses | Landed, and failed `InputBudgetTest` under CPU load: live clients that paused together were read in turn, until they were closed. The short timeout now also needs half of the limit free |

**What remains.**

- With `network.transport=io_uring`, each socket completes one read of at least 16 KiB that it submitted before the restriction. The test's 60 sockets then exceeded its 2 MiB under load, so it omits that transport.
- Unsent Fetch responses of up to 128 KiB reserve nothing. About 1,500 consumers with full kernel buffers can still reach the limit (by reading).
- A client that sends a byte every few hundred milliseconds keeps its reservation until the transfer timeout, and delays other requests of its size class while reading is restricted.
