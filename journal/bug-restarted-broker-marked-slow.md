# A restarted broker with several shards was marked slow

Three brokers with three shards each shared three cores with light clients, at 6,000 messages a second and 444 partitions per broker.
Both restarted brokers of one run were marked slow after they had rejoined, and left all ISRs for 10 s. A second run had no mark, nor had one with a single shard.

## Cause

One leader's delays of the restarted follower and of the other one, in ms, in that second run. The rows begin when `JoinGate` opens.

| Follower | Each second |
|---|---|
| Restarted, shard 0 | 99, 23, 127, 24, 9, 31, 42, 29, 54, 38, 21, 20, 20, 10 |
| Restarted, shard 1 | 44, 51, 9, 18, 8, 14, 21, 19, 28, 14, 17, 10, 16, 8 |
| The other one, shard 0 | 23, 9, 10, 8, 9, 31, 15, 13, 11, 10, 6, 5, 11, 7 |

- A cold JVM is two to five times slower for about 15 s, and again while its leaderships return. The limits of a report were 30 ms and three times.
- `WarmUpPeriod` was to cover that, but it needs 85% of all the process's cores. It never began. A broker with many cores, or with shared ones, does not reach that.
- A follower is reported if any shard finds it slow, and shard 0 also applies the metadata and accepts the returning clients.

The first guess was that shards multiply the catch-up windows. The catch-up had ended 9 s before the first mark.

## Fix

For its first 45 s beside older followers, a follower is reported only from a delay of 150 ms. Repeated freezes still exceed that.
A broker that is moderately slow from its start is marked up to 45 s later than before. `SlowBrokerTest` has both cases.

| Rejected | Why |
|---|---|
| Keep a follower out of the ISRs while it compiles | Every restart would leave partitions with two copies for longer |
| Require most shards to report | One shard's slow disk would go unnoticed |
