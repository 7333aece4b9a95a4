# An interrupted password change locked its user out

An independent tester, a model, found it.

**Symptom.** The brokers offered only SCRAM-SHA-512, and one was killed during `user set-password`. Neither password of the only super user worked.

**Cause.** The command sent one request for each mechanism, because Kafka refuses a request that names a user twice. The first removed the other credential.
`user delete` had the same shape, so a refused deletion of the bootstrap user had already removed one credential.

**Fix.** Both commands send one request. The broker has always applied one user's changes as one record, and the Java client sends them together.

**Test.** `UserCommandTest`.
