# Listeners, environment variables and the audit log

- A further listener is validated as a whole configuration with the default listener's keys replaced, so every check of TLS, SASL and exposure
  applies to it without a second copy. The cost: a further listener beyond loopback also demands TLS between nodes, even if the peer port is on loopback.
- Kafka's `listeners=NAME://host:port` syntax was rejected: it needs three parallel lists, and 0.1.0's keys must keep working.
- The first draft closed only the last bound port before a planned stop, and lost the call that does so. Reading the diff found it; no test had run yet.
- Audit lines go through the ordinary log queue. A blocking, synced audit file would let a slow disk stall the state thread. So a crash can lose the last lines.
- Denied requests are not audit lines: an unauthenticated flood must not fill the log. They stay counted and throttled.
- An offset reset is an OffsetCommit without a member, as is every commit of a consumer that uses `assign`. Logging all would write one line per commit,
  so a connection logs its first 10 after a pause.
- The lag alert needed series with names, which authentication hides. The coordinator now compares commits with high watermarks that are 5 minutes
  old and exports one nameless gauge. It fires 5 to 10 minutes after a group stops.

## Quotas

- Kafka measures a rate over 11 windows. One number per quota, the time at which its rate has covered all charges, gives the same limit with a burst of 1 s.
- A request is charged when it is answered, not when it is read, so that one place handles the pause and `throttle_time_ms`. A producer can thus overdraw by its requests in flight, and repays that.
- Timing each request for `request_percentage` would need two clock reads per request, and most of a Produce request's cost is shared replication work. A fixed 25 µs stands in.
- For `cluster top`, three counters live in the session object and are summed on demand. A shared object per client would cost each request a cache miss.

## Large blocks

The JDK requires direct I/O in multiples of the `statvfs` block size. The kernel requires only the device's sector size. Segments already used plain
descriptors, so on such file systems the WAL does too.

| Option | Verdict |
|---|---|
| Align to the file system's blocks | Rejected: 4 KiB is part of the stored format |
| Descriptors on every file system | Rejected: their calls exclude each other, which would change the WAL's usual path |
| `statx` for the alignment | Not built: it needs Linux 6.1, and a read of 4 KiB gives the same answer |

`LargeBlockFileSystemTest` covers XFS with blocks of 16 KiB, and the refusal of such sectors. Power losses, full disks and speed were not tested there, nor was ZFS.

## Commands as root

Changing the owner of new files afterwards would leave root's files behind after a failure, so root is refused. The lock file's owner decides, because a
container's volume can have any owner. Only a recovery into a directory without that file goes by the directory's owner.

## Variants of users' files

Node and client settings, a workload, three PEM files and the input of `produce` were each rewritten in 11 to 29 ways, with other line ends, scripts, letter
case, quotes and comments. Only `--command-config` misread any: `ISOLATION.LEVEL` was ignored, and quotes and comments became part of `client.id`. By
reading, a file in UTF-16 was ignored as a whole. Unknown keys stay allowed, since plugins have their own. `produce` keeps trailing spaces, which are data.
