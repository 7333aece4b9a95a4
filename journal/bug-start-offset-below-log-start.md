# A refused commit stored offset 0 below the log start

**Found by** an independent tester (a model), in the [second fix](bug-member-commits-new-epoch-after-skip.md) of another bug.

**Symptom.** Java members without an offset read a recreated topic from 0. DeleteRecords moved the log start to 10 before their first
commit. That commit was refused, and `auto.offset.reset=latest` skipped 4,500 of 5,000 records.

**Cause.** Every refusal in `RecreatedTopicGuard` assumed that the log starts at 0. The second fix extended the refusals to correct members.

**Fix.** All refusals store the metadata's `minLogStartOffset`. No leader serves a record below it, so it skips none, and without retention
it is the log start. For a topic that has ever had a retention limit, which is not the default, the second fix's demand for evidence is
undone. The regression was the worse bug: a correct member lost its whole backlog, whereas the old bug skips a bounded prefix.

**Open.**

- With retention, the old bug: `refusesNewEpochAfterUncommittedPositionInTopicWithRetention`.
- The remaining refusals store too low an offset after retention, or if the coordinator learns of a deletion after the refusal:
  `resumesAtLogStartOffsetThatIsUnknownAtRefusal`.

Only replicas know the log start after retention. OffsetFetch would have to ask the leader, which takes a new message between nodes and thus
a protocol version. That was not built. Serving a fetch below the log start would hide deleted records from `auto.offset.reset=none`.

**Test.** `RecreatedTopicTest.storesLogStartOffset*` and `acceptsFirstCommit*`.

**Cost.** The old bug returns for topics with retention. A refused member with `auto.offset.reset=none` resumes after deleted records without
an error from its fetch.
