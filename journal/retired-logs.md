# When a log that has left the assignment may be deleted

**Problem.** [A move deleted the only intact copy](bug-move-deletes-only-intact-copy.md). ISR membership shows that a replica synced a record once, not that it can still read it.

| Option | Result, by reading unless it was built |
|---|---|
| Keep a moved log until its rebuild is complete | Built first. The rebuild reads and checks every batch, so it costs no further read. Alone it covers no removed replica, and has no exit if both shards share a file system that fills |
| Verify two replicas before the controller takes the step | It needs new replicated state, and misses a move off an offline shard and a broker that returns |
| The former replica fetches every range through the repair protocol | No new message, but it sends the whole log over the network, and never ends once the member has pruned the epochs |
| A member reads its own log, and answers with an offset | Built. It is stateless, 64 MiB at most for each request, and independent of the requester's history |
| Skip that read if the reassignment added a replica | Not built. A returning broker cannot tell from the metadata, and the added replica can have reused an old log |

A second tester showed that the wait for the old files had no exit if the old disk was full (`shard-move-off-full-disk-stalls`). It now ends after 10 s; `LastCopyTest.replicaThatMovesOffAFullDiskIsRebuilt` fails without that.

**Choice.** Every log is verified, and the rebuild of a moved one waits for that, unless five requests have failed or writes need the replica.
The first version let a moved log wait for its rebuild, and verified it only once its store was low on space. An independent tester (a model) showed that this
filled a shared disk, which purged a deleted topic and refused writes (`shard-move-purges-deleted-topic`): the purge starts at the same threshold. Waiting only for the deletion of the log was not enough, since its files stayed for another 5 s; the rebuild now waits for those too. `LastCopyTest.moveNeverStoresTheRecordsTwice` covers it.
The request is a flag of `ReadRange`, because a connection encodes its first message in every version. A member of 0.4.0 ignores the flag and verifies nothing.

The truncation to the lineage still comes first, so that `quarantine restore` does not wait for a rebuild. It runs once for each epoch while the log is kept.

**Exits.** The log stays while the member's copy is damaged and unrepaired, until the records are deleted or expire, or the topic is purged. A warning names it after 30 failed requests.

**Limits.** The rule leaves one copy that was intact when it was read, and not three. It has no separate model: it only delays a deletion, and the simulator runs the code itself.
The progress of a verification is in memory, so a restart repeats it.
