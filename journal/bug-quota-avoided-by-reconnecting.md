# Reconnecting avoided a quota, and the debt had no bound

Two independent testers, both models, found it.

**Symptom.** Six librdkafka clients with the recommended timeouts got three times their quota. Later clients were paused for the whole excess: 153 s after
twenty short-lived producers and 20 s of silence. A SASL user whose client also had a certificate had no quota.

**Cause.** Only a response started a pause, so every new connection was served in full. Each charge extended one repayment time. The quota was resolved once, for the certificate.

**Fix.** While its byte quota is overdrawn, a new connection is queued: each Produce or Fetch starts once the debt at its arrival is repaid. The connection is read meanwhile,
so its close discards the request, and the next new connection takes over its start time. As in Kafka, 11 s without a charge end a debt. Charges whose pause can be avoided,
those of `acks=0` and `request_percentage`, raise it to at most 11 s. The quota is resolved again for a SASL user.

| Option, by reasoning | Verdict |
|---|---|
| Start new connections paused | Rejected: a paused connection's close is behind its unread requests, so each abandoned one would be executed and charged |
| Serve a new connection only while the quota is not overdrawn | Rejected: clients that obey their pauses keep it overdrawn |
| A retriable error | Rejected: a producer without retries would lose the records |
| Cap every debt at 11 s | Rejected: 100 producers with batches of 1 MB would get nine times a quota of 1 MB/s |

**Test.** `UserQuotaTest`. The six clients now produce 0.99 MB/s and consume 0.91 MB/s with a quota of 1 MB/s.
A kafka-python 2.3.0 producer stalls for over 20 s after a pause of 130 ms, with and without this change; its sender does not consult `throttle_delay`.

**Cost.** A short-lived client of an overdrawn quota now waits before its first response. Short-lived producers with `acks=0` still exceed a quota, as in Kafka.

## Regression

An independent tester, a model, had a Java producer connect during a debt of 3 s (`producer-stays-serialized-below-quota`). It stayed at 2 MB/s under a quota of 10 MB/s, with a growing latency.
A queued connection starts one request at a time, and was admitted only without a next request, which a client with a backlog always has.

It is now also admitted once half a second of the quota is unused. Without that margin, a client above its rate could start its whole backlog whenever the debt touches zero.
**Test:** `UserQuotaTest.queuedConnectionWithBacklogIsAdmittedBelowItsQuota`.
