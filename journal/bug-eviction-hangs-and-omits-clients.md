# Eviction hung kafka-python, and a full broker still refused clients

Found by an independent tester, a model, on brokers at `client.max.connections`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A kafka-python transaction hung after a pause of 6.5 s | `IdleSessions` ranked every coordinator connection first | A client with `HANGS_AFTER_DISCONNECT` is never evicted, and other transactional connections are evicted last | `IdleSessionsTest`, `ClientLoadTest` |
| Connections without a request were not evicted | A session is registered at its first request, and had no idle start before its first response | The registry lists them separately, and they are idle from the accept | `IdleSessionsTest` |
| One refused kcat did not start the shedding in 40 s | The controller's count falls in each second without a refusal, and the reconnect backoff is longer | Once refusals have continued for 5 s, at most 15 s apart, the broker reports each for 8 s | `ClientLoadTest` |

The exemption covers all of kafka-python's connections: any can become that of a coordinator, and its admin client fails after a disconnect too.

Costs: idle kafka-python connections can fill a broker, and two refusals that are 5 to 15 s apart start the shedding.

A new group or transactional ID whose coordinator is the full broker was [fixed later](bug-full-broker-keeps-coordinating.md).
