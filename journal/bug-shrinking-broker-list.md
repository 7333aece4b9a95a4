# Metadata dropped a failed broker at once

Row F10. An independent tester (a model) found it.

**Symptom.** A Java 3.9 producer knew only one broker, and hung when that was killed. librdkafka 2.14 consumers deadlocked after a flaky
network.

**Cause.** A broker leaves the list within a second, and nothing told clients of its return. librdkafka can deadlock if it forgets a broker
during a validation there.

**Fix.** `BrokerListing` keeps a failed broker for 10 s, only for librdkafka consumers. When a broker returns, it disconnects the Java
clients that know at most half of the live ones, after their pending requests.

**Failed attempt.** Keeping the broker for every librdkafka connection that had named a topic made an admin client's group listing wait 60 s
for a machine that was off. A consumer is now recognized by a Fetch, or by named topics without automatic creation.

**Tests.** `MetadataResponseTest`.

**Cost.** By its source, a librdkafka admin client that calls DescribeTopics in those 10 s looks like a consumer, so a group listing after
that waits for the failed broker.
