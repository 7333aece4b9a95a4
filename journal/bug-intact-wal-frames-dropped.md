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
