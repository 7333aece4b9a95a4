# A position in a deleted topic survived a migration or a custom assignor's rebalance

**Found by** a developer (a model), by reading; then shown on 0.3.2 with Java consumers that commit without epochs.

**Symptom.** A member skipped 100 of the recreated topic's 300 records with a custom cooperative assignor, and with `range` or
`cooperative-sticky` if its group migrated to or from KIP-848 before its next commit. All five cases now receive all 300.

**Cause.** A classic member knows its partitions by name, and both migrations resolve the names again. Retained partitions were
tracked only for the assignor name `cooperative-sticky`. Conversely, topic IDs from before a migration to KIP-848 outlived it, so
the migration back refused a valid position.

**Fix.** `MigratingPositions` lists such partitions for each classic member of a KIP-848 group, until it rejoins without them. Both
migrations carry the lists over. Every assignor except `range`, `roundrobin` and `sticky` counts as cooperative for the partitions
that its members report as owned.

**Kafka Streams.** An independent tester (a model) showed that 3.9.1, whose assignor is `stream`, skipped 100 of 210 records in the
same way. If it committed before the rebalance, REBALANCE_IN_PROGRESS shut it down, so it now gets ILLEGAL_GENERATION.

**Regression.** An independent tester (a model) showed that the first fix rewound a topic that was never deleted. The metadata keeps
no deleted names, so a migration to the classic protocol attributes a member's deleted topic to each subscribed topic in which that member has no
partition. It stored this ID for the whole group: another member's valid commit was refused, and it received 56 records instead of 5.
`GenerationTopicIds` now stores the ID per member. Exempting a topic whose current ID any member holds would accept the stale
position of another member. The `*PositionAfterMigrationWhileAnotherMemberOwns*` tests cover both cases.

**Test.** `RecreatedTopicTest`.

**Cost.** A tagged field in the member's record, and one in its entry of a classic group's record. Earlier releases ignore both.
