# A recovery elected a broker with an old disk

**Found by** an independent tester (a model); row D29.

**Symptom.** After `cluster recover`, a restored broker and a lagging one elected a leader without the intact replica, and acknowledged
records were replaced.

**Cause.** All replicas but one sufficed. Only the lost controllers knew the WAL position that reveals an old disk. The same two brokers
could also supply metadata without an acknowledged topic.

**Fix.** Every replica must report or be declared lost. A generation becomes stable only once every member has registered. Until then it
records the barrier of its source, and a returning broker with a later one halts the controllers.

**Test.** `RecoveryScenarioTest.brokerRestoredAfterRecoveryIsNotElectedWhileIntactReplicaIsSilent` and
`changeThatOnlyTheSilentBrokerHoldsSurvivesRecovery`. The simulator now rolls back broker disks in runs that lose all controllers.

**Cost.** After a recovery, one silent broker keeps all partitions offline until it starts or is declared lost. Two messages gain a field.

**Attempts and remainder.** Requiring every broker in the command would be simpler, but a recovery from two of three brokers would then
fail. The returning broker is ignored if it never learned that the source's barrier was stable, because its image could then be of an
abandoned branch.
