# Undelete

**Problem.** A mistaken `topic delete` was final, and the only way back was a restore of the whole cluster. A request that a proxy delays can
also delete records or group offsets that its client never meant, and no broker can tell it from a fresh one.

## Where the data stays

| Option | Result |
|---|---|
| Brokers keep the files of a deleted topic, outside replication | Not built. Nothing would repair or move them, a decommissioning would lose them, and an undeletion would need an election among logs without an ISR |
| Copy deleted records to `quarantine/`, and append them again | Not built. A lowered retention limit would copy terabytes on a filling disk, and the records would return at other offsets |
| The topic stays in the metadata without a name; deleted records stay below a visible log start | Chosen. Elections, repair, reassignment and recovery need no change. Cost: hidden topics take heap, count towards the limits, and are copied by a rebuild |

## Rules, and what the model and tests showed

`experiments/undelete` was written before the code. The design passes 300,000 schedules. Violations of the weakened variants:

| Variant | Violations | Consequence in the product |
|---|---|---|
| No fencing | 33,088 | Hiding ends each epoch, so the existing proof (one informed ISR member) holds unchanged |
| A report of the log end has no image index | 252 | A topic ID can now be deleted twice, so a delayed report could lower the successor's first offset |
| The old name after a successor | 2,618 | Refused |
| A new name that was used | 2,667 | Refused. Where names were retired or never recorded, the new one must contain the topic's ID |
| The same ID under a new name | 416 | A producer with cached metadata wrote to the restored topic instead of the successor. Clients get an alias ID; storage keeps the first |
| Offsets stay under the name | 1,657 | The successor's first commit replaced them. They move to a table keyed by topic ID |
| Pending offsets are dropped | 6,292 | A transaction that ends while the topic is hidden updates that table |
| The timer survives an undeletion | 37,846 | Each deletion has its own time |

The simulator detects five mutations of these rules.

**Wrong guesses.**

- Reports of the log end were handled only for absent partitions, so every successor of a hidden topic started at 10^12. No seed noticed, since that is safe; a scenario test did.
- Refusing all requests for a hidden topic also refused its reassignment, which would have blocked decommissioning.
- Recovery did need a change. A leader served an undeleted topic before a majority had persisted the undeletion. After the loss of that broker and all controllers, the topic was hidden again
  with acknowledged records, and would have been purged. A review found it, and no seed. The topic now stores the barrier, and leaders wait until it is stable (`UndeleteRecoveryTest`).
- `group protect` and `quarantine restore` read the replicas' log starts, which are no longer what clients see.
- Purging one topic every 2 s, doubling, would purge up to seven before the first freed space, because the checkpoint followed 5 s later. A store that is low on space now checkpoints
  at once after deleting a log. Records still wait for that checkpoint, so their rounds are 8 s apart.

## Lagging brokers and recoveries

A review found three bugs by reading, and each then reproduced in a test. `UnstableChangeModel` was written after their fixes. Its design passes 300,000 schedules.

| Variant | Violations | Seeds of 100 that detect the mutation | Rule |
|---|---|---|---|
| An undeletion of records keeps the epoch | 1,332 | 15 | It ends the epoch, since only that makes a follower refuse to confirm a lagging leader |
| Its reply awaits no fence | 3,377 | A scenario | `WriteFencing`, as for a deletion. The majority that makes a change stable need not contain an ISR member |
| The reply precedes stability | 75,489 | 21, purges included | `BarrierTracker` |
| Writes precede stability | 5,686 | 6 | `LeaderResolver` |
| Offsets move to an unstable alias | 8,508 | 4 | The coordinator treats the topic as hidden until then |
| Offsets are dropped at an unstable purge | 5,553 | 7 | They are saved by topic ID until then, also with `undelete.retention.ms=0` |
| OffsetFetch reports no offset meanwhile | 54,571 | No mutation | It is refused, since Metadata already shows the topic |
| OffsetFetch trusts metadata that no controller confirmed | 52,708 | 14 | It is refused if the group has hidden offsets, whatever name it asks for |

| Rejected option | Reason |
|---|---|
| Each `OFFSET_OUT_OF_RANGE` and earliest offset asks the controller | Consumers could not start while the controllers are down |
| Refuse an undeletion of records while an ISR is unreachable, like a deletion | Its timer would keep running. The change applies, and only the reply waits |
| The offsets log maps aliases to topic IDs | A further table, and it fixes neither purges nor successors |
| The group thread sees only stable images | The fence of a deletion counts on the image that a coordinator has applied |
| A new operator request for each check of hidden topics | Each command would need code of its own, as decommissioning had. With `NAME#ID`, the existing ones apply |

**Wrong guesses.**

- The alias seemed to be the only irreversible step. Coordinators also dropped offsets at an unstable purge, and replaced a deletion marker by offsets in an unstable successor.
- The first simulated recoveries seldom undid anything: blocked links delivered the change from the dead controllers once they were unblocked. The offsets mutation went from 0 to 4 seeds when those connections were reset.

**Further findings of that review.**

| Case | Consequence | Fix |
|---|---|---|
| Records became due while their topic was hidden | They were purged within a second of its undeletion | An undeletion counts as a lowered limit |
| A forced election removed hidden records | `quarantine restore` skipped them as deleted after their undeletion | The undeletion lowers the gap's `deletedOffset`. The start of a batch whose rest was restored before counts as uncertain |
| Records were purged between the listing and the request | The command reported them as restored | The controller refuses, and the command checks the result |
| DeleteGroups or OffsetDelete met an open transaction | `group undelete` restored the offset before it | Its offset stays pending, marked as deleted |
| OffsetDelete named a successor | It dropped the hidden topic's pending offset | A removal spares those |
| A deleted group had only a marker for a successor | `group undelete` left it to `auto.offset.reset` | The implied offsets are saved |

## Trade-offs

- **At the limits of topics and partitions,** a creation is refused instead of purging hidden topics: a script in a loop would otherwise end the protection.
- **Low space** is twice the reserve. At 50 MB/s per broker the default gives 20 s, or six rounds with 63 topics. A faster fill refuses writes until a round frees enough (not measured).
  The controller knows no sizes, so small old topics go before a large new one.
- **Compaction** that is turned on by mistake is not reversible: it rewrites segments in place of a log start.
- **Deleted group offsets** are restored by an ordinary commit, so the checks of members, protections and ACLs apply without new code.
