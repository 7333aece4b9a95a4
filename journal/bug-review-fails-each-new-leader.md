# Open transactions made each new leader fail in turn

- **Found:** An independent tester, a model: `capacity/open-transactions-fail-each-new-leader`.
- **How it showed:** With 1,000 transactions open in 2,000 partitions, one restart caused 11 and 21 further failures in a minute.
- **Cause:** Every 2 s, one task sent a `Resolve` for each inherited transaction and partition, also if the previous one was unanswered.
- **Fix:** `TransactionReview` runs one pass at a time, in slices and with a window. A pass skips the other partitions of a transaction that it has found ongoing, unless they may have lost
  records. An admission of an open transaction no longer expires, so the markers of a transaction that lasts over a minute need no `Resolve`.
- **Rejected:** Admitting all partitions with one answer. In protocol version 1, a partition can hold an earlier transaction of the same identity, which would then get the wrong marker.
- **Result:** No further failure in two runs; a plain producer waited 0.6 and 0.8 s.
- **Test:** `TransactionLoadTest.newLeaderDoesNotRepeatUnansweredResolveRequest`, `reviewAsksAboutFewPartitionsOfOngoingTransactionAndThenAboutOthers`.
- **Cost:** A transaction without an outcome can be reported late, by up to the timeout of an ongoing transaction of the same identity, if no gap of its partition shows the loss.
