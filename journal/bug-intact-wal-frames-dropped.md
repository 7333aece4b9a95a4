# Replay dropped intact WAL frames

An independent tester (a model) showed this on real processes (D27). An unreadable block after the last frame, or one flipped bit
in a new broker's first frame, discarded the whole WAL.

**Cause.** A failed read-ahead dropped all its blocks. Salvage began only after the entry that raises the feature version, which
is in the first frame.

**Fix.** After an error, replay reads block by block. A flipped bit outside records is corrected at any version.

That first fix still reported the disk for any unreadable block, and for a damaged header of an unused file. With such a fault on every
replica, the partition stayed offline. Now the two blocks where the next frame would start decide. If they are readable and no later
frame shows, up to eight unreadable blocks beyond them are no damage, and neither is an unusable file beyond them.

One execution leaves the same bytes: the disk silently lost frame n+1, and every later frame starts in an unreadable block. But a disk that
silently loses its last frames passes without any unreadable block too, so the guarantees already count it as a rolled-back disk.
Where the next frame's own block is unreadable, nothing shows whether it held one, and the disk is still reported.

**Tests.** `WalSalvageTest`, `LostFileTest.unreadableUnusedWalBlockOnEveryBrokerNeedsNoForcedElection`.

**Cost.** After a read error, start-up scans the rest of the WAL block by block.
