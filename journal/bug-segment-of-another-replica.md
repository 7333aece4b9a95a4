# A segment of another replica made consumers skip records

An independent tester (a model) showed this on real processes (D24). After a segment was replaced by the file of the same name
from another replica, consumers skipped records, or a Fetch ended the broker.

**Cause.** The checksum's salt is equal on all replicas, and nothing compared a chunk with its index entry. Deleting such a
segment also punched holes into other logs' batches.

**Fix.** Every read compares the chunk with its index entry, which the manifest's checksum covers. Reads of batches and the scrub
also compare its leader epochs with the manifest's last 16. An index that is rebuilt around damage must cover the segment's
offsets without a gap. A hole is punched only where the extent has the batch's header. A salt per directory was rejected: it needs
a new format, and misses a broker's own backups.

**Test.** `ForeignSegmentTest`.

**Cost.** Two more passes over the batch headers of a chunk per segment read, and one block read per batch that is freed in a
shared extent.
