# DeleteTopics succeeded and deleted nothing

**Found by** an independent tester (a model).

**Symptom.** A broker that had missed a topic's recreation acknowledged its deletion by name, and the topic remained.

**Cause.** After a failed refresh the name resolved to the old ID, whose deletion the controller takes for a resend.

**Fix.** In that case the broker looks the name up again after the reply, and answers `REQUEST_TIMED_OUT` if the topic exists.

**Test.** `DelayedAdminRequestTest.deletionByNameFailsAtBrokerThatMissedTheRecreation`.

**Cost.** None.
