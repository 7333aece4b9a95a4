# Stalls and waste beside retention, replays and reassignments

Five stress scripts showed these on 0.3.3, and all still failed on 37c40112. [Adapted](../experiments/reproductions-0.4.0/README.md) to 0.4.0, each ran once before and
once after, on six cores of an overloaded machine. The runs after had all five changes. Byte counts are therefore better evidence than times.

| Script | Before | After |
|---|---|---|
| `expiry-of-short-lived-producers-stalls-writes` | Stall of 6.0 s; one broker read 5,469 MB to drop 0.5 GB | 0.1 s; 554 MB |
| `replay-collapses-with-shipped-client-settings` | 1.0 of 122 MB/s delivered; 314 of 333 consumers got nothing | 101 of 125 MB/s; none |
| `rebuild-repeats-snapshots-under-retention` | In 0 of 24 ISRs after 60 s; 25 snapshots, 4 MB written | In all after 16 s; 24 snapshots, 976 MB |
| `librdkafka-stalls-when-reassignment-resumes` | 3 of 10 consumers over 5 s late, the slowest 9.2 s | None; 3.7 s, with the client's defaults |
| `slow-partitions-waste-disk-beside-retention` | 3.3 MB of batches took 33.8 MB; 14 checkpoints | 3.4 MB took 5.4 MB; 3 checkpoints |

## Expiry

A checkpoint read the whole index of each expired segment, and made five passes over its chunks for the digests. A budget of 8,192 reads per log omitted the remaining digests.

| Option | Result |
|---|---|
| One budget per checkpoint | Not built. The smallest unit is a segment of 1 GiB, which alone takes 8 s at 125 MB/s |
| Digests in the index, computed at the append | Not built. It hashes every record of the main job, and old segments still need the reads |
| Steps on `storage-producers` | Not built. Compaction and exports would wait for a step before each of theirs |
| **Steps on their own threads, which the next checkpoint adopts** | Chosen (`SegmentExpiry`, `PreparedDrop`). One pass in offset order, without a budget for digests |

A log has one step at a time, so a result is always derived from stored files. The checkpoint discards it after a truncation, a snapshot, a repair of the start, a finalization, an
extension of its last segment, or a merge of its runs. Without the last check, `mergeDuringAStepInvalidatesItsResult` loses the producer state.
`SegmentExpiryTest` drops 4.3 TB under appends: no checkpoint reads anything, or makes 100 disk operations besides the deletions that follow it.

Wrong guess: that each step could wait 5 s for its checkpoint. Four scenario tests showed that a backlog then frees space too slowly, so a step that ends at a limit requests one at once.
So does any step on a full disk, although that alone did not stop a full follower in `DiskReserveTest` from using its last block. The cause was its estimate of spare space, which ignored the padding
of the simulator's 1 KiB chunks: its free space already fell to 38 KB of a reserve of 256 KiB before this change. With the padding, the lowest sample is 116 KB.

Remaining: the checkpoint that applies a repaired start snapshot still verifies the recent snapshot. Steps are not throttled; there are two at a time by default.

## Replay

A Fetch waited for disk reads without regard to its maximum wait, so beyond 1.2 s of queue each read began just before its client disconnected. Keeping only the reservation for the
next request would collapse again once the granted reads alone take that long. So the reads and their results outlive the request, keyed by leader, offset, size and isolation.
Serving the newest first, as `MetadataThrottle` does, would starve some consumers. A Fetch that already holds response memory still waits without a deadline.

## Rebuild

An export held catch-up credit, and a small snapshot released the log start at once. Now every export holds it for 10 s, and a session runs one export at a time without credit.
The hold was part of `findRetentionOffset`, where it also hid due records from the preview of a settings change; only `RetentionTask` applies it now.

## Reassignment

A reassignment elected its target about 1 s after that returned, while clients still backed off. It now requires the 5 s of `LeaderBalancer`, or takes another target.
`librdkafka.properties` limits the backoff to 1 s.

## Padding

Each expired segment started a checkpoint 5 s later, which padded every changed log to 4 KiB and created the next small segment. `DropPacer` weighs the padding against the freed bytes.

Not built: carrying small tails over, which needs a third location for batches beside the cache and the segments, and rewriting sparse segments. So a broker that writes 50 MB/s
still pads each slow replica at each ordinary checkpoint. By calculation that is at most 2% of its writes at 1,333 replicas, but up to 70 MB a day in one of them. Compaction passes also start checkpoints.
