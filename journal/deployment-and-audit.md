# Listeners, environment variables and the audit log

- A further listener is validated as a whole configuration with the default listener's keys replaced, so every check of TLS, SASL and exposure
  applies to it without a second copy. The cost: a further listener beyond loopback also demands TLS between nodes, even if the peer port is on loopback.
- Kafka's `listeners=NAME://host:port` syntax was rejected: it needs three parallel lists, and 0.1.0's keys must keep working.
- The first draft closed only the last bound port before a planned stop, and lost the call that does so. Reading the diff found it; no test had run yet.
- Audit lines go through the ordinary log queue. A blocking, synced audit file would let a slow disk stall the state thread. So a crash can lose the last lines.
- Denied requests are not audit lines: an unauthenticated flood must not fill the log. They stay counted and throttled.
- An offset reset is an OffsetCommit without a member, as is every commit of a consumer that uses `assign`. Logging all would write one line per commit,
  so a connection logs its first 10 after a pause.
- The lag alert needed series with names, which authentication hides. The coordinator now compares commits with high watermarks that are 5 minutes
  old and exports one nameless gauge. It fires 5 to 10 minutes after a group stops.

## Quotas

- Kafka measures a rate over 11 windows. One number per quota, the time at which its rate has covered all charges, gives the same limit with a burst of 1 s.
- A request is charged when it is answered, not when it is read, so that one place handles the pause and `throttle_time_ms`. A producer can thus overdraw by its requests in flight, and repays that.
- Timing each request for `request_percentage` would need two clock reads per request, and most of a Produce request's cost is shared replication work. A fixed 25 µs stands in.
- For `cluster top`, three counters live in the session object and are summed on demand. A shared object per client would cost each request a cache miss.
