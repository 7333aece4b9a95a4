# Intact disks elected no leader after one start on unmounted directories

**Found by** an independent tester (a model); row F28.

**Symptom.** All brokers ran once on empty mount points and then on their volumes, and the partition stayed offline.

**Cause.** The controller kept only the last directory ID, and never withdrew a loss.

**Fix.** It keeps the ID and WAL position of each replaced directory on which a recorded ISR member ran.

**Test.** `RecoveryElectionTest.directoryThatReturnsIntactIsCredibleAgain`.

**Cost.** It needs feature version 3.
