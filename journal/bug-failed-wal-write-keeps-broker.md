# A failed WAL write kept a broker's intact disks out of service

**Found by** an independent tester, a model, on 0.4.0: `tiering/failed-wal-write-does-not-stop-broker`. H14's WAL inode that fails while the broker runs has the same cause.

**Symptom.** One shard's file system returned EIO. The controller failed the broker, but its process stayed live, so no supervisor restarted it without that shard.

**Cause.** `StoreContext` retries every failed write without a limit.

**Fix.** `WalWriter` ends the process once a frame has stalled for 10 s and fails with a media error or EROFS. A failed sync did so already.

**Options.** A limit for all errors was rejected: a full disk and a lack of descriptors end by themselves, and a restart helps neither. A limit for all writes would turn a stuck checkpoint
into a read outage. A disk that hangs returns no error, and still only fails its broker.

**Cost.** A broker without a supervisor no longer survives write errors of over 10 s.

**Tests.** `DiskStallsTest.brokerWithFailedWalStopsOrServesItsIntactShards` and `brokerWithOneShardStopsOnceWalWritesHaveFailedForTenSeconds`.
