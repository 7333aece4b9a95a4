# Verdicts on the known bugs of transactions and producers

| Row | Verdict |
|---|---|
| L8: a deletion inside an open transaction | [Fixed](bug-transaction-commits-without-deleted-records.md) |
| L9: a forced election aborts a committed transaction | [Fixed](bug-forced-election-guesses-transaction-outcome.md). An unknown outcome waits for an operator |
| L13: unclean ElectLeaders | [Fixed](bug-unclean-election-discards-needlessly.md) where a declaration suffices. Without a live in-sync replica, it is the operator's explicit choice |
| L14: `--all` forces `__consumer_offsets` | [Fixed](bug-unclean-election-discards-needlessly.md). Naming that topic and a replica that is being rebuilt is an explicit choice; without `--broker`, that replica is refused |
| U1: equal records under a reused sequence | [Refused](bug-undecidable-retries-were-guessed.md) for unnamed clients from Produce version 8. No fix exists for KafkaJS or for equal timestamps: the bytes are those of a retry, and refusing them fails every retry after a lost response |
| U4: sarama 1.45.2 | [Refused](bug-undecidable-retries-were-guessed.md) in the next epoch. Its reordered batches equal new ones |
| U6: a retry after every replica lost a segment | [Refused for two minutes](bug-retry-after-lost-producer-snapshots.md), and **open** afterwards. Refusing each first batch of epoch 0 blocks every new KafkaJS and aiokafka producer, replacements included. Producer IDs come from blocks, so no bound separates earlier from later ones. The fix is a list of IDs per segment in the manifest |
| R16: Java's commit without `flush()` | [Fixed](bug-java-commit-overtakes-first-batch.md) for the first batch. A commit that overtakes a later one equals an ordinary commit |
| R5: a changed retry whose original is in the bucket | [Fixed](bug-rebuilt-retry-in-bucket-refused.md) for new timestamps within 64 blocks. Other changes stay refused |
| R3: a batch expires while damaged, without an intact peer or disk space | A safe refusal. Without an intact copy nothing can prove the retry. The case of a full disk is **open** |
| R7: a retry older than the last 16 batches of a compacted topic | A safe refusal. Proving every retry needs a hash of every removed record for good, which would undo compaction. Java and librdkafka stay within the window |
| H23: no proof that later batches are new | **Open**, and not attempted. [The sound fix](record-hashes-of-deleted-batches.md) needs a new file with its transfer and repair |
