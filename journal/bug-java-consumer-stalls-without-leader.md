# Java consumers stalled on a partition that had been leaderless

**Found by** an independent tester (a model), after a restart of 30 brokers. A second model reproduced it. Every release from 0.2.0 to 0.3.2 has the cause.

**Symptom.** A default Java 4.4 consumer that is assigned a partition without a leader, at a committed offset with an epoch, reads nothing
after the election. By the client's source that lasts until `metadata.max.age.ms`, five minutes. No record is lost.

**Cause.** To save Metadata requests, the broker omitted `LEADER_NOT_AVAILABLE` for Java clients from 4.0. A position that awaits validation
requests no Metadata by itself, so nothing told the client of the new leader.

**Fix.** Every client gets the error code.

**Test.** `AdminApiTest.reportsLeaderNotAvailableToEveryClient`, which replaces the test of the omission. On seven brokers, four members joined
their groups while all replicas of their partition were down. In the 40 s after the restart, each read 0 of 30 new records on 0.3.2, and 30 with the
fix. Two earlier scripts, whose consumers already ran before the outage, passed on both builds.

**Cost.** While a partition has no leader, each Java client of its topic repeats its Metadata request about once a second, as with Kafka.
