# Damage in one expired batch stopped another producer

**Found by** the simulator. Every batch of a producer that reused the sequence of its failed batch got `INVALID_RECORD`.

**Cause.** A flipped bit in a neighboring batch failed the checksum of their chunk. Retention dropped the segment before a repair, and
`BatchDigestReader` stored no digest for any batch of that chunk.

**Fix.** It salvages the batch, and uses it if its own CRC is valid and its header equals the producer entry's. A batch that is itself
damaged still gets no digest.

Further seeds showed four more needless failures near damage or deletion. All are fixed, and the first three have tests in `DeletedBatchMatchTest`.

| Cause | Fix |
|---|---|
| An expired batch of a damaged chunk was not compared before the drop either | The same salvage; an identical retry confirms the correction of one bit |
| After damage to a chunk and its index, the recent snapshot replaced the start snapshot, without digests | Its runs are rewritten with digests |
| A transferred snapshot took its timestamp bound from the whole segment, uncommitted batches included | The bound ends at the snapshot's offset |
| A rebuilt index has no bound for a damaged chunk, so the log estimated one an hour ahead | The segment's bound limits it |

**Test.** `DeletedBatchMatchTest.intactBatchOfADamagedChunkGetsItsDigest`.

**Cost.** A damaged chunk is read again for each digest. That first had no bound, and a tester (a model) stalled a checkpoint with 32 MiB of
damage. A salvage now counts as 256 reads, so 32 end the digests of a drop (`salvagesForDigestsAreBounded`).
