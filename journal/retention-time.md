# The controllers own retention time and log starts

**Problem.** Ages followed the median of the brokers' wall clocks. A jump of most clocks while a broker was down equalled an outage, and expired
records early. Expiries were local, so a replica that missed one served the records again when it led.

**Design.** The active controller advances a time by its monotonic clock, and each activation resumes at the last committed value. A later
activation is thus never ahead of an earlier one, and any activation's time is a safe stamp. An expiry is a request that raises `minLogStartOffset`.

## What the model changed

`experiments/retention-time` refuted two versions of the design; the third passes 500,000 schedules.

| Wrong guess | Counterexample | Rule |
|---|---|---|
| Wall clocks may expire until the time is in use | A recovery undid that record after leaders had stamped by the lower time (seed 14,037) | The controller checks the time from its first record |
| A metadata refresh confirms the settings | A request with a deposed controller's time was delayed until that time had passed, and the limit was raised meanwhile (seed 167,859) | The controller checks the limits in the committing entry |

Later checkpoints wait for a stable barrier by argument alone: 500,000 schedules without that wait show no violation.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Distributing the time | In heartbeat answers; a controller-only entry every 5 s; three image changes per 10 minutes for recoveries | An image record each second, which every broker would sync |
| An upgraded cluster before finalization | Observed ages alone. At 50 MB/s and a long retention, a broker gains 4.3 TB a day until the finalization | The wall clock rules of 0.3.3, which were built first: a jump while a broker was down expired records early. Storing the time of each shutdown: an emptied broker has none |
| The stamps from before the finalization | They count: the operator declares that the clocks are right | Ages from the finalization: every upgraded cluster would hold up to twice its retention |
| The first time | The lowest of the brokers' medians, less the jumps that they remember | The controller's clock: one wrong clock expires records early (seed 15) |
| Barriers | None for expiries. Brokers report their synced index instead | One each: the metadata would never be stable |

`ClockJumpFile` is deleted. Provisional stamps and the jumps in memory stay, for the first time only. `ObservedAges` also stays for logs whose last stamp is provisional
or in the future, because stamps never decrease. `isLogStartCommitted` stays for successors of older leaders. The follower-first expiry is deleted.

At first the leader applied an expiry at once. After a power loss and `cluster recover`, the earliest offset fell from 10 to 0
(`expiryHoldsAfterAPowerLossAndAClusterRecovery`). Next it waited for one attempt to sync its own image, so an expiry that only a lost disk had was still undone.

| Wait for | Outcome |
|---|---|
| A majority | Stops size limits while most brokers are down |
| Nothing, but hide the log start from clients | Not built: the earliest offset would be unavailable after every expiry |
| The index in heartbeats | Not built: up to three heartbeat intervals for each expiry, and for a failover that follows one |
| **A majority, or else all live brokers and at least two** | Chosen (`ExpiryDurability`). Whoever loses the expiry has lost a majority's disks, or all that took writes |

I had assumed that a full disk cannot sync the image. It can, from its reserve, and without the reserve no checkpoint frees anything either.
An expiry causes at most one extra sync per broker and heartbeat interval; that cost was not measured. Brokers before 0.4.0 report no index, so expiries have barriers while
one is live. A leader stops waiting if such a controller becomes active meanwhile. The rule was not added to the model.

## Measurements

In the simulator, with 40 partitions on one leader (`ExpiryPacingTest`):

| Case | Result |
|---|---|
| One day of retention | One expiry a second |
| 10 s of retention | All within 1.6 s of being due |
| A new size limit, a halved retention, a full disk of the leader or of a follower | All within 1.1 s |

Extrapolated: 40,000 partitions with a retention of seconds reach the limit of 1,000 expiries a second, and expire up to 40 s late.

## Couplings

- Transaction markers had the median wall clock as their timestamp. After a forward jump, an expired marker made every new batch a possible retry.
  They now take the lower of that and the retention time.
- The preview of a settings change compared stamps with the wall clock.
- A missing segment has no timestamp bound, and one was estimated from its stamp. The retention time can lag, which would make the estimate too low.
