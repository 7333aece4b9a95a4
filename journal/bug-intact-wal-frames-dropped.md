# Replay dropped intact WAL frames

An independent tester (a model) showed this on real processes (D27). An unreadable block after the last frame, or one flipped bit
in a new broker's first frame, discarded the whole WAL.

**Cause.** A failed read-ahead dropped all its blocks. Salvage began only after the entry that raises the feature version, which
is in the first frame.

**Fix.** After an error, replay reads block by block. A flipped bit outside records is corrected at any version. The unreadable
block still reports the disk: the same bytes remain if one synced frame was lost and the next begins in that block, so the broker
cannot tell that it has lost nothing.

**Test.** `WalSalvageTest`.

**Cost.** With such a block on every replica, the partition needs a forced election, which keeps all records.

**Still open.** The partition stays offline until that election. Two executions leave the same readable bytes. In one, frame n is the
last. In the other, the disk lost frame n+1, and frame n+2 is the unreadable block. The chain of checksums points backwards, and the
controller's WAL position is only a lower bound, so neither tells them apart. A record of a clean stop would do so, but not after a
crash; it was not built. `LostFileTest.unreadableUnusedWalBlockOnEveryBrokerNeedsNoForcedElection` is the expected failure.
