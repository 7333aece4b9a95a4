# A recovery dropped a forced election that its controller still had

**Found by** the simulator (seed 900023618 on 0.3.0), and repeated on real processes.

**Symptom.** After `cluster recover`, two followers stopped with "no election was forced", and the partition refused writes for good.

**Cause.** The forced leader was the only broker that had persisted the election, and its copy of the metadata was damaged. The command adopted the
others' older image, because it considered the controller's own only with `--lost-brokers`.

**Fix.** It also adopts the controller's image if that descends from the brokers' and has an acknowledged change that they lack.

**Test.** `RecoveryWithoutCopyTest.recoveryKeepsForcedElectionWhoseOnlyBrokerLostItsMetadata`.

**Cost.** None. If the controllers' disks are lost too, no record of the election is left.
