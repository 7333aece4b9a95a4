# Proofs and rollbacks

**Problem.** Five known losses of 0.3.3 had one cause: a disk that looked intact counted as evidence. Two credible reports and 2 s decided an
election although both disks had dropped synced writes. A member on a block snapshot made a leader cut acknowledged records. Controllers on
snapshots, or two old disks among five, revived ISR members. A forced election after a recovery ignored the only log with the last epoch.
File times had been patched three times, and cannot see a block snapshot.

**Decision.** Only a proof or an operator's declaration is evidence. `docs/internals/controller.md` and `docs/internals/metadata-recovery.md` have the rules, and
`experiments/metadata-rollback` the models. This reverses the promise that two intact ISR disks elect a leader after a total outage.

## The proof

| Option | Result |
|---|---|
| A run ID and a sync count on disk and on tmpfs, as first modelled | Not built: it needs a new disk format. The WAL cursor already has the incarnation and a chained checksum, which also tells diverged copies apart |
| The file names only its last process | Two starts while the controllers are down would be unproven. It keeps the last 30 |
| Accept any matching file; let a proven restart follow an unproven one; acknowledge before the file is written; elect on two reports | Each loses records in the model |

The write takes 1.8 to 2.7 µs (median; p99 6 to 19 µs) after a WAL write and sync of 157 to 181 µs, in three rounds of 20,000 on a loaded machine
(`ProofCost.java`). At a commit interval of 8 ms that is 0.03% of a core, by extrapolation. A whole broker was not measured.

The first proven member that reports leads at once. Waiting for a second would spread the leaderships better, but needs a timeout or blocks a
sole survivor. Such an election removes no committed record, so it quarantines nothing.

## Detecting a rollback of the metadata

`RollbackDetectionModel` has one, three or five voters with unlimited disk faults. The design passed 200,000 seeds with 17,318 rollbacks, and wrote
no marker in 1.7 million elections under crashes and rolling reboots.

| Option | Result |
|---|---|
| The leader decides from what it knows of its peers | Fails at seed 125: a voter can know of an unproven peer that the candidate never hears |
| The leader remembers the suspicion, and writes it after its first commit | Fails at seed 145: it crashes, and its opening entry wins a later election among proven voters |
| Count proven peers without comparing their positions, or accept one | Fail at seeds 376 and 339 |
| Every restart of all controllers counts | Not built: a crash of all processes would need `declare-lost` |
| **Votes carry the suspicion, and the marker is the term's first entry** | Chosen |

A stale file on a host that a controller left still matches its old disk (seed 179). Brokers do not have this gap, because the
controller compares the file with the last registration.

| Option against stale files | Result |
|---|---|
| **Each unproven start increments a version, which the peers keep in their proof files** | Chosen. 50,000 seeds with moves in turn pass; without versions, seed 4,148 fails. It needs no disk format |
| Compare the terms of the files | Not built: a crash during an election leaves different terms too |
| A proof expires, and an unproven controller waits that long | Not built: it needs a timeout, and delays every reboot |
| After any restart of all controllers, wait for two proven replicas | Not built: a sole proven member must lead at once |

Controllers that left their hosts together remain undetectable (seed 7,889): their files are exactly those after a crash of their processes.

## No new generation

The first design began a generation at each possible rollback and invalidated every ISR. Both were dropped:

- Epochs leave room for 126 generations, and each reboot of a single controller would use one. The generation is part of the Raft index, so it
  cannot change in a running log. A second restore of the same snapshot would also choose the same number.
- Invalidating every ISR takes partitions offline when only the controllers lose power while one broker is in maintenance.

A process that has run throughout has seen any lost change that it took part in, so an ISR whose members all still run stays valid. A broker that saw
lost metadata refuses the log, which covers lost epochs while its image exists. For a lost image, the election exceeds all reported epochs, and skips
16,384 if a replica is declared lost. `RollbackElectionModel` passed 1,000,000 seeds with exact images, and as many with lost ones. Without the higher epoch it
fails at seed 26,374, and without the skip at 327,442. My first version of it detected neither, because its schedules made 0.6 commits each; they now make 4.6.

The skipped epochs and producer IDs are margins, not proofs. A disk of the abandoned history that was restored later, without its image, won an
election (seed 145,617). `MetadataRollbackTest` reproduced three limits of this first design with production nodes:

| Scenario | Result |
|---|---|
| Controllers return to their previous hosts with old disks | The removed member leads. With a reboot of those hosts, nobody does |
| 20 blocks of producer IDs are lost on three brokers | The marker skips 15, and the others are allocated again |
| A disk with the abandoned epoch 10 returns at epoch 3, without its image | While its metadata index (78) exceeds the controllers' (36), they halt. Otherwise it wins epoch 5, cannot start it, and the partition's version rises by 450 a second. Three power losses later it leads without the acknowledged records |

The epoch margin has no test, since it takes 16,384 elections. The simulator has no snapshots of memory.

## Abandoned disks

Two restores of one snapshot are symmetric, so no counter can order their epochs. The histories can only be told apart, and one must be kept out.

| Option | Result |
|---|---|
| The WAL names its activation, and any foreign disk halts the controllers | The recovery that follows compares the abandoned epochs with current ones. Admitting that disk fails at seed 11,999 |
| Random incarnations after a marker | Not built: 32 bits, and a running process keeps its incarnation in both histories |
| Refuse a foreign disk of any broker that has registered since the last marker | Not built: after a snapshot with memory it stops the brokers with the newer metadata, and a second marker forgets the first |
| Activations have increasing times; refuse a foreign disk that is older than the broker's last acceptance | Built first. A clock that was ahead in the abandoned history turned the refusal into a halt |
| Compare the numbers of the activations | The same happens if the abandoned history had as many. It fails at seed 185,342 |
| **The disk keeps its activations' IDs; refuse a foreign disk that lacks the one of the broker's last acceptance** | Chosen. 300,000 seeds pass, with no skipped epochs |

The IDs take up to 36 KB, so the WAL and each connection carry them only when they change; every checkpoint has them.
A declaration of loss counts as an acceptance, so replicas no longer depend on the 16,384 epochs. The acceptances were first in the controllers' own state. A recovery
then forgot them, and found the logs ambiguous, so they moved into the image, and each generation keeps its predecessors'. The model has no recovery.

## Producer IDs after a rollback

A second restore of one snapshot repeated the first one's IDs whatever the margin was. No rule excludes a repetition, since the lost history can be any
continuation of the same disks. The counter has 40 bits below a principal's index.

| Option | Result |
|---|---|
| Reserve IDs ahead | Not built: a snapshot can be older than any reservation |
| Tie the counter to the wall clock, and limit allocations to that rate | Not built: clocks jump, and 2^40 IDs last 30 years only at one block an hour |
| Skip a random number below 2^32 | Not built: the IDs run out after about 500 markers |
| **Keep the margin, and skip up to 1/256 of the remaining IDs at random** | Chosen. The offset is not aligned to blocks, whose IDs are mostly unused. By calculation, 14% remain after 1,000 markers, apart from the margins |

This has no model: it is a probability, not a protocol.

## A forced election after a recovery

It now waits for every replica or its declared loss. I also built a cut at the leader's high watermark for the case that a replica is declared
lost, and removed it, because five tests lost acknowledged records. Compare:

1. A, B and C acknowledge offsets 4 to 13. A's disk still has the high watermark 4, which is written with the next append. B, C and the controllers are destroyed.
2. A appends 4 to 13 and fails. C leads, and acknowledges other records at 4 to 6 with B. B, C and the controllers are destroyed.

A has the same disk and receives the same messages in both. The first must keep its tail (P1), and applies to the last batch of every
partition. So the second serves unacknowledged records at offsets whose every holder was declared lost.

## What stays

- `RestoreMarker` protects clusters below feature version 4. Afterwards it still stops controllers on copied files before they undo an operator's change,
  such as a reassignment to other brokers, which no report of the recorded replicas reveals.
- `UnconfirmedBrokers` acts only below feature version 4, whose log can hold neither a marker nor an invalid member.
- Credibility remains as evidence of a loss: if every member is known to have lost data, only a forced election leaves an offset gap.

Deleted: the 2 s rule and its setting, `RestoreIncarnationMarker`, and the cut on the answers of all other replicas.

## Costs

- After a site's power loss, a dead broker's partitions wait for one command.
- A damaged uncommitted batch without a second copy needs an operator after a power loss. The simulator first met that at seed 447.
- The mutation that keeps an emptied disk credible went undetected in 1,000 seeds, since that disk is unproven too. It now breaks both rules.

## Rollbacks with damage on all brokers

The simulator omits `UndetectedRollbacks` from runs with `DAMAGE_ON_ALL_BROKERS`. Without that exclusion, at `9947ac6f`, 22 of the seeds 1 to 2,000
have both faults and no `CONTROLLER_RESTORE`, and five stall. The suspected cause was damage to a batch's only copy. To check it, each bit flip first
searched all files of the other brokers for the batch's header.

| Seed | Flip without another copy | Log end of both followers | Leader's high watermark |
|---|---|---|---|
| 377 | offset 11 on broker 1 | 11 | 18 |
| 656 | offset 6 on broker 0 | 6 | 17 |
| 1140 | offset 11 on broker 3 | 11 | 20 |
| 1624 | offset 4 on broker 1 | 4 | 7 |
| 1664 | offset 4 on broker 0 | 4 | 10 |

In each, that broker leads, and both followers stop exactly at its damaged batch. When only the flips without another copy are omitted, and their random
draws kept, all 22 seeds pass. So the stalls are outside the fault model, and the leader is right not to discard a committed batch.
Omitting just those flips would be a narrower exclusion than the present one.
