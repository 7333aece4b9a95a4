# A clean restart on other hosts kept partitions offline

**Found by** an independent tester (a model); row H6.

**Symptom.** After every in-sync replica had been stopped with SIGTERM and started with another address or `/etc/machine-id`, as in a
Kubernetes cluster with new nodes, its partitions waited for `broker declare-stopped`.

**Cause.** The only evidence of a process's end that survived a change of hosts was its watchdog's report. That is missing if the controllers
stop first, or if the container ends the watchdog too.

**Fix.** A stopping broker ends its incarnation on every shard, and then adds its process ID to `metadata/stopped-processes`. Its successor sends
those IDs with the registration, and the controller counts the registered process as ended if it is among them. This needs feature version 5.

**Model.** `experiments/explicit-exits/fencing_model.py` finds no violation in 1,557,504 states. A record that is written while the process
serves fails, and so does one that counts for any process.

**Test.** `CleanStopTest`, and `CleanStopMutationTest` for those two variants.

**Cost.** Two syncs at a stop. A failed write only logs a warning.

| Option | Result |
|---|---|
| Count `StopBroker` as the end | Unsafe: the process still serves for 2.5 s, and it needs the controllers |
| A WAL entry | Not built: it needs a new entry type and a place in the checkpoint, and its position adds nothing. The record is no proof of the disk's content, so the election still waits for every replica |
| Delete the record at the next start | Not needed: a process ID never returns. Keeping it also covers a successor that never registered |
| Ignore the record after a rollback marker | Rejected: controllers that move too always write a marker, so the fix would miss a whole cluster's move |

**Limits.** A crash followed by a move still needs the declaration, and so does a move around `cluster recover`, whose metadata has no process IDs.
Snapshots or copies of all controllers and replicas from a clean stop elect leaders while the originals run, as they already did if the controllers
had recorded the exits. The residual risks list that case.
