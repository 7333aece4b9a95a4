# A saturated link shrank ISRs

**Found by** an independent tester (a model).

**Symptom.** With each leader's replication traffic limited to 40 Mbit/s and three librdkafka producers, 0.3.0 shrank ISRs 18 times in 25 s.

**Cause.** Two windows of 8 MiB take over 3 s on that link. Whichever follower passed its timeout first left the ISR, because the
other counted as faster.

**Fix.** A member that makes progress leaves only if enough others have no queue: they receive no partial message, and acknowledge
within half the stall timeout. The same run then had no shrink, at the same throughput.

**Test.** `SlowLinkTest.saturatedLinksShrinkNoIsr`.

**Cost.** Under such an overload, commits wait for the slower follower, and can exceed the 4 s after which a batch gets a retriable error.
