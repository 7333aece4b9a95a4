# Lost files, and health as progress

## Problem

With a full WAL file deleted, the checkpoint that adopted it retried its rename forever. With `logs/` deleted, it retried its
first write. The tail cache filled and appends waited, but the only health signal was the duration of the WAL write in progress,
and there was none. The broker stayed live, ready and leader. EIO on `identity`, `checkpoint` or `raft/log` ended every start.

## Health

| Option | Verdict |
|---|---|
| Count failed writes | Misses a hung thread, and fails a broker that can still append. |
| Time since the last checkpoint | An idle broker makes none. |
| Time spent backlogged | An overloaded broker is backlogged at most samples, and still appends. |
| Time spent backlogged without one batch appended | Chosen. It needs no list of causes. |

The WAL position is no measure of progress, because retention and epoch starts keep writing entries. The duration travels in the
heartbeat's existing field, so a controller of 0.1.0 acts on it too.

A full disk makes a broker not ready but leaves it live. The launcher waited for readiness, so `start-node` would have failed on a
full disk; it now asks with `?exclude=appends`. That exception left a gap, which a new scenario confirmed: a leader that was both
backlogged and full never reached the refusal that asks for a hand-over. It now asks while it waits.

## Deleted files

The first plan was to stop the process on `NoSuchFileException` and let the start repair. That is less code, but a cleanup script
runs on every broker, and stopping all three would discard the only remaining copies, which are in their tail caches. It also
misses the worst case: writes to the deleted current WAL file succeed. So a check every 500 ms writes lost WAL files again from
the cache. A full file must be absent twice, since a checkpoint moves an adopted file before it releases it.

Deleted segments can only come from other replicas. A check that `logs/` exists is not enough: a flush creates the directory and the
active segment again, with a hole. So the monitor reads the first block of the first and last segment of four logs a second, and of
all logs once it has found a loss. A segment deleted from the middle of a log is left to reads and the scrub.

## Unreadable files

The two halves of `identity` share a sector. A new identity would invalidate the WAL and the manifest, whose checksums it salts, and
would give up the check that the directory is this node's. A second file costs nothing, and 0.1.0 ignores it in `wal/`.

Reading found two more restart loops of the same kind: the copy of a damaged WAL file to quarantine, and the copy of a damaged
`raft/log`, both read the bad sector again and threw.
