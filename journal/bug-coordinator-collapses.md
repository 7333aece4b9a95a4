# A large group's coordinator collapsed, and kept its partitions

An independent tester, a model, found it in a run of 0.4.0 on 90 machines.

**Symptom.** A broker with 10,000 members and 445 partitions sent consumers 50, 30, 11 and then 4 MB/s. The p99 of the run was 81 s. In another run, a slow mark moved a second group to a coordinator.

**Cause.** Elections knew neither groups nor the wait of responses, and only followers' acknowledgements could mark a broker. Adjacent offsets partitions shared replicas.

**Fix.** [Load shedding](load-shedding.md), which also has the options and the failures.

**Tests.** `LoadSheddingTest`, `ClientLoadTest`, `ReplicaPlacerTest.givesAdjacentOffsetsPartitionsNoCommonReplica`.

**Cost.** Each move of a large group also moves two brokers' data leaderships, each like a drain. Peers lead up to 20% more. A flag and a message in feature version 5.
