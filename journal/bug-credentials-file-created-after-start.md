# A credentials file that appeared after the start was never read

- **Found:** An independent tester, a model: `interactions/credentials-file-ignored-if-created-after-start`.
- **How it showed:** No broker reached the bucket until its restart.
- **Cause:** The SDK's `ProfileFileSupplier.defaultSupplier()` checks once which files exist.
- **Fix:** `S3Credentials` builds its chain again after each failed resolution.
- **Test:** `S3CredentialsTest.readsCredentialsFileThatIsCreatedAfterStart`.
- **Options and remainder:** A supplier of our own that polls both paths would repeat what the SDK does once the files exist.
