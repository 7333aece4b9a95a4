# Verdicts on the remaining losses and wrong answers of 0.4.0

The IDs are those of the list of known bugs that was compiled for 0.5.0. These rows belong to no family that was fixed. The verdicts rest on reading the manual, the journal and an earlier triage; **nothing was run for them.**
The other rows are in the entries on [late requests](request-order.md), [restored histories](restored-histories.md), [the last copy](last-copy-and-partial-views.md) and [transactions](verdicts-transactions-and-producers.md).

| Row | Case | Verdict |
|---|---|---|
| L10 | A forced election in a compacted topic loses a key's earlier value too | An operator's choice. Keeping it would stop compaction whenever a replica is down |
| L11 | Retention passes an unprotected group | An operator's choice. Retention is unlimited by default, and `group protect` prevents it |
| L12 | A consumer without an epoch, or with the default reset, is not told of a forced election | The client's choice; the broker has no way to tell it |
| L15 | `quarantine restore` delivers records again | An operator's choice, which the command's page states |
| L18 | A controller starts on a snapshot before `cluster recover` | No fix: it needs the brokers' majority to be old too, and then no node has the change |
| L19, L20 | A false `controller.lost.voters`, `declare-lost` or `declare-stopped` | An operator's declaration, which exists to override missing evidence |
| L23 | A deletion cannot be undone | [Fixed](bug-mistaken-compaction-is-final.md) for compaction. Purging before a disk is full, or offsets before their memory is, is deliberate: the alternative refuses live writes |
| L25, L26, U8, U21 | Data or clocks from before 0.4.0 | No fix: those releases did not store the evidence |
| L27 | `acks=0` or `require.idempotence=false` | The user's choice. Its [harm to Connect](bug-connect-tasks-stop-after-leader-kill.md) is fixed |
| L28, U22 | A disk ignores flushes; a node forges messages | Outside the fault model |
| W2 | A commit fails for one topic and applies to the others | Open, and listed again. Each partition's result is true, and two attempts were worse |
| W8, U9 | A divergence in a pruned or lost epoch | No fix: no node has the epoch. The manual now says that the offset can be wrong |
| W9 | Success with offset -1 for a retry whose records are not consecutive | No fix: a response has one base offset, and an error would make the application send them again |
| W10 | Tools show a lag of 10^12 after a gap | The cost of never reusing offsets. The product's own commands subtract gaps |
| U2, U3, U5 | Retries of KafkaJS and kafka-ts; librdkafka's missing offsets | No fix: the requests equal correct ones |
| U7 | Records of a successor are deleted before a consumer arrives from its predecessor | A trade-off, and no longer called undetectable: an error would make a default consumer skip more |
| U10 to U14 | Stale metadata, and incomplete listings | No fix for U11 to U14, since clients cache their brokers. U10 could ask other brokers for an active controller; not tried |
| U15, U19 | Every holder of an epoch is lost | No fix. U19's records are in quarantine |
| U16, U18 | Controllers return to one moment; clones replace all replicas | Trade-offs, and no longer called unpreventable. The safe rule would stop every partition after an ordinary pause or reboot until all replicas or an operator respond |
