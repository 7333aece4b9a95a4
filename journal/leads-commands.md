# Leads and limits of the commands, and of scale

## Leads

These come from independent testers (models).

| Lead | Result |
|---|---|
| `cluster start` succeeds below `min.insync.replicas` | Reproduced in the launcher's check, and [fixed](bug-start-ignores-min-isr.md) |
| `cluster verify` counts an empty replica as identical | Reproduced, and [fixed](bug-verify-ignores-lagging-replica.md) |
| `cluster top` prints nothing with three of seven brokers down | Reproduced, and [fixed](bug-top-stalls-in-outage.md) |
| `rack=a ; note` is accepted | Reproduced, and [fixed](bug-trailing-comment-in-rack.md) |
| `reassignment cancel` fails during a decommission | [Fixed](bug-decommission-targets.md) in 0.3.0 |
| A restore ignores quarantined extents, WAL files and a `--file` of an unknown topic, or exceeds `max.message.bytes` | [Fixed](bug-quarantine-restore.md) in 0.3.0 |
| Alerts miss counts from a start | [Fixed](bug-alert-after-restart.md) in 0.3.0. Such an alert still ends early if the process restarts |
| A repeated `--header` key keeps only its last value | Read: every header is sent since 0.3.0 |
| A regular expression cannot match over 10,000 topics | Read: that limit no longer exists |
| `reset-offsets --to-offset` accepts an offset in a gap | Read: the group continues at the first record from that offset on, so it skips none |
| `drain --cancel` ends a decommission | Read: it does. The moves continue and the broker stays registered, so nothing is lost |
| A decommission does not name unrestored quarantine files | Read: true. The files stay on that disk, and the runbook says to start such a broker for a restore |
| A heartbeat interval above the broker timeout is accepted | Read: the two settings belong to different nodes, so neither can check them. Not run |
| `quarantine restore` omits an intact last batch after one with a raised epoch | Reproduced by the tester. A lowered epoch in the last batch gives the same file, so the command restores neither, names both, and exits with 3 |
| `group describe` shows a lag of 0 after KafkaJS commits offset -2 | Read: the total covers only partitions with a committed offset, and a negative one counts as none. Not run |
| `log dump --quarantine` exits with 0 for a damaged header in a segment or WAL file; the time to reset 15,000 connections; librdkafka's heartbeat timeouts | Not tried |

## Limits

The [verdicts](known-limits.md) are in one table.
