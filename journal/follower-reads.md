# Reads from followers: one lease per request

## Problem

With three replicas in three racks, two of three partitions have their leader in another rack than the consumer, and cloud providers bill those bytes.
KIP-392 lets the leader send the consumer to a follower. The follower must then never serve what the leader would refuse. In particular, a deletion of a topic
or of records, an undeletion and a forced election may report success only once no follower can answer as before.

## Options

| Option | Result |
|---|---|
| Kafka's: a follower serves whatever it holds | A follower that is cut off serves removed records and a stale high watermark without limit. Not modelled further. |
| The plan: leases for the rest of the leader's 2 s confirmation | Its model passes, but allows removed records for 2 s. To close that, the controller has to wait for leases. It would either wait in clusters without such consumers too, or need a replicated record of who holds one, which must survive failovers and recoveries. It would also be the first safety rule that depends on clocks. Not built. |
| A lease for each request, confirmed with the ISR | Chosen. The controller is unchanged, since its fencing already makes one ISR member leave the epoch. It costs two round trips per request, which precede the wait for records. |
| The same, but the leader trusts its last heartbeat | One round trip less. The model delivers stale answers at seed 2, and a scenario serves a deleted topic. |
| The same, but a request joins the lease in flight | Fails in the model at seed 58, and in a scenario. |

The lease also carries the leader's high watermark. So the planned wait at a follower whose high watermark is below the position is not needed: after a lease, such
a position is invalid, and goes to the leader.

## What the model showed

`experiments/follower-reads/follower_read_model.py` passes 10,000 seeds, with 6,642 deliveries and 37,051 refusals. Each of its nine weakened variants fails within 100 seeds.
Its first version failed at seed 2,333, because its follower kept the high watermark through a truncation. That was an error of the model.

Two variants of the planned model failed only through that error, and were removed: ignoring the request's epoch, and accepting a position above the high watermark.
A fresh lease that starts after the last gap makes both harmless for the model's consumer. The product keeps both checks, and scenarios cover them.

## What the clients do

Read in librdkafka's `rdkafka_fetcher.c`, and in the Java consumer's fetch code:

- Both return to the leader after `NOT_LEADER_OR_FOLLOWER`, and ask for metadata. The Java consumer also does so if its metadata lacks the follower, or the connection fails.
- Neither avoids a follower that has failed them. A leader that redirects unconditionally therefore stalls a consumer forever if the follower is unreachable for it, or has a
  damaged or shorter log. The plan lacked this. The leader now serves a returning connection for a growing period.
- librdkafka pauses a partition for `fetch.error.backoff.ms` if it is redirected twice within a minute.
- librdkafka takes `OFFSET_OUT_OF_RANGE` from a follower as final unless the position is above that follower's high watermark, so a follower never sends it.

Compacted topics stay with the leader. Replicas clean at different times, and no model covers a consumer that alternates between them.

## Only the Java client is redirected

The first version redirected every client that sends a rack and a leader epoch. That was wrong twice:

- **franz-go,** by a reading of its source, keeps its follower after `NOT_LEADER_OR_FOLLOWER` while the leader and the epoch are unchanged, for up to 30 minutes.
- **librdkafka 2.14.1** passed the system test, but stalled in both soak runs with three kills and three pauses each: one of three consumers with a rack, then one of six.
  The two without a rack were complete. In the second run the stalled partitions held an exact prefix. They had not resumed when the runs ended, 45 and 12 s after the last write.

Its debug log shows a race when the leader dies and the consumer's follower succeeds it. That broker answers `FENCED_LEADER_EPOCH`, and the partition starts to migrate
to the former leader. Before it has left, the new metadata names the broker that it is still on, so nothing is changed. The migration then completes, and librdkafka takes
the dead broker for its preferred replica: "leader 0 unchanged, not migrating away". It did not resume after that broker's restart either.

Omitting the new leader from the error would probably narrow the race, but any Metadata response can win it. That was not tried. A silent stall ends in skipped records
once retention passes it, so `RETURNS_TO_LEADER` is required, and only the Java client has it.

## Measurements

`RackLatency` on loopback: three brokers, a controller and the clients on three cores of a machine with a load of 30 on 32 cores. Records have 1,000 bytes, and runs of 10 s alternate.

| Load | Consumer | p99 in ms | Bytes from other racks |
|---|---|---|---|
| 2,000 records/s, 12 partitions | No rack | 8.4, 11.0, 4.2 | 77, 78, 44% |
| | With a rack | 8.6, 15.4, 3.6 | 0.01% each |
| 260 records/s, 132 partitions | No rack | 6.6, 10.1, 7.7 | 78, 44, 44% |
| | With a rack | 6.4, 8.5, 13.7 | 0.36% each |

The share without a rack depends on who leads the three busy partitions. Between real zones, each lease adds two of their round trips to a request that finds records at once.
Neither that, nor the cost of leases and of F5 on saturated brokers, was measured.
