# Expiries of earlier releases were missing from the metadata

**Found by** an independent tester (a model): `tiering-after-upgrade-makes-topic-unreadable`, `upgraded-topic-needs-bucket-for-local-reads` and `undelete-records-reports-expired-range-after-upgrade`.

**Symptom.** After an upgrade, a topic that enabled uploads answered no earliest offset: for good if 0.1.0 had expired records under a limit that was since removed, and otherwise while the bucket was down.
`undelete-records` reported expired records as restored.

**Cause.** Releases before 0.4.0 raised the log start without the metadata. Tiered storage and undeletion take the metadata's log start for the first record.

**Fix.** From feature version 4 on, a leader whose epoch has committed has the controller raise that log start to its own (`LogStartRecorder`). It uses the existing requests.

**Test.** `UnrecordedLogStartTest`.

**Cost.** One metadata record for each such partition, once.

**Attempts and remainder.** A topic that already has remote storage is left alone: its local start can follow a drop whose pointer the metadata has lost, and recording it would delete the uploads.
So the first symptom remains if uploads were enabled on 0.4.0, within about a second of the finalization, or while the partition had no leader. That has a test which is expected to fail.
Deleting and purging the records below the local start ends it, as the uploader's error says.
