# A restore gives up records that only some replicas had not dropped (open)

**Found by** seed 91100077. Seed 91300197 is the same bug, with followers that were still checking the objects after a forced election.

**Symptom.** The replicas of a backup began at offsets 5, 9 and 5. The records were purged afterwards, and the restored partition began at 9.

**Cause.** A leader had dropped offsets 5 to 8, and its local retention was removed before its followers did. Such a difference also lasts for a heartbeat after every drop.
After the restore, the objects are gone. A leader knows only its own local start, so `PointerAdoption` adopts that as the log start, which deletes the followers' copies.
It takes records that the local retention had given up before the backup, and that were deleted or expired after it.

| Option | Result |
|---|---|
| Replicas report their local starts, and the recovery election prefers the lowest | Built and undone. The first leader keeps the records, but it uploads nothing before `cluster claim-bucket`. The next leader then deletes them as before. The restore seeds have no balancer, so they would hide that |
| Also rebuild the replicas with higher starts | Not built: it discards two of three copies directly after a restore |
| Never adopt a start without the operator | Not built: each restore would need a purge in every tiered partition that has expired records since |
| Followers report their local starts to the leader, which fetches the records or hands over | Would fix it. It needs a protocol change, and a balancer that does not undo the handover |

**Test.** `RestoredUploadsTest.restoreKeepsRecordsThatOnlyOneReplicaHasNotDropped` is expected to fail. It changes the leader once after the restore.
