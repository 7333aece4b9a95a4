# The offset gap of adopted uploads counts as records (open)

**Found by** an independent tester, a model: `restore-adopts-unrecorded-gap`. [An earlier fix](bug-consumer-stops-at-gap-of-abandoned-history.md) had listed it as its cost.

**Symptom.** A recovery followed the backup, and the restored leader continued after uploads with that recovery's gap. `group describe` showed a lag of 10^12, and `--shift-by -20` repeated 15 records. No record is lost.

**Cause.** Tools subtract the gaps in the metadata, and the restored metadata lacks this one. The uploaded state has only epochs, which show where a gap can begin, but not where it ends.

| Option, none built | Result |
|---|---|
| Derive the gap from the uploaded epochs | Its end would be a guess. Fetch skips the offsets of a known gap, so a wrong one skips records |
| Store the gaps in the uploaded state, and report them with the epoch's start | Would fix it. It changes the bucket's format and the proposal, and the adopted gaps then also govern divergences, transactions and the quarantine |

**Test.** `RestoredUploadsTest.recordCountExcludesGapOfAdoptedUploads` is expected to fail.
