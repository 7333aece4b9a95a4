# An exited consumer delayed all reads of the bucket on its shard

- **Found:** An independent tester, a model: `interactions/bucket-reads-stall-after-consumer-exits`.
- **How it showed:** The next consumer waited 18.5 s, and the broker downloaded 159 MB.
- **Cause:** A queued load started even if nobody waited for it, and its block was pinned for 2 s.
- **Fix:** Each cursor has a `LoadDemand`, which ends with it. A load without a demand is dropped when it reaches the head of the queue, and a block without one can be evicted. A client whose cursors
  end with each request thus keeps its position in the queue.
- **Result:** 0.1 and 0.2 s, with 24 and 19 MB.
- **Test:** `BucketReadTest.exitedConsumerDoesNotDelayOtherReads`, `ObjectCacheTest`.
- **See also:** [a slow consumer that stays connected](bug-slow-replay-downloads-repeatedly.md).
