# A kafka-python consumer that started in an outage never read

Row F14. An independent tester (a model) found it.

**Symptom.** Its constructor succeeded with protocol 0.8 or 0.9, and `poll` returned nothing from a healthy cluster.

**Cause.** After two unanswered ApiVersions requests it probes with old APIs, and the returning broker answered one.

**Fix.** `VersionProbeFilter` closes such a connection. The constructor then fails, or succeeds through another broker.

**Failed attempt.** Answering ApiVersions before the broker's registration hung up to 18 of 20 consumers. The client halves that request's
timeout on each connection, and never again uses a bootstrap server whose probes have all failed.

**Tests.** `VersionProbeTest`.

**Cost.** For 3 s after an outage, a client with its own ID that begins with one of those version 0 requests has to retry. A second tester
found that the first filter also refused aiokafka and kafka-python 2.0, whose default IDs are now exempt.
