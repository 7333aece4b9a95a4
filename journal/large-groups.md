# A classic member's restart takes constant time

**Problem.** Restarting 500 static members of a group of 10,000 ended brokers with `OutOfMemoryError`. Kafka builds the whole group's record for each
restart, and all of them waited for one write. Each departure also scanned all members three times, and rewrote that record.

| Cost of one member | Now |
|---|---|
| A static restart polls all members for a protocol, and builds the group's record | `StaticReplacement` polls only if another protocol has become common to all |
| It, and a departure, logs the whole group | One member's record at feature version 4. Below, the group's record once per write |
| It parses all assignments, to find an unassigned partition | Once per generation and change of topics |
| A join or departure compares all members with the log and with the record | Kafka changes the session timer of each such member, and its key names the member. If the counts still differ, all are compared |
| A departure recounts the group's memory | Once per generation, or per eighth of the members |
| A write grows while its predecessor is in flight | Above 8 MB, requests wait in order |

| Other option | Result |
|---|---|
| Only encode one group record per write | The prototype. The broker survived, but a restart took 70 ms of the group thread |
| A live record for each member | Not built: every rebalance would need tombstones, and compaction an order. A change is instead applied to the group's record, which compaction copies |
| Refuse requests while the write is full | Not built: the retriable error of a classic heartbeat is success, which would hide a rebalance |
| Treat a change of an unknown member as corruption | **Wrong**, found before it ran: a finalization within one write puts a change ahead of the record that has its member |
