# A missing newest WAL file passed for the end of the WAL

The simulator found it first (seed 43053809 at 86b035a). An independent tester (a model) showed it on real processes (D29, the
storage half). A broker lost its newest WAL file while all controllers were lost. `cluster recover` elected it, and acknowledged
records were replaced.

**Cause.** Only the controllers knew the WAL position.

**Fix.** Files are assigned for a frame and the address after it before the frame is written, so a WAL that ends where its files
end has lost one. This comes from an unreleased branch, which recognized earlier releases by the absence of `wal/identity`. That
would report intact directories of 60f67e3, so each header block has a marker instead, which a rollback erases.

**Test.** `MissingWalFileTest`.

**Cost.** No further sync, and no format that earlier releases refuse. A WAL that an earlier release wrote last is not covered.
