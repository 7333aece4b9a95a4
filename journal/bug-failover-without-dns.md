# A failover stalled while DNS was silent

Row F25. An independent tester (a model) found it.

**Symptom.** Two healthy replicas accepted no write for 40 s.

**Cause.** A follower first looked its peer up when that became its leader, and then waited for the name server.

**Fix.** A broker looks all nodes up in the background, when they register and every minute. A connection waits 200 ms for a lookup, and
then uses the last address. Writes then stalled for 1.2 s.

**Tests.** `HostResolverTest`.

**Cost.** One lookup per minute for each pair of nodes.
