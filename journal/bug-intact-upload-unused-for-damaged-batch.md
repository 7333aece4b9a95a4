# Consumers stopped at a damaged batch that the bucket had intact

- **Found:** An independent tester, a model: `tiering/intact-upload-unused-for-damaged-batch`.
- **How it showed:** With one uploaded batch damaged on all replicas, Fetch failed there for good.
- **Cause:** Fetch read the bucket only below the local start.
- **Fix:** After a read that reports damage, `ColdReader` takes the block from the bucket if the pointer has the offset. It does not wait for the load: the consumer gets the retriable error, and its retry finds the block.
- **Test:** `BucketReadTest.intactUploadReplacesBatchThatIsDamagedOnAllReplicas`.
- **Options and remainder:** The bucket as a `RepairSource` would also repair the files, but blocks lack the stamps of single batches. The local copies thus stay damaged and reported until they are dropped, and a lookup by time that reads them still fails.
