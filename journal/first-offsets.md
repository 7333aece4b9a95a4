# A topic name never reuses an offset

**Problem.** A consumer's position in a deleted topic skipped the records of a successor that started at offset 0. Many clients send neither a
topic ID nor an epoch. Release 0.3.3 guessed from generations, owned partitions and earlier commits which commits to refuse, in six classes, and
still had four known losses. A default KafkaJS member was a fifth: it rejoins before it commits, finds no offset, and starts at the end.

**Decision.** The successor begins with an offset gap, so every old position is before its first record (`FirstOffsets`). Commits resolve to the
earliest record, and a group with a subscription or offsets at the deletion gets the first offsets (`SuccessorOffsets`).

Of 22 Java, librdkafka, kafka-python and KafkaJS consumers, this many missed records:

| Consumers during the recreation | 0.3.3, three runs | 0.4.0, two runs |
|---|---|---|
| Running | 0 to 1 | 0 |
| Suspended | 3 to 4 | 0 |
| Suspended after a seek | 13 to 19 | 0 |
| Suspended, and the coordinator is killed | 3 to 4 | 0 |

## The first offset

| Option | Result |
|---|---|
| The upper bound alone: 10^12 above the last epoch's start | 28 KB of gap batches more per partition with each recreation. Kept as the fallback |
| The bound, lowered to the log ends that one ISR member of each partition reports | Chosen. A creation of that name waits for the reports, at most 2 s; the deletion does not |
| Reporting high watermarks | Unsafe, since a follower's lags. It is now a mutation, which 7 of 200 seeds detect |
| At 100,000 names, retiring the lowest one | The prototype's; it scans all names in each later deletion. Now 1,000 of the older half are retired at once |

## Names that earlier releases deleted

The metadata has neither their names nor their offsets. It shows only that some topic was deleted, or the metadata recovered: the first epoch is above 0.

| Option | Result |
|---|---|
| Keep the old rules for such clusters | Keeps their losses and 900 lines |
| Start every later topic at 10^12 | Collides with the records after one forced election |
| Start it at 5 × 10^11 | Chosen: 14 KB per replica. A position after a forced election is above it and gets `OFFSET_OUT_OF_RANGE`, as before |

A topic that an earlier release already recreated does reuse offsets. For it, the refusal of old epochs and sarama's exception
remain, and one rule replaces the others: a group with evidence of the deleted topic loses its members (`UnrecordedDeletions`). It first missed a member
which never committed in the deleted topic and uses KIP-848 or has rebalanced since. It now reads every field that 0.3.3 stored, and KIP-848 assignments.

**No fix is possible** for a consumer without such evidence or an epoch. Take one at position 100, and a successor with 300 records. In one history
it has read the successor's first 100 records under the earlier release, or has sought past them; in the other it read the predecessor's. That release
stored no fetches, so disks and requests are equal, and the first consumer must get offset 100. Restarting every group at the log start would give
a `latest` group without commits all old records, and would not reach a consumer outside a group.

Such a cluster creates topics only after the finalization:

| Before the finalization | Result |
|---|---|
| Start at 5 × 10^11, since gaps exist from feature version 2 | **Wrong**. A deletion after a rollback leaves no trace but a higher first epoch, so the successor started there again |
| An offset that grows with the first epoch | Gigabytes of gap batches after a recovery, which raises that epoch by 2^24 |
| Refuse the creation | Chosen. Deletions are refused then too |

## Deleted records of the successor

A position in the deleted topic first stood for the first offset. Once retention or DeleteRecords had passed that, `latest` skipped the remaining records.

| Option | Result |
|---|---|
| Raise a commit to the log start when it is stored | Misses a later deletion, and a consumer that fetches without a commit |
| Resolve every position up to the first offset to the log start | The first offset equalled the deleted topic's end. A consumer of the new topic with `auto.offset.reset=none` would lose its error |
| Start one offset higher, store positions unchanged, and resolve those below the first offset in each Fetch and OffsetFetch | Chosen. The broker trims the batch at the log start, because the client drops only records below its own position |

Cost: a consumer of the deleted topic gets no error for successor records that expired before it returned, even with `auto.offset.reset=none`.

## Markers

| Option | Result |
|---|---|
| The deleted topic's hidden offsets are the marker | A load cannot tell them from those of a group that was empty. Tombstones would be unsafe while a recovery can undo the deletion |
| The deletion waits until all coordinators have committed their markers | Not built: it needs a new report, and state that survives a controller failover |
| The metadata has each name's deletion index, and each offsets log the last index that it has marked | Chosen: a new coordinator completes the marking. One small write per offsets partition and deletion |
| Drop the markers when the group becomes empty | **Wrong**, and found by an independent tester (a model): KafkaJS leaves and restarts when its topic is absent for a few seconds. It skipped 400 records in 2 of 9 recreations |
| Mark only groups that have members | **Wrong**, and found by the same tester: a kafka-python consumer whose session expired 0.8 s before the deletion skipped 8 of 8 records. Every group with offsets is marked now |
| Store the first offsets of an empty group at the creation | Offsets never expire, so an abandoned group would stay and show a lag. OffsetFetch answers from the marker instead, until a join, a commit or OffsetDelete stores them |
| Remove the marker if the memory limit refuses the first offsets | **Wrong**: the group then started at the end. The marker stays |
| Drop the oldest markers above 10% of the share | **Wrong**: beyond about 4,000 markers, a group skipped a recreated topic's records |
| Replace a group's markers by one for all deleted names | Not built: bounded, but the group would also ignore `auto.offset.reset` in topics that it never consumed, and after OffsetDelete |
| Charge markers to the whole share, and refuse new state | Chosen. Markers from offsets are bounded by the refusal of commits. Those from subscriptions are not, so above 90% a group with more than 8 has no members. A marker is larger than the offsets of one partition (about 350 against 200 bytes), so a mass deletion can exceed the share |

`experiments/deletion-markers` models the chosen rule. It was written after the code; 1,000,000 schedules pass, and four weakened variants fail.

**Costs.** Kafka's `testSendWithRecreatedTopic` would fail. A position without an epoch gets no error.

**Also tried.** The simulator's actors ran once on a topic with an initial gap, with adapted checks. Two seeds failed, and passed once transaction
markers no longer took the broker's jumped clock; then 301 of 301 passed.
