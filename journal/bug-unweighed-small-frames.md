# Small frames with thousands of entries stalled a broker

Row F4 (and the known limit A3). An independent tester (a model) found it.

**Symptom.** Tagged fields before login, or denied keys after it, filled the heap, and the broker lost its leaderships.

**Cause.** The limit on unanswered requests weighed entries only in frames of 16 KiB or more. Each denial had its own message.

**Fix.** Every decoded request is weighed, with its entries. Denials beyond 16 share a message. Before login a connection has two unanswered
requests. Long polls of large fetch sessions end at once while cursors hold four times their budget; that rule has no test.

**Tests.** `RequestLimitTest.weighsEntriesOfSmallFrames`, `SaslTest.stopsReadingAtTwoUnansweredRequestsBeforeAuthentication`.

**Cost.** Small requests that are not handled in place are parsed once more; not measured.
