# Recovering the controllers from the brokers

## Problem

After all controllers were restored from a backup, they issued producer IDs a second time, so leaders acknowledged and
dropped new producers' records. Newer topics disappeared, and an assignment from before a move ordered the new replicas to
delete the only copies. Brokers compared only the metadata index, which a restored log soon passes.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Proof of descent | A random ID per controller activation, with its index range. One activation writes an index once | A hash chain needs a hash for every index that a broker can report. Raft terms repeat after a restore |
| How a change waits for the majority | Each effect waits by itself: reply, first epoch, added replica, deletion | Holding back the image at brokers is one gate instead of several, but a failover would queue behind a topic creation, for ever if half of the brokers are down |
| When to ask for confirmation | Only if no entry has committed since the process started | At every activation: a controller failover would then need a majority of brokers |
| Changing members | Majorities of the old and the new members until the change is stable | The registered brokers as they are: two of the first three could recover without the six added later |
| Forcing with two of three brokers gone | The election removes failed brokers from the majority | Requiring `declare-lost` first breaks `kafka-leader-election.sh` |
| Where the command runs | Offline, with a controller's directory and certificate | Through a Kafka port: a restarted broker has no registration, and serves nothing. Inside running controllers: a halted log would have to be reset in place |
| Empty controllers | They create no cluster while a broker of one is connected | Before, they took a new cluster ID, and every running broker stopped as foreign |
| Order of images | Generation, stable barrier, index | Index alone can prefer an abandoned branch to one with acknowledged changes |

The rejected options were reasoned about, not built.

With `--lost-brokers`, the controller's own image is adopted if it descends from the brokers'. Its last entry is left out:
that may be an uncommitted end of a reassignment, which would hide a replica from the recovery election.

## Cost

A throwaway program called `MetadataFile` with 40,000 partitions in 400 topics, four times in one JVM, on 8 cores of a busy machine.

| Step | Thread | Bytes | Times |
|---|---|---|---|
| Append 1,333 changed partitions, and sync | `metadata` | 25,720 | 6.4, 6.3, 6.5, 2.4 ms |
| Rewrite the file | `metadata` | 471,502 | 265, 76, 70, 54 ms |
| Load it at the start | state | 497,222 | 248, 110, 86, 37 ms |

The state thread only adds references to a list. Failover time at that size was not measured again.

## What went wrong

- The Raft index of generation 1 is 2^40. MicroRaft clears one ring buffer slot per skipped index when it installs a snapshot, so
  followers hung. A small jump would need the other controllers' indexes, which the command cannot know. `RingBufferShortcut` skips the loop.
- The recovered snapshot was not at a multiple of the snapshot interval. MicroRaft's next snapshot could then move the buffer's head
  backwards over empty slots, and the leader crashed on a slow follower. 6,000 seeds of one revision missed it; other revisions hit it within 500.
- A replica that had left the assignment took an unknown lineage for agreement, and deleted the last copy of records that a forced election
  had removed (1 of 6,000 seeds). It now quarantines its whole log in that case.
- A forced leader truncates to the last started epoch, which a recovered image can understate. It now keeps later epochs.
- A forced election can leave a majority of one broker. If that loses its disk and all controllers restart, only `--lost-brokers` helps.
  The simulator found this as a lack of progress, and its operator now uses the option.
- A broker refused each snapshot of a halted controller and fetched it again at once. Halted controllers now serve no metadata.

## Known costs

If all nodes lose power and two of three brokers lose their disks, 0.1.0 recovered by itself. Now empty disks confirm nothing, so it
takes `cluster recover --lost-brokers` and forced elections, although no record is lost.

A leader that is elected while a record deletion is not yet stable cannot tell it from an acknowledged one, so its epoch waits.
