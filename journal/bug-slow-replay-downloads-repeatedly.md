# A slow replay downloaded each record five times

- **Found:** An independent tester, a model: `applications/slow-replay-downloads-records-repeatedly`.
- **How it showed:** 2,088 MB of downloads for 400 MB in 200 partitions.
- **Cause:** Each Fetch loaded a block of every partition, far more than a response or the cache holds, and unread blocks were evicted after 2 s.
- **Fix:** `RemoteWindow` limits a connection's unread blocks, prefetched ones included, to a quarter of the cache, and all connections' to half. Other partitions wait in FIFO order. The cache evicts blocks that a reader still needs last. The script now downloads 401 MB.
- **Test:** `BucketReadTest.slowReplayDownloadsEachBlockLessThanTwice` and `partitionsThatConsumerNeverAdvancesDoNotStarveOthers`.
- **Options and remainder:** A longer pin would let one slow consumer fill the cache and stall all others. Freeing space in the window at the first read of a block would let it grow with small fetch sizes, so the window is computed from the positions at each request.

One run each of 300 MB in 150 partitions, with 50 ms for a GET. Figures below 300 MB come from blocks that the previous client left in the cache.

| Client | Before | After |
|---|---|---|
| librdkafka | 2.8 s, 300 MB | 2.9 s, 300 MB |
| Java | 3.7 s, 300 MB | 4.1 s, 263 MB |
| KafkaJS | 4.0 s, 327 MB | 3.7 s, 252 MB |
| aiokafka | 2.3 s, 300 MB | 1.6 s, 262 MB |
| kafka-python | 44.7 s, 1,428 MB | 41.2 s, 248 MB |
| Six slow librdkafka consumers | 16.2 s, 525 MB | 16.2 s, 284 MB |

## Regression: paused consumers slowed other replays

- **Found:** An independent tester, a model: `paused-consumers-slow-other-replays`.
- **How it showed:** With 40 paused consumers and 100 ms for a GET, a replay of 160 MB took 19 s instead of 2.5 s.
- **Cause:** Only a later Fetch or a disconnect released a connection's share. With 33 such connections, each share was one block, although the cache was idle.
- **Fix:** A window counts only for 2 s after its last request, which is how long the cache pins its blocks.
- **Test:** `BucketReadTest.pausedConsumersDoNotSlowOtherReplay`.
- **Options and remainder:** Many consumers whose Fetch requests are several seconds apart can together load more than half of the cache, and then download blocks again. Each is still limited to a quarter. A longer timeout would reduce that, and slow other replays for longer after a pause.
