# Ten contradictions in the manual

An independent reader, a model, listed them for 0.4.0. The aim was to make the stronger statement true. Where the text changed instead, the promise is weaker than its old wording.

| | Statement | Resolution |
|---|---|---|
| 1 | "Delivers each record once" | Text. No broker can do that for a group that commits after processing; the README points to the two ways that do |
| 2 | Only a forced election gives up records | Code and text. An empty directory no longer declares a shard lost. The promise now names all three operator's actions |
| 3 | A rolled-back broker with lost controllers | Code. Elections after a recovery wait for every replica |
| 4 | Restored controllers do not act | Text. A block snapshot equals a power loss for the controller, so only restored files are detected |
| 5 | The latest offset never decreases | Text. After a forced election it is the gap's start; the gap's end would give every consumer a lag of 10^12 that no Fetch reduces |
| 6 | A divergence follows only a forced election | Text; also a restore or a recreation |
| 7 | A timed-out request undoes no later change | Code, [for most requests](request-order.md). The remaining exceptions are open bugs, and the promise links to them |
| 8 | Exit statuses | One table, in the configuration's reference |
| 9 | Which broker is the controller | Text |
| 10 | 5 s with recommended settings | Text, for KafkaJS's consumers. The cut link and librdkafka's deadlock are bugs of their own |
