# Controller: state, registration and elections

Unless a figure is given, the options below were compared by reasoning, not built.

## One entry in flight

Operations must read their predecessors' results before those commit. Kafka applies records early and rolls back with
timeline collections. We keep the state in persistent collections, so a copy is a few references: a batch replays its
records on a copy, and the committed state replays them again on commit. A lost leadership discards the copy, a refused
request restores an earlier copy, and a snapshot encodes a copy on another thread. The costs are a double replay and up
to one extra commit of latency. One broker's failure at 444,000 partitions takes 10 to 12 ms, against 4 to 6 ms at 13,320.

The first version put all failures that were due into one entry. At 10 ms per broker, the loss of a third of 1,000
brokers would occupy the state thread for over 3 s, far above Raft's 400 ms leader timeout, and each successor would
start the same work. Marking all brokers first and electing in later entries would need a scan after each controller
failover. Instead an entry takes whole brokers until they hold 5,000 replicas. Every leader stays live between entries;
a partition whose replicas all fail may pass through an extra epoch.

## Telling a restart from a duplicate

A restart must register at once, and a second process with the same ID must not depose the first.

- Waiting for the old session's timeout delays each restart after a power loss by 1 s.
- Comparing directory IDs takes a copied directory for a restart, and an emptied one for a duplicate.
- Chosen: ask the old peer endpoint for its random process ID. A restarted broker answers that probe itself. The same
  probe confirms a closed connection for the failure detector.

A killed process's last `Register` can arrive after its successor has registered. Registration is therefore a
compare-and-set on the incarnation that the controller last stated on that connection.

## Credibility as incarnation numbers

A flag per ISR member would be rewritten on 1,333 partitions at each registration, and StartEpoch would have to carry it
along with a dead pair. We store, per broker, the last incarnation that registered with data missing. A pair is credible
if its own incarnation is not below that. A kept dead pair stays not credible through any number of restarts, and a
replica that rejoins is credible again without a record.

Two gaps appeared while thinking through the corner cases:

- A disk copied before a restart, and restored within a second of the new incarnation joining an ISR, passed the WAL
  check. Joining an ISR now raises the recorded position to that incarnation.
- After a power loss a new leader keeps one dead pair. If it kept an emptied replica's pair and dropped a credible one,
  losing the leader's disk would need a forced election although a complete replica exists. Only the leader may change
  the ISR, so elections reorder it, credible pairs first, and the leader keeps the first.

Reports are not replicated, and the 2 s wait has no timer: brokers resend every 250 ms, and each resend re-evaluates the
election. A controller failover restarts the wait. A forced election without a named broker is refused until all live
replicas have reported, because just after a failover the highest report so far need not be the highest.

## The failure detector's clock

The detector's clock advances by at most two ticks per tick. That covers a pause of any length and a controller that is
merely slow, where a threshold for "was paused" covers only the first. The grace for a mass failure outlasts its cause by
500 ms: otherwise the first brokers to return would end it, and the rest would fail an instant before returning too.

## Real processes on an overloaded machine

Three controllers and three brokers with 1,332 idle partitions ran on a shared 32-core machine whose load average rose
to 360. From `kill -9` to the committed elections took 151, 106 and 57 ms in three successive kills, and no running broker
was declared failed.

The limit of 10,000 partitions per request assumed about 200 ms of work, the warm figure. Cold and overloaded, that request
stalled the state thread for 0.5 to 1 s, and the controller failed over three times before the topic was created. Splitting
it into several entries would expose a topic with too few partitions, and producers would hash keys differently. The fix,
not built, is to stage partitions in controller-only state and publish them together.
