# Only `cluster init` creates a cluster

**Problem.** Empty controllers created a cluster once three empty brokers had connected. Three emptied brokers of an existing cluster look
the same: in `ClusterCreationTest` they formed a second cluster, and the intact brokers then stopped as foreign.

| Option | Result |
|---|---|
| A higher broker count, or a longer wait | Only moves the failure |
| A provisional cluster that a returning broker halts (the feature branch) | Acknowledges writes that are later discarded. The merge dropped it, but kept its system test, which therefore failed |
| Formatting each directory offline, as Kafka does | Not built. It needs a command per node, and a second run on an emptied node creates a second ID |
| A setting such as `bootstrap=true` | Not built. It stays in the file, so it runs again after the disks are lost |
| One request to the running controllers | Chosen |

The leader of the log executes the request at once or not at all. A retained request could create a cluster after the command had failed.
The refusal beside a broker of an existing cluster stays, with its 500 ms for running brokers to connect: it stops a provisioning script
that runs again after the controllers were replaced.

`cluster start` cannot take a missing `cluster.json` for "not initialized", because a first start that fails on a port in use leaves that
file. It writes `cluster.uninitialized` with the first manifest, and deletes it after the creation. It sends the request from its own JVM,
so `launcher` now depends on `server`.

**Cost.** One more command in an installation. An operator who runs it on emptied controllers while all intact brokers are down still gets a
second cluster.
