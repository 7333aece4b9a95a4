# Two faults beside a shedding broker

**Found by** an independent tester, a model, by reading. The simulator showed both.

| How it showed | Cause | Fix |
|---|---|---|
| After one of three brokers had shed all its leaderships, a follower with a slow disk was never marked | A mark needs two leaders' reports, and only one other broker led | While only two live brokers are not shedding, one report suffices, unless they report each other, as over a slow link |
| Leaders sent `client.rack` consumers to a follower that refused connections | The choice ignored the mark | `ReadLeases.listReadReplicas` omits it. It keeps its leases, so connected consumers stay |

**Costs.** A link that is slow in one direction only can mark one of the two leaders. New consumers in a shedding broker's rack read across racks, also if it sheds only as a large group's coordinator.

**Option.** The same rule for a draining broker was not built: the mark would remove an ISR member just before that broker stops.

**Tests.** `ClientLoadTest.slowFollowerIsMarkedWhileOnlyOneOtherBrokerLeads`, `slowLinkBetweenTheOnlyTwoLeadersMarksNeither` and `leaderRedirectsNoConsumerToSheddingFollower`.
