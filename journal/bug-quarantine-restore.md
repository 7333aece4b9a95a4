# `quarantine restore` duplicated, omitted, reordered or changed records

**Found by** an independent tester (a model); row D38, and the last part of D27.

**Symptom.** A retry was restored after its original. A copy with a flipped epoch bit hid the intact one. A second election
reordered records. A negative timestamp ended the command, a header key that is not UTF-8 changed, and quarantined WAL files were
ignored.

**Cause.** The newest copy suppressed the others whatever became of it, and restored records were recognized only by their batch's
hash. Kafka's builder encoded the records again.

**Fix.** `RestorePlan` first joins all copies of each record, including those that a restore appended, and then appends one that
is certain, at the position of the producer's batch. A record that equals one restored from an unavailable file is uncertain.
Records are copied as bytes. WAL files and extents are split by partition, and a `--file` that fits no partition is a problem.

**Test.** Seven new cases of `RestorePlanTest`, and `QuarantineRunbookTest.restoresFromQuarantinedWalFiles`.

**Cost.** The command also hashes records without a producer ID, and needs temporary space for the batches of quarantined WAL
files.

**Attempts and remainder.** A second tester flipped an epoch to a plausible value, which reordered the records, and deleted the start of
a batch of gzip level 9, whose rest then exceeded the size limit. An epoch that contradicts its neighbors is now damage, and a part of a
batch gets the highest level. A quarantined WAL file with damaged batches gives exit code 3 until it is removed, even if nothing is
missing: the command cannot know what those batches held.
