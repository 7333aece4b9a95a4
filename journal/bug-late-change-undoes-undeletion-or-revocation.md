# A late administrative request deleted later records, or undid an undeletion or a revocation

**Found by** an independent tester, a model; also rows L2 to L4 and X1.

**Symptom.** A DeleteRecords that a proxy held deleted the records that `topic undelete-records` had restored. A late setting shortened the retention of a newer
topic, a late deletion removed aiokafka's recreated topic, and a late grant undid a revocation. A late purge by ID removed a topic that had been undeleted and deleted again.

**Cause.** Undeletions, appends and removals without a match changed no key, and a client could override its own changes in any direction.

**Fix.** [More keys, and fewer overrides](late-administrative-requests.md), which also lists the failed attempts and what remains.

**Test.** `LateChangeScenarioTest`, `ChangeOrderTest`, `DelayedAdminRequestTest`, `RefusedRequestTest`; the seeds' `LateChangeCheck` detects the `LATE_CHANGE_*` mutations.

**Cost.** More calls of long-lived clients other than Java's fail once. A DeleteAcls that matches nothing now needs the controllers.
