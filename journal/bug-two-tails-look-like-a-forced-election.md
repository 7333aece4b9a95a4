# Two uncommitted tails looked like a lost forced election

Seed 75000049 left a partition offline on the merge of the features. Two leaders died in turn with uncommitted tails, and `cluster recover` adopted an image
without the third epoch. The logs ended at 0:31, 1:31 and 2:24, and "two older logs are longer" made the controller wait for a forced election.

A committed record is in two logs. Epoch 1 began at 24, so these two shared nothing beyond the third. The rule now compares their common
prefix, which the restored lineage bounds (`LostForcedElectionTest`). Two logs that do share an uncommitted tail stay ambiguous.
