# An undeletion gave a group offsets that it had never committed

**Found by** an independent tester, a model, on 0.4.0 (`undelete-invents-group-offsets`).

**How it showed.** A group that had started at the log end had the offsets `[1001, -1]`. After a deletion and undeletion it had `[1001, 0]`, and received 1,000 records from before its start.

**Cause.** A deletion marks the groups that consumed the *name*, so that they start at a successor's first record. `SuccessorOffsets` took any topic of that name for a successor.

**Fix.** At a deletion, each marked group gets an entry among the hidden offsets, which is empty if it has no commit. The undeletion restores that entry and removes the marker.
One marker stands for all deletions of a name, so the offsets that an *earlier* deletion implies first move into the entry. That also fixes a lead of the same tester:
a group with only a marker lost it when the successor was undeleted with `--as`.

| Option | Result |
|---|---|
| Store the topic ID in the marker | A new format, so no fix before the finalization |
| Drop the marker whenever the name's topic has been undeleted | An idle group of the predecessor then skips the successor's records |
| Drop it if the group has offsets in the topic | Misses a subscribed group without a commit in a topic that has a predecessor |
| **An entry among the hidden offsets** | Chosen. 0.4.0 reads an empty entry and ignores it |

**Wrong guess.** The first version failed after a restart: loading starts the groups before it reviews the topics, and a group's start replaced its marker. The first review now does that.

**Second fix.** A coordinator that loaded between a deletion and its first review could not tell whether it had also missed the predecessor's deletion, and assumed so. From feature version 5, the name's entry also bounds
the index of its earlier deletions, which the coordinator compares with the last that it has reviewed. A marker that 0.4.0 wrote is removed if the undeleted topic has no predecessor.

**Remainder.** After a deletion on 0.4.0, or in that failover before the finalization, the group still gets the earliest record if the topic can have a predecessor. No node has stored which deletion the marker stands for.

**Cost.** About 300 bytes for each marked group and hidden topic.

**Tests.** `HiddenTopicOffsetsTest`. `InterruptedUndeletionCheck` has a partition without a commit, and seeds detect the mutation `R17_UNDELETION_COUNTS_AS_RECREATION`.
