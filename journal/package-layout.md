# Package layout

## Problem

Fixes had added one class after another to flat packages. Eight packages exceeded 35 files: `replication` (76), `groups` (68),
`controller` (58), `storage` (51), `cli.operator` (46), `cli` (42), `raft` (39) and `kafka.session` (38). `storage` had been split
by topic, but its packages depended on each other in cycles, as did those of `cli`, `runtime`, `server`, `bench` and `simulator`.
The only rule, for `kafka-api`, ignored the root package.

## Options

| Option | Result |
|---|---|
| Flat packages | Most members stay package-private, but nothing states which class may use which |
| Packages by topic, as `storage` had | Small packages, but no order in which to read them. An earlier split had 32 mutually dependent pairs among 12 packages |
| Packages in layers, without cycles | Chosen. One topic can span layers: producer state is in `producer`, `snapshot`, `reader`, `log` and `checkpoint` |

The cost is visibility. About 200 types and 1,000 members became public; about 50 of these only for tests that span packages.
`ArchitectureTest` therefore also keeps other modules out of the internal packages.

## Cuts

Placement removed most cycles. These needed code changes:

| Dependency | Cut |
|---|---|
| `StoreJournal` on `RepairScheduler` | `WalLogStore` constructs the scheduler and passes it on; the journal has a damage listener |
| `DataDirectory` on the manifest | `DirectoryOpener` validates and initializes the directory |
| `QuarantineDirectory` on `StoreContext` | An interface, implemented by `LocalQuarantineDirectory` |
| `DamagedDataException` on `Segment`, `ProducerRunWriter` on `StoreContext` | They take the values that they read |
| `Role` on its implementations | It is no longer sealed; nothing switched on it |
| Groups and the offsets log on `GroupThread` and `CoordinatorPartition` | The interfaces `GroupContext`, `OffsetsLogContext` and `GroupHost` |
| Four constants | Moved to the lower class |

Two planned cuts were replaced by placement, which leaves the design as it was. `StoreJournal` still constructs and exposes
`WalVerifier`, `SnapshotExports` and `QuarantineSpace`. `SequencePolicy` still refers to `Leader`, and is in its package.

The `Shard*` classes of `groups` are now `CoordinatorPartition*`. `ShardScheduler` became `GroupScheduler`, because it holds the timers
of one group. `KafkaShardFactory` keeps its name, because it creates Kafka's `GroupCoordinatorShard`.

## Method and evidence

A single-use program read declarations and references from javac's syntax trees. Class files would miss inlined constants. It moved
the files, rewrote imports, and made public only what another package refers to. A Javadoc link to a higher package became `{@code}`.

Simulator seeds 1 to 200 have the same trace hashes, step counts and counters before and after. No format contains a class or package
name, and the listings of `WireFormatTest` are unchanged. The cycle and size rules fail on the previous layout.

The first version of the program missed one class name in a string of `Mutation`. Everything compiled and every call site resolved;
only `MutationTest` showed it, because each seed failed to load the class.
