# Intact volumes elect no leader after a recovery on empty mount points

**Found by** an independent tester (a model); part of row H8.

**Symptom.** Two of a partition's brokers start before their volumes are mounted, and `cluster recover` runs. After they restart on their volumes, the
partition stays offline until a forced election, although no disk has lost anything.

**Cause.** The recovered controllers take the first directory that registers for the broker's own. The volume then counts as a replacement, and flags all its logs.

**Open.** The attempt below landed, lost records, and was undone. It is `trust-returned-volumes.patch` in `experiments/operator-waits`.

**Attempt.** From feature version 5, the controller records the last incarnation up to which a broker has run only on directories that it found empty (`UnmountedDirectories`).
If the next one runs on directories that are unused since the recovery, the broker flags only the partitions that have had a leader in this generation. The empty
directory has acknowledged nothing for any other, so for those the execution equals one in which it never registered. The controller's evidence for R8 is unchanged.

Every log is still flagged if only some shards were unmounted, since the directory of shard 0 has the flags of the others; if the empty directory had registered before
the recovery, since it can have acknowledged records; or if the image is not stable at the registration.

**Options.** A rule on the broker alone needs no format, but would also trust an old disk that replaces a used one. Waiting for a stable image, as for a lost shard, can
block the broker through which the operator must declare a silent member lost.

**Cost.** Two fields at feature version 5. Backups that replace two emptied disks now pass as intact, as they did if they registered first; their election adds a restore gap.

**Test.** `RecoveryWithoutCopyTest` is expected to fail. On six processes, the earlier build had no leader 20 s after the volumes returned, and the attempt
served all ten acknowledged records.

A temporary simulator test ran 1,500 random schedules of mounts, kills, power losses, writes, one emptied disk and a second recovery, and no check failed. Of the 386 without
the last two, 379 elected a leader. In the other 7 a volume registered while the image was not stable, so that wait remains.

**Why it was undone.** We had listed the backup as a cost. An independent tester, a model, made it a loss (`restored-broker-counts-as-intact-after-recovery`): one broker returns from a backup while the other is still unmounted,
is elected without force, and five acknowledged records are gone. The copy marker would expose a file copy, but not a block snapshot, which nothing distinguishes from the volume.
