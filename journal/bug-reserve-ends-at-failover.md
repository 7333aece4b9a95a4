# One user locked out the others after a failover, or with idle connections

**Found by** an independent tester, a model, in the fixes of [one user's shares](bug-one-user-exhausts-broker.md).

| Script | Cause | Fix | Test |
|---|---|---|---|
| `one-user-takes-member-memory-after-failover` | The users' reserve ended at 3/4, and a failover among three brokers takes one user's half above that | It ends 1/16 above the use after the last takeover, at most at 9/8 | `MemoryLimitTest.membersOfOneUserLeaveMemoryForAnotherAfterFailover` |
| `idle-connections-of-one-user-lock-out-another` | A user beyond its share could replace only its own idle connections, and another user's idle ones kept that share at 33 | It first replaces one of any user with more connections. A first fix tried only the largest, which the next tester showed to be the busy one | `KafkaListenerTest.principalBeyondItsShareReplacesIdleConnectionOfLargerOne` |

**Rejected.** A fixed end at 9/8 lets many users fill that without a failover, and the next failover then removes the members of running groups.
Two evictions in turn, one for each user, would report the first one's failure as a refusal, and so shed leaderships.
