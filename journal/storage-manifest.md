# The manifest, and a month of data

## Problem

A broker receives 130 TB in 30 days. Release 0.1.0 rewrote every segment descriptor and listed every file at each
checkpoint. On synthetic directories, 7 days cost 3 to 4 s of CPU per checkpoint, and 28 days ran out of heap at start-up.
With 40 KB batches each descriptor also listed its extents, 300 KB per GiB.

The options below were rejected by calculation or by a failure scenario. None of them was built.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What commits a checkpoint | The manifest's own last entry | A small `checkpoint` file with the manifest's length tells a torn entry from damage exactly, but losing that one inode would lose 130 TB. The order of the two syncs gives the same evidence. |
| Who computes an entry | A comparison of two immutable checkpoints | An edit list from each operation: truncation, retention, snapshots and repair would each have to get it right. Versions of a `SegmentList` share an array, so the comparison skips what is common. |
| Restoring a damaged copy | A snapshot at the first checkpoint | Writing it during start-up fails on a full disk, and the broker could then not even serve reads. |
| Index | Pages, and a summary in a second file | The index of 1 GiB of 1 KB batches has 10 MB or more, too much to read whole. Appending the root after each page is quadratic. A region at the file's start needs a size in advance. |
| Segment size | A quarter of the retained bytes, from 64 MiB to 1 GiB | Always 1 GiB: a slow partition would keep up to twice its retention. Topic settings are not known to the store. The cost is 133,300 segments a month instead of 121,000. |
| Append times | Every run, in the chunk's trailer | One per chunk: a rebuilt replica packs days of a slow partition into one chunk. |
| Deleting files | The difference between two checkpoints, and one search for orphans per process | Listing the partition's directory at each change is proportional to its segments. Persisting every pending deletion is needed only for extents. |
| Open files | A fixed set; files past the limit are closed after use | Least-recently-used eviction misses every time when logs are visited in a cycle. |

Extent ranges have a cost that the design did not name. A topic with rare bursts and long retention covers every extent
between its bursts, and each keeps up to 40% of another topic's deleted data. Ending the segment at each pause would make
the segment count unbounded. The log instead copies its batches once its topic's share of the range is below 1/32.

## Results

Without load, on eight shared cores: 41 MiB of live heap for a day and 65 MiB for 30, and serving 2.8 to 4.6 s after
the process starts. The machine's load average was 30 to 94, and its noise hides any difference in time between a day and
a month. The row for 30 days of 1 KB batches is from a slightly earlier commit than the others.

On that directory, 1.3 GB written to one partition filled a real segment of 1,073,786,880 bytes and read back with the
same MD5. Lowering retention to 29 days deleted 15,996 segments of one broker within 20 s.

## Mistakes

- A lookup by time read each chunk from the chunk's base offset. After a repair that offset can belong to the previous
  slice, so the lookup skipped the records of the later one. It was found by reading, and no test had covered it.
- The first test of reads per lookup had one large batch per chunk, and passed. With six it counted 9 reads instead of 4.
- The migration's checkpoint first ran 5 s after the version rose, on new brokers too, and `ExtentFaultTest` then freed
  3.6 MB instead of 16.7. A store with logs now migrates at once, and an empty one at its first ordinary checkpoint.
- The first manifest reader opened the file for every frame, so its opens grew with the data.

## Three reads for a large batch

The index entry of a reference chunk repeats its payload: about 2 MB more index per GiB of 40 KB batches (calculated). Dropping the
summary instead would have made the first read 650 KB. The first version kept a view of the reader's buffer, so a rebuilt index
had the last chunk's references in every entry.

## Keeping segments after the loss of both copies

| Question | Chosen | Rejected, and why (none built) |
|---|---|---|
| Evidence | Read everything, and compare digests of the batch headers | Compare each segment's last batch: a crash before a commit can leave valid chunks of two histories in one file, and the index is never synced. |
| Return to the log | Hard links, then a WAL entry | Appending again writes 130 TB twice. A rename is lost as an orphan after a crash, and takes a shared extent out of quarantine. |
| A partly matching file | Stays in quarantine whole | A slice would share its inode with the only copy of a diverged tail, which sealing truncates. |
| Gaps between files | Ordinary replication | Missing ranges would let the replica join the ISR without the records. |

On real processes, a broker with 3.6 GB in 306 partitions got all its 386 segments back, and `cluster verify` passed. The first 2.1 GB
took 10 s and 12 MB of WAL, with all brokers on one busy disk. That is no faster than a rebuild; separate disks were not measured.
The simulator's first `LOST_MANIFEST` could coincide with damage on every broker, which leaves no intact copy in any log (seed 7498).
The two are now exclusive, as for an emptied disk. A repair does not read quarantined segments.

## A day against a month under load

`docs/internals/storage-format.md` has the runs. The first three pairs with 1 KB batches, and those with 40 KB, predate the other changes on this page.

- The first three pairs all had a worse p99 with 30 days; the fourth had a better one. Windows of 5 s ranged from 131 to 823 ms, so the
  machine cannot resolve 10%. In one logged run with 30 days, the old generation outgrew its initial 144 MB on one broker, with pauses of 42 to
  96 ms. A month's 24 MiB brings that forward, but it does not explain the larger peaks. A larger initial heap was not tried.
- The earlier restart times, 2.8 to 4.6 s, had eight cores and no load. On one core a start of 6.7 s had 2.7 s of CPU in the state thread, 1.6 s
  in C2, 0.8 s in C1 and 0.7 s in the main thread. With C1 alone it took 4.2 s. C2's priority now drops before recovery instead of after it.
  The two later pairs had 5.5 to 8.6 s instead of 7.5 to 10.3, which the noise and their smaller WALs could also explain.
- In the first generator all logs had the same segment boundaries, so a short run would have deleted nothing. Each log now has a phase.

## Not done

- **A staggered flush.** A checkpoint still has one WAL boundary, and writes during 78 of every 272 MiB. Back-to-back
  checkpoints in the same cache would shrink each log's write from 200 to about 130 KB. A boundary per log keeps the size, but
  replay must then skip entries per log, and after WAL damage the logs would be from different times.
- **One system call for several logs' writes,** and any measurement of what open files and preallocation gain.
