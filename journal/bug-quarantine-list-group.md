# `quarantine list` hid a group that had read removed records

**Found by** an independent tester (a model); row D39.

**Symptom.** A group that had committed every removed record, and had then resumed, was shown as `before gap`.

**Cause.** A diverged consumer commits the gap's start. A group between two gaps had the same mistake.

**Fix.** An offset at a gap's start is `at gap`, and any offset after the first gap is `after gap`.

**Test.** `QuarantineListCommandTest`.

**Cost.** The JSON has the new value `AT_GAP`.
