# A recovery ended a drain and a `declare-lost`

**Found by** an independent tester (a model), on 0.3.0.

**Symptom.** After `cluster recover`, a drained broker led partitions again, and partitions waited for a broker that had been declared lost.

**Cause.** A drain belongs to a process, and the brokers' copies hold neither process IDs nor the declaration.

**Fix.** A drained broker that keeps running through a recovery requests its drain again. It can lead until that request commits.

**Test.** `RestoredControllersTest.drainOutlastsRecoveryUnlessTheBrokerRestarts`.

**Cost.** None.

**Remainder.** The declaration must be repeated. A lost broker that returns joins an ISR without waiting for any copy of the metadata, so no copy
proves that it is still lost, and an election without it could drop records. `recoveryDoesNotWaitForBrokerThatWasDeclaredLost` is expected to fail.
