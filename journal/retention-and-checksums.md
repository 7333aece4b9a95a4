# Retention, clocks and message checksums

## Problems

Independent checks of 0.1.0 lost records in three ways.

1. A leader that was cut off kept `retention.ms=20000` after an operator had removed it. It expired everything, led again
   later, and its followers copied its log start.
2. A leader's clock that was a day ahead for 1.5 s expired a day's records. Each replica also stamped records by its own
   clock, so a rebuilt one restarted their age.
3. One flipped bit in `logStartOffset` deleted 32 of 100 records. Only batches and snapshots had a CRC.

The simulator had clock jumps and retention, but no check that a deletion was allowed.

## Confirming an expiry

| Option | Verdict |
|---|---|
| Expire only while the last heartbeat is recent | A lease. The change can commit inside it, and a pause can follow the check. |
| Commit each log start at the controller | Safe, but up to 40,000 metadata records a second. |
| Find what is due, refresh the metadata, delete if nothing changed | Chosen. One read barrier per broker and second, and no Raft write. |

Refreshing first and then finding what is due would be a lease again.

## Time

The three clocks could be the leader's and its followers', per partition. One median per broker over all its peers' hosts
tolerates at least as much, and is computed once a tick, so an append reads one field. The controller's clock is not
used: it would matter only in a three-broker cluster with one broker down, where two clocks err toward keeping.

The first design sent the wall clock one way. On paper it failed for a paused leader: after 20 s it reads old messages from
both followers, takes their clocks for 20 s slow, and the median stamps 20 s early. Each reading now echoes the peer's
monotonic clock, which bounds the offset on both sides. Stamps use upper bounds and expiry lower ones.

Readings are separate messages, at most one per session and 100 ms, so the frequent messages did not grow. Stamps are
rounded up to 100 ms, because each run of equal stamps costs a replication entry and a WAL entry of 41 bytes.

## Checksums

A checksum in each codec would have missed every later message type, and one in the Netty pipeline would not run in the
simulator. `MessageFraming` is below `PeerConnection` in both networks. The handshake cannot grow, since 0.1.0 reads exactly
18 bytes, so its fields salt the checksums of the messages. The length has its own check word; otherwise a flipped high bit
makes the receiver wait for up to 64 MiB. An offer whose highest version changes from 2 to 1, which takes two bits, is not
detectable, and gives a working connection without checksums. The CPU cost was not measured.

A follower also refuses a log start for which the metadata shows no cause. With only the current settings, a follower that
was down while retention was turned on and off again would keep those records forever, as their only copy. So `TopicConfig`
remembers that it has had a limit.

## Wrong guesses

- The first fault cut the leader off from the controllers only. Its followers then learn the next epoch and fence it, so the
  fault now isolates it from all nodes. The scenario also has a case in which records become due 300 ms after the isolation:
  after 2 s the leader lacks its peers' clocks, which would hide a missing confirmation.
- The extra messages shifted a schedule, and `leaderThatReachesOnlyTheControllersHandsOver` failed. Its two followers timed
  out one tick apart, so the cut-off leader removed one from the ISR before it handed over, and the next leader had
  to add it again. A leader that hears no follower now proposes no ISR change.
