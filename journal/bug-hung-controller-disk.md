# A controller whose disk hung counted as healthy

**Found by** an independent tester (a model), with `fsfreeze`.

**Symptom.** `cluster health` reported 3 of 3 controllers, and the restart of another one then ended the quorum.

**Cause.** Health needed only statuses, which do not wait for the disk.

**Fix.** While a write of the log has taken over 5 s, the controller reports that it has not caught up. It is then not ready, is listed as failed, and gets no
hand-over. An active one keeps leading, because its followers commit without it.

**Test.** `FailureDetectionTest.controllerWithHungDiskCountsAsFailedUntilItsWriteCompletes`.

**Cost.** Such a controller serves no metadata to brokers. An active controller of an earlier release does not list it.
