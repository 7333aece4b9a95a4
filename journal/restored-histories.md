# Restored histories

**The missing invariant:** an epoch, offset or producer ID names one thing in all histories, and the bucket may extend a log but never override it. Twelve reproductions broke it. The rules were modeled first;
the manual has them as S7, S17, S19 and in the recovery's page.

## Where the code differs from the model

| The model | The code | Why |
|---|---|---|
| A pointer has a limit beside its end | Its end is the limit, and `rootEndOffset` names the root | Every reader of the end is then right without a change |
| Local records below a marker's start are uploaded as a prefix | Uploads restart from the known pointer or an empty index | One mechanism, and no new field in the commit. It uploads more |
| The operator's choice is in the pointer | It is in the forced election's gap | It must survive the leader's own pointer commit and a further election |
| Only a forced election of the waiting leader chooses the bucket | Any pending one does | Its operator has accepted a loss, and the log goes to quarantine |
| The state shows a cut transaction, and whole ones are installed | The batches are scanned, and any transaction needs the operator | The state does not, and partitions upload at different times; see [the bug](bug-restore-commits-part-of-transaction.md) |
| Supersession needs feature version 5 | Only limited pointers, raises, the flag and the gap do | A root can be built from a prefix that is only in memory |

The flag first was a new component of an operator request. Those are encoded in version 1, so it never arrived; it is now a request of its own.

## What deletes a copy because of the bucket

| Deletion | Evidence |
|---|---|
| A leader's drop | It has just read the object and its index |
| A follower's drop or snapshot | The leader's check, and the pointer in its own metadata |
| An installed state | Every local record was compared. Otherwise the log goes to quarantine |
| An adopted start | At most the local start, and only if the known pointer is unusable or starts no lower |
| An upload above the pointer's end | It deleted dropped records whose pointer was lost, on any topic with a retention limit. Now it applies only before the first upload |
| The garbage collector | A durable root that it has just read. Data objects beyond that stay while uploads are behind; the one across its end does not |
| The topic purger | The stable deletion of the topic |
| **Open:** a follower's drop after a forced leader has installed a state | None for the records that this leader never had. `followersKeepRecordsWhoseObjectForcedLeaderHasNotChecked` is expected to fail. The leader has no copy to upload, so a fix needs repairs from followers |

## Verdicts

| Row | Verdict |
|---|---|
| L16 | Fixed from feature version 5 on. Topics created after the backup reuse offsets, since the restored disks do not know them |
| L17 | The manual was stale: elections wait for every replica (`brokerRestoredAfterRecoveryIsNotElectedWhileIntactReplicaIsSilent`). No fix exists if the restored disk was the only current copy, since it equals one that missed the later writes |
| L21 | Fixed up to the drop. Afterwards the bucket has the only copy, by the operator's choice of a local retention |
| H15 | Fixed: `--ignore-uploads` |
| H16 | Fixed for running brokers. Otherwise the operator chooses between waiting and `--ignore-uploads` |
| H17 | Fixed if nothing is dropped, or the leader has the object in memory. Otherwise the operator restores it or deletes the dropped records; no index is rebuilt from data objects. The wait for a second claim is a safe refusal |
| H18 | Fixed: uploads resume after `cluster claim-bucket`. Such a rollback still reuses offsets |
| U17 | No fix exists: the rollback equals a power loss |
| U20 | No fix exists: a stopped copy equals an abandoned history. It is wider now, because that copy's own uploads are deleted too, and the command says so |
