# Misleading messages and examples on a secure cluster

An independent tester, a model, found them.

| Symptom | Fix | Test |
|---|---|---|
| `HourlyBilling` could not connect to a secure cluster, and `-Dclient.settings` dropped the recommended timeouts of `BillingConsumer` | The first reads that property, and the second takes a list of files | None |
| A refused cluster-wide default named no topic | Every refusal names it | `TopicOperationsTest.refusedDefaultNamesConflictingTopic` |
| A batch below `max.message.bytes` was said to exceed it | The message names its recompressed remainder | None |
| A denied `cluster finalize-upgrade` warned that it may have succeeded | A denial has no warning | None |
| A data file without write permission was reported as a lack of direct I/O | `EACCES` becomes `AccessDeniedException`, with a message of its own | None; root is never denied |
| `ControllerFailed` assumed three controllers | The summary holds for any number | None |
