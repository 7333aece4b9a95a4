# Metadata distribution

One broker's failure is a delta of under 28 KB (`ScaleTest` bounds it). Its dozen peers need it within milliseconds; the
other brokers need it only to answer Metadata requests. The options were compared by reasoning.

- **Push from the active controller to all:** up to 28 MB at 1,000 brokers, queued ahead of the StartEpoch round.
- **A relay tree of brokers:** the least controller traffic, but a failed inner node delays its subtree exactly when
  there is news, and a starting broker knows no peer. Not built.
- **Chosen:** the active controller pushes to affected replicas, and all brokers long-poll a standby. A delta names its
  predecessor, so the copy that arrives second is dropped without being decoded.

The weak case is a start of all 1,000 brokers at once: 1,000 snapshots of up to 18 MB from two standbys, about 7 s at
10 Gbit/s each (extrapolated). If that matters, brokers should relay snapshots.

Measured with 1,008 brokers, the weak case was another one. Snapshots, by then compressed from 18 MB to 7.4 MB, reached all
brokers within about 6 s. But a topic of 4,475 partitions affects every broker, so the active controller pushed 180 KB a
thousand times in one task, stalled for 0.4 to 1.2 s and was deposed: 43 terms and about 150 s for 100 topics. With the
push skipped above 4 MiB, sources pausing after each MiB and deltas compressed (not measured separately), the same
creation took about 63 s in one term. We had blamed placement and replay, which the profile barely showed.

The image's index is that of the last entry that changed it. With the log's index, the WAL positions recorded each second
would have sent a delta to every broker each second.

The long poll has no keep-alive. Heartbeat replies state the current index, so one timeout replaces a silent source and a
lagging one. It doubles after each round of sources, or a congested network would restart snapshots forever.

Brokers stay connected to all three controllers instead of searching for the active one. Activations are ordered by the
log index of their first entry, so a deposed controller that still claims to be active attracts no broker.
