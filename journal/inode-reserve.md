# A reserve of inodes

**Problem.** A broker on an ext4 file system with 700 inodes and 900 replicas ran out of them with gigabytes free. It reported no full disk, its checkpoint
retried a file creation forever, and deleting the topic freed nothing, because only a checkpoint deletes files.

| Option | Outcome |
|---|---|
| A fixed reserve, or an eighth of the inodes | Not built. One checkpoint needs files for every written log, whatever the file system's size. |
| A reserve for the logs with unflushed batches | Not enough alone: a follower can receive the first batches of all its logs in one response. It decides when consumer groups and epoch starts stop too. |
| A failed checkpoint drops logs that were deleted meanwhile | Not built. Their `DeleteLog` entries follow the checkpoint's WAL position, so its manifest must still describe them, and finished slices hold the inodes. |
| **Five inodes for every log** | Chosen. The disk counts as full before a checkpoint can fail, and every rule for a full disk applies. |

As with bytes, a reserve that another program has used up must be freed outside the data directory.
