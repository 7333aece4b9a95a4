# Copies of a cluster on one bucket

## Problem

Keys begin with the cluster ID, which a copy of the disks shares. Reading S6 and S9 showed four ways in which two such *histories* harmed each other.

| Action | Harm |
|---|---|
| An orphan sweep | Deletes the other's uploads, which can be the only copy of dropped records |
| Retention, a purge, or the sweep of a superseded root | Deletes objects from before the fork, which the other still names |
| The adoption of a commit marker | Both can elect the same epoch, so a marker of other records passed the check by epoch. The leader retried it until its log was long enough |
| `cluster recover --exclusive-bucket` | Was only a confirmation, and did not apply to a copy with controllers |

## Options

| Option | Verdict |
|---|---|
| A lock by conditional PUT | Garage 2.2.0 ignores `If-None-Match`, and a lock does not show the owner that a copy reads its objects |
| A key prefix per history | Protects uploads after the fork, but not the shared objects |
| Never delete objects of an earlier controller activation | Every failover would end retention and purges for all earlier records |
| Both histories stop writing once they see each other | Safe, but a test restore would fill the production disks |
| **Claims with a writer and readers** | Chosen |

## Rule S18

A copy differs from its original in one durable fact: its controllers begin a new activation with a random ID. A *claim* is an empty object that names an activation and
a metadata index. A history stores one and then lists them all. Of two histories at least one sees the other, which needs only that a PUT is listed once it has succeeded.

- A deletion needs a round that shows no claim of another activation. A marker needs one before it and one after it that show no other *writer*.
- A history that finds a writer stores a *reader's* claim. The original then keeps uploading, and deletes nothing.
- Three brokers renew the claim every 5 s. Claims expire after 30 s without a renewal if the local image descends from them, as after a failover. All others need `cluster claim-bucket`,
  and the same 30 s of silence, so the command has no effect while the other history runs.
- A leader lists the markers before each marker of its own, and compares the records of an adopted one with its log.

The first design had no watch period, and took any claim that the image descends from as its own. An idle original writes no metadata, so its claims look like that. Timing
decides only whether a history counts as stopped.

It costs a pause of uploads and deletions of about 35 s after each failover of the controllers, and up to two PUT and four LIST requests per object.

## What remains

Let history Y store nothing after the fork, or nothing for 30 s before the operator's command. The bucket and the disks of X then equal those of a restart, or of a restore whose
original is gone. Retention and purges must work in those, so no broker can keep the objects that Y names. X deletes only superseded index objects and records that it has itself
expired or purged: it refuses to continue a partition whose newest marker it cannot adopt. A clone of the controllers' memory has the original's activation and random numbers, and
makes the same requests.

## Model

`experiments/tiered-storage/shared_bucket_model.py 3000` passes, with an operator who releases claims at random.

| Weakened rule | First failing seed |
|---|---|
| No claims; deletions ignore readers; no watch period | 0 |
| No periodic renewal | 1 |
| Claims of other histories expire without the command | 3 |
| A leader ignores a marker of other records | 21 |
| No round after the marker | 225, once the model stopped a history between the round and the marker; 3,000 seeds had passed before |
| Markers are listed once per leadership | 1,653 |

The last rule was missing from the design. A paused original whose claims had expired, and that later took the bucket back, superseded the copy's markers unseen.

`SharedBucketTest` and `SharedBucketFault` run a second simulated cluster from copied disks.
