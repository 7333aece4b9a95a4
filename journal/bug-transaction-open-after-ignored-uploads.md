# A transaction stayed open after a restore with `--ignore-uploads`

**Found by** the simulator (seed 1100000842 at 791eaec7), and on real processes by an independent tester, a model: `operator-2/restore-leaves-open-transaction-after-ignore-uploads`.

**Symptom.** The coordinator aborted the transaction in a local topic, but it stayed open in the tiered one, where `transaction commit` then committed a debit without its credit.

**Cause.** The choice is a forced election, after which a transaction of protocol version 1 has an unknown outcome. But this election removes nothing.

**Fix.** If it confirms the leader of a pending restore, its gap is a restore gap. The controller decides that, since only it knows whether the partition had a leader.

A later tester showed the same with a backup of 0.4.0 (`restore-of-earlier-backup-leaves-open-transaction`), whose recovery elects before the finalization and so leaves no restore gap.
The choice now also counts as a restore if it confirms a leader that a recovery has elected without force.

**Test.** `RestoredHistoryTest.transactionThatIsOpenInBackupIsAbortedAfterUploadsAreIgnored`.

**Cost.** None measured.

**Seeds.** Of 3,000 new restore seeds, five failed, each also without these changes. One is [an open bug](bug-restore-starts-at-highest-local-start.md). In 91201026, uploads stopped at a lost object; it passes with the later fixes of uploads.
91201425, 91301044 and 91301414 upload several gaps in tiny objects, and pass if the check's timeout is tripled; that timeout is unchanged.
Of 1,000 further seeds with those later fixes, 91400926 failed. A backup has an open transaction from an installed state, and after its restore InitProducerId times out.
The seed passes if `cluster claim-bucket` follows that restore, so presumably the outcome stays unknown while the pointer is limited.

**A wrong guess.** Seed 1100001092 was taken for the same bug. There the forced leader of an offsets partition was dead before its epoch started, and all logs counted as lost. That needs a second forced election,
which the simulated operator never requested. With that case added to `OfflinePartitionOperator`, the seed passes at 791eaec7.
