# An abandoned batch was appended after its successors

**Found by** the simulator (seed 1258), once its producers reused the sequence of a failed batch as KafkaJS does.

**Cause.** Other records under used sequences need no repeat on the connection of the last compared append. That connection stayed trusted
after the producer had continued on another, so a delayed request on it was appended.

**Fix.** An append from another connection ends that trust. A batch that reuses sequences and extends past them also counts as a reuse now.

**Test.** `ProducerSequenceTest.neverAppendsDelayedBatchFromConnectionThatProducerHasLeft`.

**Cost.** One more retry after a reconnect, for clients that reuse sequences.
