# A slow replay downloaded each record five times

- **Found:** An independent tester, a model: `applications/slow-replay-downloads-records-repeatedly`.
- **How it showed:** 2,088 MB of downloads for 400 MB in 200 partitions.
- **Cause:** Each Fetch loaded a block of every partition, far more than a response or the cache holds, and unread blocks were evicted after 2 s.
- **Fix:** `RemoteWindow` limits a connection's unread blocks, prefetched ones included, to a quarter of the cache, and all connections' to half. Other partitions wait in FIFO order. The cache evicts blocks that a reader still needs last. The script now downloads 401 MB.
- **Test:** `BucketReadTest.slowReplayDownloadsEachBlockLessThanTwice` and `partitionsThatConsumerNeverAdvancesDoNotStarveOthers`.
- **Options and remainder:** A longer pin would let one slow consumer fill the cache and stall all others. Freeing space in the window at the first read of a block would let it grow with small fetch sizes, so the window is computed from the positions at each request.
