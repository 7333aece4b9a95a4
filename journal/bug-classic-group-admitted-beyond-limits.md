# A large classic group was admitted, and then never worked

- **Found:** An independent tester (a model): one group was reset at every rebalance, and one of 3,200 members never formed.
- **Cause:** Admission ignored the record that SyncGroup writes. In the second group, the leader's response exceeded its network thread's share of `client.max.buffered.bytes`.
- **Fix:** Admission charges each subscription's part of the record.
- **Second fix:** The defaults admit about 85 MiB of subscriptions, while four network threads had 48 MiB each. A thread may now use what the others leave free, up to half of the limit.
- **Test:** `CoordinatorDisruptionTest.admitsOnlyClassicMembersWhoseRecordFitsMemoryLimit`, `LargeResponseTest`.
- **Cost:** Surplus members are refused earlier. If other threads then fill their shares, the total can reach 1.5 to 2 times the limit for up to a second.
