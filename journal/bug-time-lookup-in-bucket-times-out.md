# Lookups by time in hundreds of partitions always failed

- **Found:** An independent tester, a model: `applications/time-lookup-in-bucket-always-fails`.
- **How it showed:** Each `offsets_for_times` of 500 partitions failed after 3 s, and downloaded 501 MB.
- **Cause:** The timeout included the wait for 16 read threads. The blocks exceeded the cache, so a retry began again.
- **Fix:** `TimestampLookups` fails a lookup only once the bucket has answered no read for 3 s, or after 20 s. Each leadership keeps its last search for two minutes, so a retry joins it or takes its result.
- **Test:** `BucketReadTest.timeLookupWaitsWhileBucketAnswers` and `repeatedTimeLookupDownloadsNothing`.
- **Options and remainder:** Kafka's plain 30 s would hold the connection's later responses for that long during each outage.
