# A timed-out InitProducerId aborted a later transaction

- **Found by:** an independent tester, a model.
- **Symptom:** After one outage, the only instance of a Java producer got `ProducerFencedException` in its third transaction.
- **Cause:** The late copy counted as a new instance.
- **Fix:** The [rule for late requests](request-order.md). Only InitProducerId stamps the key, so a fenced instance cannot starve its successor.
- **Test:** `LateRequestScenarioTest`. The seeds accept fencing at any time, so they cannot find it.
- **Cost:** One reconnection for an instance whose connection is older than another's start.
