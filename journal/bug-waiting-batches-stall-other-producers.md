# Batches that waited for a coordinator stalled other producers

- **Found:** An independent tester, a model: `interactions/unavailable-partition-stalls-other-producers`.
- **How it showed:** While one partition refused markers, the median latency of a producer of another topic was 1,705 ms.
- **Cause:** A transaction's first batch waited 2 s for the previous transaction's markers, and its request kept its part of the 16 MiB for large requests.
- **Fix:** `VerificationWaits` counts such requests. Above 4 MiB, those that have waited for 200 ms get a retriable error. A coordinator refuses a `Verify` at once if the markers are over 2 s late.
- **Rejected:** Refusing the newest batch when the account is full: stalled producers would keep it full, and healthy ones would starve. Refusing without a minimum wait: a few large requests of
  healthy producers would exceed the limit.
- **Result:** The median is 4 ms.
- **Test:** `TransactionLoadTest`, with an unavailable partition and with a slow coordinator.
- **Cost:** A refused batch is sent again after the client's backoff. A disconnect does not end the wait; the reply or its timeout does, within about 6 s.
