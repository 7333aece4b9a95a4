# Independent testing for 0.5.0

All testers were models that wrote none of the code. Their [scripts and findings](../experiments/reproductions-0.5.0/README.md) have the runs, and what each left out.

## Testers of 0.4.0

| Part | New bugs | Fixed | Held |
|---|---|---|---|
| Core, and the promises | 6: three in `quarantine restore`, full disks behind an open transaction, a commit that a forced election aborted, a dropped epoch | 6 | Seven histories with over 450,000 records: five controllers, lost and torn writes, default timeouts, follower reads. Security, upgrades, backups, scale and group membership were not checked |
| Clients and connectors | 1: a connector without tasks | 1 | Connect with exactly-once sources through 17 faults; transactions with TLS, ACLs and shard moves. No current Go client was available |
| Operator's tools | 9: three losses with a bucket and a restore or copy, an early purge, four stalls, a wrong range | 9, [one](bug-unrecorded-log-start.md) in part | 30 procedures with filling disks and clock jumps |

Again nearly every bug lay where two features meet, and most needed a forced election or a restore.

## Testers of the fixes

| Fixes | Regressions | Older bugs |
|---|---|---|
| Late group requests; refused batches | 3: KafkaJS and kafka-python stuck after an abort (fixed); admin calls fail once (intended) | 5: two partial commits, a late first request, KafkaJS's offsets after a move (fixed); librdkafka's abort waits (open) |
| Hidden topics, crashes, quarantine | 2: a deleted topic blocked a consumer's others; an unclear error (fixed) | 2 stalls of KIP-848 clients, which Kafka has too (open) |
| Restores, the last copy | 2: a shard move filled the disk; a scan of the bucket never ended (fixed) | 1: a transaction restored in one partition (fixed) |
| Late administrative requests and batches; transactions | 4: KafkaJS lost and duplicated records after an abort, or failed; a purge failed for good; a setting was dropped. All were removed by undoing that part | 1: a hang of kafka-python (open) |
| The fixes of those regressions | 2: [a move off a full disk](retired-logs.md) never ended (fixed); aiokafka's own deletion or lowered limit fails up to once per broker (kept, since accepting it lets a late one delete data) | 1: KafkaJS's offsets after two timeouts join a later transaction (open). The first fix had prevented it, with a disconnect that failed KafkaJS's other requests |

**The lesson.** Eight of the thirteen regressions came from refusing a request that might be late, and each needed no fault. The plan had been checked against clients' sources, and the first fixes against
each library's simplest loop. A refusal is safe only for a client that repeats the same bytes; for KafkaJS's batches and other clients' purges, the old bug was the smaller harm.

No independent tester ran the fixes of partial views, the kept epoch, the timeout of a move off a full disk, or the end of transactions on full disks.

## A second tester of the operator's tools

| Find on 0.5.0 (`operator-2`) | Result |
|---|---|
| [Kafka Streams charged records twice after a restore](bug-streams-state-outlives-restore.md), a regression | Fixed |
| [`--include-uncertain` counted an unrestored record as retried](bug-uncertain-record-counted-as-retried.md) | Fixed |
| [A restore moved offsets below a stored position](bug-restore-moves-offsets-back.md) | The consumer stops with an error instead of skipping |
| [A transaction stayed open after `--ignore-uploads`](bug-transaction-open-after-ignored-uploads.md) | Fixed |

One run each of a rollback campaign, of procedures with full disks, and of earlier releases' commands found nothing. The findings' lesser observations and leads were not followed up.

## Second testers of the core and the clients

| Find on 0.5.0 (`core-2`, `clients-2`) | Result |
|---|---|
| [librdkafka ignored its committed offset](bug-librdkafka-ignores-offset-after-assignment-change.md), as on Kafka; a lead showed that it also stopped asking for offsets | Fixed, unless the connection fails |
| [sarama's stale epoch repeated records](bug-sarama-commits-stale-epoch.md); that a reset kept it was a regression | Fixed |
| [kafka-go panicked on a compacted topic](bug-kafka-go-panics-on-empty-batches.md) | Fixed |
| [kafka-go's pooled commits were refused](bug-kafka-go-commits-refused.md), a regression | Open; down from 36% to 5 to 8% |
| [A late SyncGroup was accepted](bug-late-sync.md), a lead that a unit test confirmed | Fixed |
| [kafka-go read nothing after an undeletion](bug-kafka-go-stalls-after-undeletion.md) | Fixed |
| [librdkafka waited at a former coordinator](bug-librdkafka-waits-at-former-coordinator.md) | Open; its fix was undone |
| [franz-go stays at a frozen coordinator](bug-franz-go-stays-at-frozen-coordinator.md) | Open |

All but the SyncGroup depend on how one library behaves, and five on Go clients, which CI does not run. The findings' other leads and inconclusive runs were not followed up.
`librdkafka-stops-querying-offsets` was written with the fix, and not by a tester.

## Testers of the overload work and of the second fixes

| Find (`limits`, `overload-fixes`, `client-and-restore-fixes`) | Result |
|---|---|
| Slow producers held input reservations, and stalled healthy clients for 13 s; a regression | That change was undone |
| Eviction hung kafka-python's transactional producers; a regression | Fixed |
| Two late brokers delayed another's failover to 7 s, and stopped all returns of leaderships; [two regressions](bug-congested-controller-link.md) | Fixed, unless most brokers are late |
| [A full broker still locked clients out](bug-full-broker-refuses-clients.md) | Fixed, except for new groups and transactional IDs that it coordinates |
| [A consumer skipped records after restores of two backups](bug-restore-moves-offsets-back.md); one variant was a regression | That variant is fixed, and the others are open |
| [A short forwarding timeout stopped librdkafka consumers](bug-librdkafka-waits-at-former-coordinator.md); a regression | That change was undone |
| [Listing 980,000 groups fails brokers](bounded-work.md) | Open, after two attempts |
| [One broker's failure removes admitted members](bug-members-removed-after-failure.md) | Open |

The fixes in this table have had no tester. `limits/findings.md` lists the limits that held with a broker killed, and those that were not run at their stated value.
Undiagnosed: a KafkaJS consumer stalled for 153 s in a run with 4,300 evictions on saturated cores, and five librdkafka producers did not end after a run with pauses and deletions.

## Third testers

| Part | New bugs | Held |
|---|---|---|
| The core, and the promises (`core-3`) | 4, all after a restore or a forced election: [a half-copied prefix](bug-half-copied-prefix-becomes-source.md) (fixed), [an aborted transaction and a revived tail](bug-restore-changes-end-of-backup.md) (in part), [missed keys](bug-consumer-misses-keys-after-forced-election.md) (open). One [lead](bug-purge-hides-forced-election.md) was confirmed and fixed | 603,000 records through 62 faults, with TLS, ACLs, clock jumps and power losses. Time bounds and upgrades were not checked |
| The operator's tools (`operator-3`) | 8, one of them shared with the core: two losses in [the migration](bug-migration-check-passes-with-uncopied-records.md), two wrong outcomes of transactions, [`consume`](bug-consume-omits-existing-records.md), two double charges, [a lookup by time](bug-lookup-skips-records-after-clock-jump.md). Fixed, except for that shared one | Streams and MirrorMaker through an upgrade, a rollback and full disks; two copies on one bucket |
| The overload work at its limits (`limits-2`) | 3, all fixed: [Metadata of many topics](bug-metadata-of-many-topics-fails-brokers.md), an election to a full broker, [librdkafka after a deletion](bug-librdkafka-hangs-after-topic-deletion.md) | Both transports, shedding during drains and upgrades, 100,000 topics. The limit on open files prevented 50,000 connections |

The earlier 124 refusals in a power-loss campaign came from that harness, which compressed its retries differently. Four of the eight bugs of the operator's tools needed no fault.

## Testers of the third fixes

| Fixes | Regressions | Incomplete fixes and older bugs |
|---|---|---|
| Groups and transactions (`group-fixes`) | 3: a JoinGroup stopped brokers, listings omitted groups, dead members stayed | None |
| Access and commands (`access-fixes`) | 1: a producer stayed below its quota | 4: two limits of one user, an expired authority, the migration's check |
| Disks and controllers (`disk-fixes`) | 3: two stalls after a forced election, a needless purge | 1: the half-copied prefix through a recovery election |
| Restores and quarantine (`restore-fixes`) | 4: a skip by a client ID, two wrong restores from quarantine, and an early divergence, which is smaller now and still open | 2, both open: a double charge after other restores, KafkaJS's busy loop |
| The bucket (`bucket-fixes`) | 2: slow replays beside paused consumers, a probe that was not repeated | 3: a replaced credentials file, concurrent lookups, a quiet partition's bounds |
| Clients (`client-fixes`) | 2: librdkafka consumers stopped for good (that fix was undone); a reset can crash KafkaJS (open) | 1: the manual's error for librdkafka's valid records |

Each bug's entry has its result. The fixes of these finds were checked with the testers' scripts, and have had no tester of their own.
Seed 91100077 fails since these changes, and passes before them, which may only be its schedule: a restored tiered partition starts at its leader's local start, above that of another replica ([diagnosis](bug-restore-starts-at-highest-local-start.md)).

## Fourth testers

| Part | Fixed | Open | Held |
|---|---|---|---|
| The core (`core-4`) | [Five losses](bug-half-copied-prefix-becomes-source.md) in compacted topics after a forced election | [Missed keys](bug-consumer-misses-keys-after-forced-election.md) after a restore, [a fatal abort](bug-librdkafka-abort-is-fatal.md) as on Kafka, [a seek](bug-tail-seek-refused-in-restore-gap.md) | Five controllers with power losses; 42 forced elections, recoveries and restores |
| Clients (`clients-3`) | [First members](bug-first-members-exceed-offset-memory.md), [two lockouts](bug-reserve-ends-at-failover.md), [expired authorities](bug-expired-authority-matched-by-name.md) | [An admin call's conflict with itself](bug-repeated-admin-call-conflicts-with-itself.md); a lockout by growing subscriptions | Exactly-once Streams and Connect with quotas and faults |
| The operator's tools (`operator-4`) | [Three wrong restores from quarantine](bug-quarantine-omits-replaced-records.md), [a needless purge](bug-filling-disk-purges-bucket.md), [an open transaction](bug-transaction-open-after-ignored-uploads.md) | An aborted transaction among the `UNCERTAIN` records, [a wrong lag](bug-adopted-gap-counts-as-records.md) | Upgrades, rollbacks and finalizations from all four formats |

## Testers of the fourth fixes

| Fixes | Regressions | Incomplete fixes and older bugs |
|---|---|---|
| Limits, quarantine and clients (`limit-and-quarantine-fixes`) | None; one fix was needless, and was undone | 3: idle connections of the second largest user (fixed), a KafkaJS stall, a quarantine on one replica only |
| Controllers and uploads (`controller-fixes`) | 3: [a loss](bug-recovery-on-unmounted-directories.md) (that fix was undone), a slower election (fixed for a dead candidate), a blocked `read_committed` consumer (fixed) | 1: [a wrong outcome](bug-uploaded-state-omits-transactions.md) after a lost state object |
| Elections in compacted topics (`compaction-fixes`) | 1: a repair that waits for a lost member (open) | 4: two more elections of a partial copy (fixed), the same beside 0.4.0, an incomplete `cluster verify` |

Each of the last three groups of testers found losses after a forced election in a compacted topic, and after a restore. More are likely there.
