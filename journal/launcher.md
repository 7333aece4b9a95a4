# Launching local clusters

## Building from `bin/epochlog`

Problem: a checkout must run without a separate build step, also while nodes of an earlier build are running. A JVM
opens jars lazily, so overwriting them breaks a running node long after the build.

| Option | Outcome |
|---|---|
| Class path on each module's `target/classes` | Rejected unmeasured: any build changes the classes under running nodes |
| Staleness by modification time | Rejected unmeasured: misses deleted files, and rebuilds after a branch switch and back |
| Immutable directory named by a checksum of the sources | Chosen |

The build uses `target/quick` in each module, so it shares no output with a concurrent `./mvnw verify`. It runs the
same assembly descriptor as the archive, so a checkout and a distribution have the same jars. A build is deleted once no
process names it on its command line and it has been unused for two minutes.

The first build took 11 s on 32 cores with the dependencies cached. An up-to-date command takes about 1 s in total.

## Identifying a node's process

`cluster.json` outlives its processes, and pids are reused. `ProcessHandle.Info.startInstant` is derived from the boot
time, which moves when the clock is set. The launcher instead stores the kernel's boot ID and the start time in ticks.

A readiness probe alone is wrong: with two clusters on the same ports, the first cluster answers for the second while
the second's nodes are failing. The launcher therefore checks in `/proc` that its own process owns the listening
sockets. A copied cluster directory has the same hazard for signals, so recorded pids count only in the original.

## Cleaning up

Shutdown hooks do not run after SIGKILL, which is how a build tool ends a test JVM. Attached nodes therefore start under
`setpriv --pdeathsig KILL`. The signal is tied to the parent *thread*, so one permanent thread starts them all.

## Free ports

Binding port 0 and closing it gives ephemeral ports, which an outgoing connection can take while a killed node is down.
Test clusters use 10000 to 19999 instead. To keep concurrent builds apart, a range holds the UDP ports of the same
numbers: that is a lock that needs no file, ends with its process, and does not block the TCP listeners.

## What the first system tests found

- A controller started on another cluster's data directory joined the quorum. Node IDs and voter IDs matched, since every
  local cluster uses the same ones, and Raft compares only terms and indexes. Voters now store the committed cluster ID
  and ignore a peer that reports another (`ClusterIdGuard`).
- The broker failure test reported two order violations. They were in the order of acknowledgements, not in the log: the
  consumers' check found none. The checker now compares offsets with sequence numbers.

## Start-up times

Single runs on a 32-core machine that other jobs kept at a load average above 200: 90 brokers and 3 controllers
accepted writes after 39 s and stopped in 5 s; the demo, restricted to two cores, took 69 s.
