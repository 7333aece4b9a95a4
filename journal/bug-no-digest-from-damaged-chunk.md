# Damage in one expired batch stopped another producer

**Found by** the simulator. Every batch of a producer that reused the sequence of its failed batch got `INVALID_RECORD`.

**Cause.** A flipped bit in a neighboring batch failed the checksum of their chunk. Retention dropped the segment before a repair, and
`BatchDigestReader` stored no digest for any batch of that chunk.

**Fix.** It salvages the batch, and uses it if its own CRC is valid and its header equals the producer entry's. A batch that is itself
damaged still gets no digest.

**Test.** `DeletedBatchMatchTest.intactBatchOfADamagedChunkGetsItsDigest`.

**Cost.** A damaged chunk is read again for each digest.
