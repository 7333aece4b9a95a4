# A credentials file that appeared after the start was never read

- **Found:** An independent tester, a model: `interactions/credentials-file-ignored-if-created-after-start`.
- **How it showed:** No broker reached the bucket until its restart.
- **Cause:** The SDK's `ProfileFileSupplier.defaultSupplier()` checks once which files exist.
- **Fix:** `S3Credentials` builds its chain again after each failed resolution.
- **Test:** `S3CredentialsTest.readsCredentialsFileThatIsCreatedAfterStart`.
- **Options and remainder:** A supplier of our own that polls both paths would repeat what the SDK does once the files exist.

## A replaced file was not read either

- **Found:** An independent tester, a model: `rotated-credentials-ignored` and `credentials-file-changes`.
- **How it showed:** After a rename of a staged file to the credentials file, or its creation beside a config file with stale keys, uploads failed with status 403 until a restart.
- **Cause:** The SDK reloads a file only if its modification time is after the last load, and the resolution of stale keys does not fail. So the guess above, that the SDK suffices once the files exist, was wrong.
- **Fix:** Each resolution reads both profile files, and builds the chain again if their contents have changed. That is two small reads for each request to the bucket, on its threads.
- **Test:** `S3CredentialsTest.readsReplacementWithOlderModificationTime`, `readsCredentialsFileThatIsCreatedBesideConfigFileWithKeys` and `keepsAssumedRoleWhileFilesAreUnchanged`.
- **Options:** A new chain after each 403 would fail requests first, and call STS for each refused request. File attributes miss a copy that preserves the size and the time.
