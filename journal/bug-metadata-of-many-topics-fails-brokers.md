# Metadata requests for many small topics failed running brokers

**Found by** an independent tester, a model (`metadata-of-many-topics-fails-brokers`). With 19,000 topics, 100 connections that asked for all of them stopped the state thread for 1.4 s.
With 450 pattern subscribers, one broker's failure had the other two declared down seven times.

**Cause.** `MetadataThrottle` charged only bytes, but a topic costs about 1 microsecond whatever its size. The clock overtook the throttle, which then never deferred, and all requests that had waited for one refresh ran in one task.

**Fix.** Each topic counts as 400 more bytes, and the throttle yields after 10 ms of work. The estimate for all topics is computed once for each image.
Charging the measured time instead was rejected: a pause of the process during one response would then delay Metadata exactly when clients need it.

**Cost.** A broker answers about 22 requests a second for 19,000 topics, and 4 for 100,000. **Test.** `MetadataThrottleTest.yieldsAfterSlowResponsesAlthoughTheyAreSmall`.
