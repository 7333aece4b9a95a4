# Topic settings, defaults and protected groups

Nothing here was measured; the options were compared by reasoning.

## Cluster-wide defaults

| Option | Why |
|---|---|
| Copy the defaults into a topic at its creation | Not Kafka's behavior: operators expect a changed default to reach existing topics |
| Look the default up in the image wherever a setting is read | Retention confirms "the topic's settings are unchanged" by comparing `TopicConfig`, and followers need `hadRetentionLimit`. Both would need a second rule |
| **Keep the defaults inside each `TopicConfig`, and rewrite every topic on a change** | Chosen. All deletion rules stay as they are. One change is one record per topic |

## `LogAppendTime`

Stamping overwrites a batch's largest timestamp, which the duplicate search used as a bound of the producer's timestamps. With a
client clock that is ahead, a renumbered copy would then have looked newer than its original, and been appended again. The search now
decodes the records of a stamped batch, and treats deleted ones as unbounded. A stamp of max(broker time, producer time) would have
kept the bound for free, but gives consumers the wrong clock, which is what the setting exists to avoid.

## Protected groups

The rules are those of the model. Three things that it leaves out:

- Offsets that are pending in a transaction cap a release, since they can still take effect.
- After a forced election, the divergence offset is below the released one, but equivalent to the end of the gap. Commits are compared after
  skipping the gap.
- A refused DeleteRecords must not release anything, or it would block resets for records that still exist. Its request is all or nothing.

## Records that expired unread

A rule that joins log starts with committed offsets in Prometheus misses a consumer that skips ahead and commits between two scrapes, and cannot log.
The coordinator's scan misses the same case. Only the leader sees every skip, as OFFSET_OUT_OF_RANGE, but it does not know the group. So both report.
