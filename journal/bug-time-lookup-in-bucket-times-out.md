# Lookups by time in hundreds of partitions always failed

- **Found:** An independent tester, a model: `applications/time-lookup-in-bucket-always-fails`.
- **How it showed:** Each `offsets_for_times` of 500 partitions failed after 3 s, and downloaded 501 MB.
- **Cause:** The timeout included the wait for 16 read threads. The blocks exceeded the cache, so a retry began again.
- **Fix:** `TimestampLookups` fails a lookup only once the bucket has answered no read for 3 s, or after 20 s. Each leadership keeps its last search for two minutes, so a retry joins it or takes its result.
- **Test:** `BucketReadTest.timeLookupWaitsWhileBucketAnswers` and `repeatedTimeLookupDownloadsNothing`.
- **Options and remainder:** Kafka's plain 30 s would hold the connection's later responses for that long during each outage.

## Concurrent lookups replaced each other's search

- **Found:** An independent tester, a model: `concurrent-time-lookups-never-complete`.
- **How it showed:** Two Java consumers that looked up different times in 300 partitions had no result after 60 s and 8.7 GB of downloads.
- **Cause:** A leadership kept one search, so each client's retry replaced that of the other.
- **Fix:** It keeps the 32 that were used last.
- **Test:** `BucketReadTest.timeLookupKeepsResultOfLookupForOtherTime`.
- **Remainder:** Retries for more than 32 different times in one partition still replace each other.
