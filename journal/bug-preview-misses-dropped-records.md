# `topic alter` deleted dropped records without asking

**Found by** an independent tester (a model): `tiering/lowered-retention-deletes-dropped-records-unasked`.

**Symptom.** A lower `retention.bytes` deleted 70 of 100 records of a tiered topic, and the command neither asked nor failed.

**Cause.** `SettingsPreview` searched only the local log. It also counted nothing for a partition without a serving leader or of a hidden topic, and the command took that for zero.

**Fix.** The preview searches the bucket's index. Each broker names the topics that the change affects and the partitions that it counted, and the command asks unless all were counted within 2 s.

**Test.** `PartialViewTest.previewCountsDroppedRecords`, `previewLeavesAPartitionUncountedWithoutTheBucket`, `previewOfDefaultsCountsAHiddenTopic`; `SettingChangeOptionsTest`.

**Cost.** Lowering a limit needs `--yes` while a partition or its bucket is unavailable. Raising one does not. Asking whenever records were dropped was rejected, since that is every tiered topic.
