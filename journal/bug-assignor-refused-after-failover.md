# A classic group refused a supported assignor after a failover

- **Found:** An independent tester (a model).
- **Cause:** The group's record holds only the selected protocol.
- **Fix:** Until the first rebalance after a load, such a join starts a rebalance and gets a retriable error.
- **Test:** `CoordinatorDisruptionTest.checksAssignorAgainstAllProtocolsOfLoadedMembers`.
- **Cost:** At most one rebalance per load.
