# Compressed batches and abandoned lookups cost a broker its leaderships

Row F5. An independent tester (a model) found it.

**Symptom.** 61 KB of zstd batches blocked a one-core broker for 8 s. Lookups by time of closed connections filled the heap.

**Cause.** A request could decompress 128 MiB on the thread that read it, and the clock was checked every 16 requests. Each lookup queued a
reservation that outlived its connection.

**Fix.** The clock is checked after each request. One that expands beyond 4 MiB is validated on a worker (`ValidationQueue`), while its
connection's later requests wait. A connection has eight lookups in the disk queue, and the rest end with it (`DiskReadQueue`). A lookup
request may repeat 1,000 partitions.

**Failed attempt.** With the queue alone the broker still stalled for a second at a time, since each of 40,000 entries confirms the
leadership.

**Tests.** `SlowValidationTest`, and the lookup tests of `FetchFairnessTest`.

**Cost.** Such Produce requests share one thread, and their first 4 MiB are decompressed more than once. One with `acks=0` is dropped if its
connection closes first.
