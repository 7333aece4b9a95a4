# Does the simulator detect broken rules?

## Problem

Thousands of passing seeds mean little unless a broken rule fails some of them. Twelve plausible mistakes were patched
into the bytecode, one at a time. Four survived 200 seeds, although the simulator already passed 12,000 unmutated seeds
and reached every rare branch. Reaching a branch is not reaching the state in which its rule matters.

## What changed

Detections by a promise or progress check. Each column includes the changes to its left; they were not measured apart.

| Mutation | At first, of 200 | Diverging tails, truncation check, of 200 | Sequence first, forced retries, of 300 |
|---|---|---|---|
| R3: position omits empty epochs | 0 | 3 | 18 |
| R6: one lookup round | 3 | 5 | 4 |
| R6: truncation to the high watermark | 0 | 177 | 269 |
| R8: longest log wins | not run | 2 | 9 |
| Lineage ignored | 0 | 0 | 10 |

- **Truncation to the high watermark** loses a record only if the leader dies before the follower has fetched it again.
  Instead of waiting for that, `checkTruncation` fails as soon as a replica drops a committed record.
- **Empty epochs** matter only if power fails after a new epoch commits and before its first write, while another
  replica holds a tail of the epoch before. Random faults did not produce this. `DIVERGING_TAILS` builds the tails and
  cuts the power when the epoch commits.
- **Lineage** needs a forced leader whose uncommitted tail overlaps an epoch that a consumer has read. Choosing the old
  leader as the survivor was the first guess, and gained nothing: only 27 of 500 seeds had a forced election at all. The
  request is now repeated, and two thirds of the seeds that enable a sequence run it first, alone. Those 2 s are added
  to the run, so the random faults last as long as before.

## Mutations that were dropped

- **A lost disk stays credible** (R8) survived 200 seeds. By reasoning, it is equivalent to the product while only one
  disk loses data: every election that it allows still includes an intact member's report, and the highest position
  wins. It differs with two lost disks, which the simulator does not inject. So the simulator did not test credibility,
  until a sequence with two emptied disks was added ([audit](dependency-audit.md)).
- **One lookup round, with the leader's prefix check removed too**, was meant to produce differing bytes instead of a
  stalled follower. It made the leader's send loop spin forever on a cursor past its epoch's end. The simulator then had no
  guard against a loop inside one step. With the check in place, the mutation shows as missing progress.

## Cost

One class loader per mutation makes the JIT compile the whole product twelve times. All patches are now in one loader,
each behind a test-side switch. The test takes 29 s on two threads, stopping at each first detection. The rarest
detection takes about 75 seeds on average, so a budget of 1,000 fails by chance about once in a million schedule changes.

## Fuzzing the sessions

400 seeds of changed messages in each direction found four defects, all fixed; 5,000 in each direction then passed.

| Input | Effect | Fix |
|---|---|---|
| A waiting lookup names an epoch above the leader's | thrown inside a metadata update, which stopped the leader | validate on arrival |
| An epoch ends inside a batch | an invariant stopped the follower | check the boundary, for batches in memory |
| A changed magic byte, which the batch CRC omits | an unreadable batch was stored | check it |
| A changed snapshot | installed, and found damaged later | a CRC per part |

## Review of the simulated client's choice of broker

After a timeout, the simulated client now asks another broker for metadata. Before, it could ask a frozen broker twice
and miss P5 although the election took 1 s. An independent review compared this with `NetworkClient.leastLoadedNode`,
which prefers an established connection, then one being established, then the oldest connection attempt. A broker whose
connection just timed out therefore loses to any connected broker, so the removed schedule is not one that a connected
Java client produces. The 5 s limit and its checks are unchanged, and the model can still pick the frozen broker before
its first timeout. It is as strict about the brokers. It says nothing about a client with no other open connection, or
about librdkafka.

## Rare detections

Changes of timing during the work on 0.4.0 left two mutations undetected in 1,000 seeds, and four more were first detected after seed 650. Almost any commit could
therefore fail `MutationTest`. A larger budget would have hidden that those rules were hardly tested, and made CI slower. Each mutation now runs those seeds of
the campaign that draw the faults it needs (`SeedProfile`); the budget and the checks are the same. Three needed more:

| Mutation | First detection before | Of the selected seeds | Further change |
|---|---|---|---|
| `UNREACHABLE_ISR_COUNTS_AS_FENCED` | none | 7 in 100 | No check had covered the rule. A leader must now commit nothing new after a forced election has succeeded |
| `DELAYED_OFFSET_COMMIT_IS_ACCEPTED` | 996, then none | 7 in 100 | |
| `R8_PROVEN_RESTART_HIDES_AN_UNPROVEN_ONE` | 33, 868 | 8 in 100 | |
| `R11_EXPIRY_WITHOUT_CONFIRMATION` | 72, 822 | 0 in 100, then 2 in 160 | A size limit is removed while the leader receives nothing from the controllers |
| `R12_SUCCESSOR_STARTS_AT_REPORTED_HIGH_WATERMARK` | 305, 657 | 0 in 100, then 31 in 160 | Three records per batch instead of one, and seeds with at most ten kinds of fault |
| `R1_DAMAGED_LOG_START_IS_APPLIED` | 316, 391 | 0 in 100, then 2 in 160 | Seeds with at most ten kinds of fault |

## A detection that a fix had made rare

In 0.5.0, `R8_PROVEN_RESTART_HIDES_AN_UNPROVEN_ONE` was first detected by seed 25,891, and after a change of the schedules by none of the 1,000 selected seeds.
By reading, `UndetectedRollbacks` no longer reached that rule: after a kill of all nodes the proof files expose the snapshots, and after a power loss of all the controllers
write a rollback marker. It now also reboots the brokers while the controllers are only killed, and seed 1,209 detects the mutation. The budget and the checks are the same.
