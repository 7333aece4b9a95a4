# A large classic group was admitted, and then never worked

- **Found:** An independent tester (a model): one group was reset at every rebalance, and one of 3,200 members never formed.
- **Cause:** Admission ignored the record that SyncGroup writes. In the second group, the leader's response exceeded its network thread's share of `client.max.buffered.bytes`.
- **Fix:** Admission charges each subscription's part of the record.
- **Open:** the defaults admit about 85 MiB of subscriptions, while four network threads have 48 MiB each (`LargeResponseTest`). A fixed lower limit would refuse groups that work with fewer threads or a larger buffer. Sharing the buffer limit between threads was not tried.
- **Test:** `CoordinatorDisruptionTest.admitsOnlyClassicMembersWhoseRecordFitsMemoryLimit`.
- **Cost:** Surplus members are refused earlier.
