# A full follower keeps a new epoch from committing

Row H11, which an independent tester, a model, found. It stays, because no safe fix exists. `DiskReserveTest` asserts the refusal.

Leader A fails. Its successor B holds the log, and C has a full disk and lacks more than its reserve can hold.

- **Writes.** An acknowledged record is on two in-sync replicas (P1), each of which holds the whole prefix. C cannot, unless it deletes records that retention still keeps.
- **The latest offset.** Let B know the high watermark h and have the end e > h. In one history A committed up to e and exposed it just before it failed. In another, A lost the batches above h,
  which it had sent but not synced, and will lead again if B's disk fails. B cannot tell them apart. Answering h goes backwards in the first, and answering e exposes uncommitted records in the second, as [an attempt](waits-for-an-operator.md) confirmed.

The wait ends when A returns, C gets space, or retention or a deletion shortens the backlog. Sending the backlog regardless [was tried](bug-full-follower-reserve.md), and left C without a free byte for good.
