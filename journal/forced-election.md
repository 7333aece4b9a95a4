# Forced elections: offset gaps and restoring records

## Problem

Independent checks of 0.1.0 found that a librdkafka group at offset 8 silently missed five records after the log was forced back
to 3, as did clients without epochs. A replica that had left the assignment deleted the only copies of removed records. Two
forced elections made deleted records readable. Our simulator saw none of it: its consumers always validated, and its operator
did nothing after forcing an election.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where a gap starts | Derive it from the leader's epoch history, as the prototype did; or record it in the metadata | Metadata. Coordinators and commands need it for lag and hold no replica. The controller recomputes it from the lineage at each StartEpoch, because leaders can begin it at different offsets until one commits |
| Who truncates to the lineage | Only the forced leader (prototype); or every leader whose log has no epoch since the forced one | Every such leader. If the forced leader dies before its history entry is durable, a recovery election can pick a stale tail. The cost: a returning ISR member quarantines records that it could have kept |
| When the epoch starts | After the truncation is applied (prototype); or durable | Durable. A power loss could otherwise restore the tail |
| Where the truncation lives | Flags in `Leader`; or a role of its own | `LineageTruncation`. No request reaches the log meanwhile, and the same role serves a replica that has left the assignment |
| Gap batches in Fetch | Send them; or cut the response before them | Cut. They would move a client into the gap, where its next Fetch looks diverged |
| Lag metrics | New gauges; or subtract gaps in the existing two | Subtract, so that users' queries stay right |
| Restoring once | A marker header and a scan; a progress file; or producer IDs derived from the content | Derived IDs. A header changes the record, and neither it nor a file survives concurrent runs. The cost is one producer entry and one round trip per batch |
| Reading quarantined files | A parser per format; or searching for batches by header and CRC | The search. These files are quarantined because their framing fails, and chunk and frame checksums need salts from the data directory |
| A committed epoch above the partition's | Refuse the commit; hide the epoch; or report it | Report. Kafka treats the value as opaque, and hiding it under stale metadata would disable validation |

## Found on the way

- In the prototype every OffsetForLeaderEpoch resets the withholding. By reading: a position in a gap whose epoch is valid would
  be withheld in every epoch, with an election each second. Now only an answer below the position resets it, and answers
  inside a gap move to its start.
- A quarantined tail usually ends with a batch that was in flight, which its producer then renumbers and sends again. Restoring
  by offset alone would duplicate it, so the command first scans the log for retries.
- Seed 40 failed with "told to continue at 22, but agrees up to 10^12". The checker assumed contiguous offsets. It now expects
  the offset after the last agreeing record, which is the same without gaps.
- Wrong guess: that librdkafka reports a committed epoch of 1,000. It does not validate, and reads from the offset.
- Keeping the deleted offset and truncating to the lineage each prevent deleted records from returning, so the mutation reverts both.
  Only the truncation works at feature version 1.
- With a forced election in every seed, 5 of 3,000 failed. One was real: after `cluster recover`, an unassigned replica took a lineage
  that was not rebuilt yet for agreement, and deleted the last copy. In two, the consumer check demanded an exact divergence where
  R16 prescribes the log start. In one, nothing restarted a decommissioned broker after the faults. One was a controller's
  NullPointerException in MicroRaft.
- The next 2,000 such seeds showed that a leader whose log start was past the divergence restarted at offset 0 without its history,
  so that every consumer diverged at 0. It now keeps the history. They also showed that the check for reused offsets counted an
  unchanged record, after `cluster recover` had forgotten an uncommitted forced election.
