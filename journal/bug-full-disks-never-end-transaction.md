# Disks that filled behind an open transaction stayed full

**Found by** an independent tester, a model. A protected group or the uploads waited at an abandoned transaction, so nothing expired. After its timeout, all topics still refused writes, also after a restart.

**Cause.** A full follower got nothing of a data partition, so the abort marker never committed. The follower then counted as unhealthy, and the leader refused further markers.

**Fix.** A leader with a full follower appends a marker that ends an open transaction. If the partition cannot commit without that follower, it gets the log up to the marker, provided that this fits its reserve.

Treating the follower as not full while a marker is pending was rejected by reading: the leader would accept batches again, and each marker would carry them into the reserve. For the same reason the follower stays unhealthy after it has caught up.

**Cost.** The reserve takes the batches that were in flight when the disk filled. The marker's acknowledgement can still fail, so its transactional ID waits until there is space.

**Test.** `TransactionPartitionHazardsTest.markerCommitsOnFullDisksAndAdmitsNoOtherBatch`.
