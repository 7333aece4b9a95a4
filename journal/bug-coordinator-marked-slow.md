# A large group's coordinator was marked slow

Each of four runs of the 90-broker fleet marked 1 to 7 healthy brokers as slow, often two within 10 s and two more in the next 10 s. The longest stall of
a rolling restart, 10.4 s, coincided with such a series.

We inferred this cause, since those runs did not record which brokers were marked. 10,000 members connect to a new coordinator within seconds, and its
acknowledgements are late meanwhile. The mark drains it, so the group moves and overloads the next broker. It moves once more when the mark is cleared.

## Fix

The leader of a busy offsets partition is marked only after the reports have justified it for 20 s. They last 7 s beyond an overload, so this tolerates about 16 s.
**The cost:** a coordinator of a large group that really is slow delays its partitions for 20 s longer. `SlowBrokerTest` has both cases.

Seven runs afterwards had one mark. They also had the [other changes of that day](fleet-failures.md) and the [higher threshold after a restart](bug-restarted-broker-marked-slow.md),
so the gain of this one alone is not known. That mark supports the cause: it hit a coordinator after a restart of all nodes, when the new controller had no load reports yet,
and so did not know the partition as busy. That case remains.

| Rejected | Why |
|---|---|
| Delay the mark of every offsets partition's leader | In a small cluster that is every broker |
| Mark it, but leave the offsets partition | Its 444 other leaderships would still move twice, and a slow disk would keep the group |
