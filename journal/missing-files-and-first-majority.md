# Missing WAL files, mistaken clusters and delayed changes

These are the cases that the [promise check](promise-check.md#check-of-the-new-data-path-storage-format-and-quorum) left open. The tests of the
first four were seen to fail before the fix.

## The newest WAL file is missing

Seed 43053809 at 86b035a3 lost 3 committed records. A WAL without its newest file looked like a shorter WAL, and only the lost controllers
knew its position.

| Option | Result |
|---|---|
| Name each file in its predecessor | Not built. The predecessor is soon recycled or adopted as an extent, and the first file has none |
| A marker file | Not built. It costs one more sync per WAL file, and can be deleted together with it |
| **Assign the files for a frame and the address after it, before writing the frame** | No new format and no further sync. A WAL that ends where its files end has lost one |

The rule covers the only file and several files, also at feature version 1. It does not hold for a WAL of 0.1.0, which is recognized by the absence of
`wal/identity`. After a rollback to 0.1.0 and a second upgrade, a WAL that ends exactly at a file boundary is reported as damaged. That broker
keeps its data, and is not credible until it has caught up.

A file now stays open from its assignment until it is full. Opening it later would create a deleted file again, without a header. The seed passes with the fix
applied to its commit, but its schedule changes, so the evidence is `RecoveryScenarioTest`: all five of its cases broke P1 before.

## A new cluster on empty controllers

In seed 43033691, three empty controllers heard only an emptied broker, and formed a cluster. The old brokers were of a later generation, so they
dropped the refusal, and nothing told the operator.

Waiting for three brokers before creating a cluster would prevent it, but would block installations that start one broker after the other is ready.
Instead, a cluster with fewer than three brokers issues no producer ID, and halts when a foreign broker connects. It cannot have records. It can have users and
ACLs, so the operator discards its directories, and `cluster recover` refuses until then. The seed passes on its commit with the halt and with an operator
who follows its advice.

## The first majority

The randomized model of R16 had five fixed members. A copy got three to five brokers that start without an image, joining members, restarts of all controllers and
`--lost-brokers`. **The rule as implemented failed.** With first members {0, 1, 2} of five brokers, 0 and 2 acknowledge a change. Then 1, 3 and 4, whose copies
name no members, recover without it. Now all brokers count as the previous members of the first change.

That alone blocks restarted controllers when one member's disk is emptied and another broker has no image yet. So the previous members also
confirm if all of them are connected and one has an image.

| Variant | Result (each run stops at three failures) |
|---|---|
| The present rules | 0 of 3,000,000 seeds, with 4.7 million recoveries and 83,037 confirmations by half |
| The first members are a majority of all, without previous members (the old rule) | 3 of 275,428: an acknowledged change is undone |
| Any live brokers become the first members | 3 of 314 |
| Half of the members never confirm | 3 of 3,446: no progress |
| Previous members confirm like present ones | 3 of 1,497: no progress |
| An empty disk counts as a confirmation | 3 of 1,285,711 |
| The restored backup names no members | 3 of 851: a leader lacks a committed record. Not fixed, and documented: at feature version 1 nothing could end a wait for a majority |
| `--lost-brokers` leaves one member, which loses its disk before others have joined | 3 of 2,470,654: two after a second `--lost-brokers`, and one that needs it. The first row excludes this |
| The 15 weakened variants of the original model | All still fail |

## Delayed administrative changes

Binding a name to its topic ID at arrival is not enough, because a paused broker may apply the new metadata before it reads the old request. Dropping
every request after a pause would fail clients that do not retry. So a request that is read just after a pause gets the time and the image from
before it, and is dropped only if its timeout has passed or another change came first. With a broker under SIGSTOP and the connection open, the recreated topic survives.
A delay in the network remains invisible.

## The operator protocol

Responses were encoded at version 1. The command line fetched two of the three newer fields through extra requests, and does not use the third. From reading:
`broker list` and `cluster health` reported no slow broker if that request failed, and `quarantine list` failed against 0.1.0.

A broker of 0.1.0 closes the connection on a higher API version, and one that waits for the controllers does so on ApiVersions. Either would need a second
attempt. The version is therefore part of the client ID, and the response states its own. The extra requests are gone.
