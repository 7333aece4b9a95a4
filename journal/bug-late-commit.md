# A timed-out commit replaced a later one

- **Found by:** an independent tester, a model.
- **Symptom:** After an outage of 3.4 s, with `config/clients`, a group returned from offset 1,100 to 200. After a rewind, its next member skipped 200 records.
- **Cause:** TCP retransmitted the first copy of a commit that the client had repeated on a new connection. The coordinator applied commits in order of arrival.
- **Fix:** The [rule for late requests](request-order.md), with keys per member and per offset. It also replaces the 2 s wait before a DeleteGroups or OffsetDelete, which a late disconnect defeated.
- **Test:** `LateGroupRequestTest`, `LateRequestScenarioTest`. The simulator had allowed a group to return to any commit without a response. It no longer does, and finds the mutation `LATE_COMMIT_IS_ACCEPTED` in 4 of 60 seeds.
- **Cost:** One reconnection for a commit on a connection that is older than the coordinator. A long-lived admin client other than Java's fails such a call once.
