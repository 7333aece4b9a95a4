# Journal

Each entry describes the code at the time that it was written. The manual in `docs/` describes the present one.

## Design decisions and measurements

- [The append path and the flush on one core, second attempt](append-path.md)
- [Replay, rebuild, rebalance and scrub beside live traffic](background-transfers.md)
- [Throughput under a backlog](backlog-collapse.md)
- [The baseline](baseline.md)
- [The benchmark driver](benchmark-driver.md)
- [Bounded work on the state and group threads](bounded-work.md)
- [Broker speed: what was tried after the baseline](broker-speed.md)
- [Changed fault tests of 0.4.0](changed-tests-0.4.0.md)
- [Changed tests of 0.5.0](changed-tests-0.5.0.md)
- [Changed tests](changed-tests.md)
- [Testing stock clients](client-compatibility.md)
- [Error codes and validation for Kafka clients](client-errors.md)
- [Isolating clients without quotas](client-isolation.md)
- [The client path on one core, second pass](client-path.md)
- [Changing a running cluster](cluster-changes.md)
- [Retries of compacted batches](compacted-retries.md)
- [Key compaction](compaction.md)
- [Confirmed proofs](confirmed-proofs.md)
- [A request cannot outlive a default client's timeout](connection-expiry.md)
- [Ten contradictions in the manual](contradictions-0.5.0.md)
- [Controller: state, registration and elections](controller-elections.md)
- [Controller quorum on MicroRaft](controller-quorum.md)
- [Recovering the controllers from the brokers](controller-recovery.md)
- [What a group of 10,000 costs its coordinator](coordinator-cost.md)
- [What the fixes of 0.5.0 cost the main job](cost-of-0.5.0-fixes.md)
- [What the fixes cost together](cost-of-fixes.md)
- [The data path between client sockets and leaders](data-path.md)
- [The lineage of a partition with an absent replica](departure-epochs.md)
- [Audit against the dependencies](dependency-audit.md)
- [Listeners, environment variables and the audit log](deployment-and-audit.md)
- [Figures of development builds](development-build-figures.md)
- [Measurements of earlier builds](earlier-measurements.md)
- [Bounding epochs and deleted topics](epoch-bounds.md)
- [Evidence of batches that expire while damaged](evidence-repair.md)
- [Only `cluster init` creates a cluster](explicit-cluster-creation.md)
- [Only proof shows that a process has ended](explicit-exits.md)
- [Failover at the full rate](failover-at-full-rate.md)
- [Stalls of leadership changes](failover-speed.md)
- [Which exceptions stop a broker](failure-isolation.md)
- [Fault tests on real processes](fault-tests.md)
- [Merging the feature branch](feature-merge.md)
- [Pacing Fetch responses](fetch-pacing.md)
- [The final check of 0.5.0](final-check-0.5.0.md)
- [A topic name never reuses an offset](first-offsets.md)
- [Five controllers, and growing from three](five-controllers.md)
- [Open files, repeated elections and long polls in the fleet](fleet-failures.md)
- [Where a rack's failure spends its CPU time](fleet-profile.md)
- [Runs of 0.5.0 on many machines](fleet-runs-0.5.0.md)
- [What broke at 90 and 1,000 brokers](fleet-scale.md)
- [Reads from followers: one lease per request](follower-reads.md)
- [Forced elections: offset gaps and restoring records](forced-election.md)
- [Where the time goes: epochlog 0.4.0 (`28a120c7`) at full size](full-size-0.4.0.md)
- [Group coordinator](group-coordinator.md)
- [Guarding Kafka's group state machine, and bounding group state](group-isolation.md)
- [Four group issues that stay open](group-rows-0.5.0.md)
- [The headline figures](headline.md)
- [Independent testing of 0.4.0](independent-testing-0.4.0.md)
- [Independent testing for 0.5.0](independent-testing-0.5.0.md)
- [Independent testing](independent-testing.md)
- [A reserve of inodes](inode-reserve.md)
- [Kafka's applications, and the comparison with Kafka](kafka-applications.md)
- [Verdicts on the limits that 0.2.0 admitted](known-limits.md)
- [A classic member's restart takes constant time](large-groups.md)
- [The last copy and partial views: audits and verdicts](last-copy-and-partial-views.md)
- [Late administrative requests: keys, answers and the deadline](late-administrative-requests.md)
- [Launching local clusters](launcher.md)
- [Leads and limits of the commands, and of scale](leads-commands.md)
- [Leads and limits of the controllers](leads-controller.md)
- [Leads and limits of groups and security](leads-groups.md)
- [Leads, weakened checks and limits of replication](leads-replication.md)
- [Leads and limits of storage and producers](leads-storage.md)
- [Leadership by measured load](load-balance.md)
- [Shedding leaderships](load-shedding.md)
- [Lost files, and health as progress](lost-files-and-health.md)
- [Metadata decoder](metadata-decoder.md)
- [Metadata distribution](metadata-distribution.md)
- [Metadata responses after a failure](metadata-responses.md)
- [Missing WAL files, mistaken clusters and delayed changes](missing-files-and-first-majority.md)
- [Monitoring: consumer lag and controller health](monitoring.md)
- [Two and four cores, and Kafka on equal cores](network-threads.md)
- [Ninety brokers on separate machines](ninety-machines.md)
- [Client rows that stay open](open-client-rows-0.5.0.md)
- [Open seeds, and the second reading](open-seeds.md)
- [Overload, replay and rebuild: bounded queues](overload.md)
- [Package layout](package-layout.md)
- [Partial failures and slow brokers](partial-failures.md)
- [Performance of 0.1.0](performance-0.1.0.md)
- [Performance of the development builds of 0.4.0](performance-before-0.4.0.md)
- [Placement with a bounded peer set](placement.md)
- [Metadata refreshes and planned changes](planned-changes.md)
- [Each producer ID has one principal](producer-id-owners.md)
- [Producer snapshots as sorted runs, and the order of a rebuild](producer-runs.md)
- [Deduplication by content](producer-sequences.md)
- [Producer state: a cache of last sequences over state that is derived from the log](producer-state.md)
- [Final check of the promises of 0.4.0](promise-check-0.4.0.md)
- [Independent check of the promises](promise-check.md)
- [Proofs and rollbacks](proofs-and-rollbacks.md)
- [Protocol versions between nodes](protocol-versions.md)
- [The slowest clients of a rack's failure](rack-failover-trace.md)
- [Range repair](range-repair.md)
- [Record hashes of deleted batches (not built)](record-hashes-of-deleted-batches.md)
- [Replication, WAL and flush on one core](replication-path.md)
- [Replication protocol](replication-protocol.md)
- [The reproductions on 0.4.0](reproductions-0.4.0.md)
- [One rule for late requests](request-order.md)
- [Restored histories](restored-histories.md)
- [Retention, clocks and message checksums](retention-and-checksums.md)
- [Stalls and waste beside retention, replays and reassignments](retention-stalls.md)
- [The controllers own retention time and log starts](retention-time.md)
- [When a log that has left the assignment may be deleted](retired-logs.md)
- [A refused batch makes its transaction rollback-only](rollback-only-transactions.md)
- [The cluster runs of release 0.1.0](scale-0.1.0.md)
- [Scale and failover figures of builds before 0.4.0](scale-before-0.4.0.md)
- [Security](security.md)
- [Seed campaigns during the work on 0.4.0](seed-campaigns-0.4.0.md)
- [The last seed campaigns of 0.5.0](seed-campaigns-0.5.0-final.md)
- [20,000 seeds after the fixes of stalls and access](seed-campaigns-0.5.0-stalls.md)
- [The server's threads, sockets and JVM options](server-runtime.md)
- [Topic settings, defaults and protected groups](settings-and-protection.md)
- [Evidence, placement and moves with several shards](shard-placement.md)
- [Requests that span shards](shard-routing.md)
- [A broker as shards in one process](shards.md)
- [Copies of a cluster on one bucket](shared-bucket.md)
- [The batching delay on shared cores, and a regression that did not repeat](shared-cores.md)
- [Does the simulator detect broken rules?](simulator-mutations.md)
- [Storage layout: one WAL that is also the tail cache, and checkpoints that write segments](storage-layout.md)
- [The manifest, and a month of data](storage-manifest.md)
- [The test suite](test-suite.md)
- [Tiered storage](tiered-storage.md)
- [Faults in the merged transactions](transaction-review.md)
- [Transactions](transactions.md)
- [Undelete](undelete.md)
- [Seeds and fixes of the unreleased work](unreleased-work.md)
- [The late requests that no broker can refuse](verdicts-late-requests.md)
- [Verdicts on the remaining losses and wrong answers of 0.4.0](verdicts-remaining-rows.md)
- [Verdicts on the known bugs of transactions and producers](verdicts-transactions-and-producers.md)
- [Waits for an operator that stay (open)](waits-for-an-operator.md)
- [A silent broker](watchdog.md)
- [The wide workloads beside Kafka](wide-workloads.md)
- [Wrong answers under overload and outages](wrong-answers.md)

## Bugs

- [A batch was acknowledged with fewer copies than min.insync.replicas](bug-acknowledged-below-min-in-sync.md)
- [librdkafka reported delivered records with offset -1 (L3, T1)](bug-acknowledgement-without-offset.md)
- [After a recovery, a partition on a newly added store stayed offline (open)](bug-added-store-reports-lost-log.md)
- [One admin client conflicted with itself](bug-admin-client-conflicts-with-itself.md)
- [The offset gap of adopted uploads counts as records (open)](bug-adopted-gap-counts-as-records.md)
- [Alerts missed what a restarted process had counted](bug-alert-after-restart.md)
- [A classic group refused a supported assignor after a failover](bug-assignor-refused-after-failover.md)
- [kafka-python's admin client failed on omitted authorized operations](bug-authorized-operations-omitted.md)
- [Roles of web identities and profiles did not work](bug-aws-roles-unusable.md)
- [A bad inode of a partition's directory stopped all checkpoints](bug-bad-partition-directory.md)
- [Intact batches stayed unreadable after their references were lost](bug-batches-without-references.md)
- [The billing example charged a deleted topic in place of its successor](bug-billing-charges-deleted-topic.md)
- [The billing example kept a lag](bug-billing-example-keeps-lag.md)
- [The billing example failed with credentials, and behind a paused instance](bug-billing-security-and-paused-member.md)
- [The billing example charged a recreated topic twice](bug-billing-trusts-stale-topic-id.md)
- [Each coordinator kept a map entry for every partition of the cluster](bug-bounds-map-grows-with-cluster.md)
- [Another history's deletion removed local records](bug-bucket-start-deletes-local-records.md)
- [A cached partition starved during another's replay](bug-cached-partition-starved.md)
- [Cancelling a move after a recovery lowered the replication factor](bug-cancellation-after-recovery.md)
- [Failed certificate logins were not counted, and were logged every second](bug-certificate-failures-uncounted.md)
- [The simulator compared compacted replicas at different log ends](bug-checker-compares-different-log-ends.md)
- [One bad block or inode stopped all checkpoints](bug-checkpoints-stuck-on-bad-block.md)
- [A large classic group was admitted, and then never worked](bug-classic-group-admitted-beyond-limits.md)
- [A clean restart on other hosts kept partitions offline](bug-clean-restart-on-other-hosts.md)
- [Valid `--command-config` files stopped the command](bug-command-config.md)
- [A closed standard input or an ASCII locale corrupted what commands sent](bug-command-input.md)
- [Missing permissions falsified or ended commands](bug-command-permissions.md)
- [Operator commands failed if a topic was deleted meanwhile](bug-commands-fail-on-deleted-topic.md)
- [Commands succeeded on stale metadata](bug-commands-succeed-on-stale-metadata.md)
- [A commit for a recreated topic was lost at a lagging coordinator](bug-commit-lost-at-lagging-coordinator.md)
- [One obsolete partition blocked a consumer's automatic commits](bug-commits-blocked-by-obsolete-partition.md)
- [Compaction grew a batch beyond what followers accept](bug-compacted-batch-grows.md)
- [Compaction of small LZ4 batches exhausted every heap](bug-compaction-exhausts-heap.md)
- [Early compaction made a Streams count wrong](bug-compaction-passes-active-segment.md)
- [Dropping a segment failed valid batches](bug-conflict-after-segment-drop.md)
- [A congested controller link failed healthy brokers](bug-congested-controller-link.md)
- [One leader's failure left a Connect connector without tasks](bug-connect-tasks-stop-after-leader-kill.md)
- [Connections outlived their password or certificate](bug-connections-outlive-credentials.md)
- [`consume --max-messages` committed without a leader epoch](bug-consume-commits-without-epoch.md)
- [`consume` crashed in its default mode](bug-consume-default-start.md)
- [`consume --group --until-end` exited with 0 before the end](bug-consume-exits-before-end.md)
- [`consume` exited with 0 and omitted records](bug-consume-omits-existing-records.md)
- [`consume` printed nothing over a slow link](bug-consume-on-slow-link.md)
- [`consume --group` committed records that it never printed](bug-consume-skips-records.md)
- [After a forced election, a consumer of a compacted topic had missed current records (open)](bug-consumer-misses-keys-after-forced-election.md)
- [A consumer stopped at an offset gap that only the uploads had](bug-consumer-stops-at-gap-of-abandoned-history.md)
- [The controller's new checks had side effects](bug-controller-check-regressions.md)
- [A controller that reboots beside a dead one does not join (open)](bug-controller-reboot-beside-dead-one.md)
- [A large group's coordinator collapsed, and kept its partitions](bug-coordinator-collapses.md)
- [A large group's coordinator was marked slow](bug-coordinator-marked-slow.md)
- [A paused coordinator expired its live members](bug-coordinator-pause-expires-members.md)
- [`start-node` in a copied directory ran on the original's data](bug-copied-cluster-directory.md)
- [A replacement on a copied disk passed for the fencing of a running ISR](bug-copied-disk-fenced-running-isr.md)
- [A credentials file that appeared after the start was never read](bug-credentials-file-created-after-start.md)
- [A decommission chose a dead target in a large cluster](bug-decommission-dead-target.md)
- [A decommissioning never ended, and its moves could not be cancelled](bug-decommission-targets.md)
- [A delayed admin request undid a later one](bug-delayed-admin-request.md)
- [An abandoned batch was appended after its successors](bug-delayed-batch-from-left-connection.md)
- [A delayed deletion removed the topic that the same application had recreated](bug-delayed-deletion-of-own-topic.md)
- [An abandoned group deletion removed later commits](bug-delayed-group-deletion.md)
- [A delayed purge deleted later records](bug-delayed-purge.md)
- [Extents that were deleted under a running broker went unnoticed](bug-deleted-extents-unnoticed.md)
- [A second process opened a live directory after `.lock` was deleted](bug-deleted-lock-file.md)
- [A deleted copy of the metadata was not rewritten](bug-deleted-metadata-copy.md)
- [A deletion took effect long after its timeout](bug-deletion-after-controller-stall.md)
- [DeleteTopics succeeded and deleted nothing](bug-deletion-by-stale-name.md)
- [A deposed broker kept its clients on stale metadata](bug-deposed-broker-metadata.md)
- [A deposed leader refused a valid DeleteRecords](bug-deposed-leader-admin-answers.md)
- [A deposed leader reported a false divergence](bug-deposed-leader-divergence.md)
- [A cut-off leader stated an old high watermark](bug-deposed-leader-high-watermark.md)
- [A retry failed after its batch expired with a flipped bit](bug-digest-of-corrected-batch.md)
- [Local copies were dropped after the bucket had lost their index](bug-drop-after-index-is-lost.md)
- [A reassignment could name a partition twice](bug-duplicate-partition-in-request.md)
- [Commands of earlier releases misread the data of a later cluster](bug-earlier-commands-misread-data.md)
- [KafkaJS, kafka-python and aiokafka consumers did not wait for a transaction's offsets](bug-earlier-consumers-ignore-pending-offsets.md)
- [`cluster verify` of 0.3.3 stopped brokers](bug-earlier-verify-stops-brokers.md)
- [An elected leader cut its log at its high watermark](bug-elected-leader-cut.md)
- [Followers that had emptied their logs were elected](bug-emptied-followers.md)
- [Repair took an emptied replica for evidence that a batch is uncommitted](bug-emptied-replica-as-evidence.md)
- [KafkaJS took the response to an empty Produce for an acknowledgement](bug-empty-produce.md)
- [An unmounted shard counted as replaced (L22)](bug-empty-shard-directory.md)
- [Two repairs of compacted logs never ended](bug-endless-repairs-of-compacted-logs.md)
- [Equal records under a reused sequence were acknowledged and dropped (L10)](bug-equal-records-under-reused-sequence.md)
- [A renumbered retry with a timestamp over an hour ahead was stored twice](bug-estimated-timestamp-bound-too-low.md)
- [Eviction hung kafka-python, and a full broker still refused clients](bug-eviction-hangs-and-omits-clients.md)
- [An exited consumer delayed all reads of the bucket on its shard](bug-exited-consumer-delays-bucket-reads.md)
- [Compressed batches and abandoned lookups cost a broker its leaderships](bug-expensive-requests.md)
- [Clients of an expired authority were served in three layouts of the CA file](bug-expired-authority-matched-by-name.md)
- [A damaged batch that had already expired blocked consumers](bug-expired-damaged-batch.md)
- [Expired records returned after a failover](bug-expired-records-return.md)
- [A DeleteRecords that failed left a transaction unable to commit (partly open)](bug-failed-deletion-aborts-transaction.md)
- [A failed WAL write kept a broker's intact disks out of service](bug-failed-wal-write-keeps-broker.md)
- [A failover stalled while DNS was silent](bug-failover-without-dns.md)
- [Fetch stated a lower high watermark after a failover](bug-fetch-high-watermark.md)
- [One Fetch stopped each leader in turn](bug-fetch-of-recreated-topic-stops-brokers.md)
- [A filling disk purged deleted records that only the bucket held](bug-filling-disk-purges-bucket.md)
- [`finalize-upgrade` reported a version that it had not set](bug-finalization-reports-wrong-version.md)
- [Nodes used only the first address of a host name](bug-first-address-only.md)
- [A recovery could undo a change that the first members had acknowledged](bug-first-majority.md)
- [First members took the offset memory past its limit](bug-first-members-exceed-offset-memory.md)
- [A controller with a later snapshot crashed a restored leader](bug-follower-ahead-of-restored-leader.md)
- [Followers dropped the last copy of records that a forced leader never had](bug-follower-drops-unchecked-records.md)
- [A follower with a round trip of 800 ms never connected](bug-follower-handshake-timeout.md)
- [Followers quarantined logs that the bucket held](bug-followers-quarantine-uploaded-logs.md)
- [A leader aborted a committed transaction whose marker a forced election had removed (L9)](bug-forced-election-guesses-transaction-outcome.md)
- [A forced leader that loses its copy of deleted records serves nothing (open)](bug-forced-leader-without-only-copy.md)
- [Requests for a deleted topic made all other group requests wait for its reviews](bug-forced-reviews-block-group-requests.md)
- [One user could write under another's producer ID (D5)](bug-foreign-producer-id.md)
- [TLS records sent one byte at a time ended a broker](bug-fragmented-tls-record.md)
- [franz-go stays at a frozen or isolated coordinator (open)](bug-franz-go-stays-at-frozen-coordinator.md)
- [A frozen leader kept its partitions for up to 9 s while most heartbeats were late](bug-frozen-leader-during-congestion.md)
- [A full broker stayed, or became, the coordinator of clients that it refused](bug-full-broker-keeps-coordinating.md)
- [A broker at its connection limit refused every new client](bug-full-broker-refuses-clients.md)
- [A damaged replica on a full disk never freed space](bug-full-damaged-replica.md)
- [aiokafka did not retry the error for a full disk (N8)](bug-full-disk-error-not-retried.md)
- [Disks that filled behind an open transaction stayed full](bug-full-disks-never-end-transaction.md)
- [A full follower keeps a new epoch from committing](bug-full-follower-blocks-epoch.md)
- [A failover uses up a full follower's reserve](bug-full-follower-reserve.md)
- [A leader with a full disk blocked a rebuild](bug-full-leader-blocks-rebuild.md)
- [A leader with a full disk stayed while a follower was marked slow](bug-full-leader-slow-follower.md)
- [`GroupBehind` fired after a topic was recreated](bug-group-behind-after-recreation.md)
- [Listing a million groups got running brokers declared down](bug-group-listing-fails-brokers.md)
- [ListGroups succeeded with groups missing](bug-group-listing-incomplete.md)
- [`group undelete` silently omitted the offsets of deleted topics](bug-group-undelete-omits-hidden-topics.md)
- [A replica led while it had copied only a part of a forced leader's compacted range](bug-half-copied-prefix-becomes-source.md)
- [One flipped bit in a handshake turned the checksums off](bug-handshake-downgrade.md)
- [`cluster health` ignored a leader that clients could not reach](bug-health-ignores-unreachable-leader.md)
- [`cluster health` could not tell a full broker from a failed one](bug-health-reports-full-broker-as-missing.md)
- [`cluster health` took 15 s with over 10,000 topics](bug-health-slow-with-many-topics.md)
- [`cluster health` and `await-safe-stop` reported success while writes failed](bug-health-while-writes-fail.md)
- [Deleting consumed topics exceeded the memory limit of offsets](bug-hidden-offsets-exceed-memory-limit.md)
- [A hidden topic was compacted](bug-hidden-topic-compacted.md)
- [A controller whose disk hung counted as healthy](bug-hung-controller-disk.md)
- [Idle connections failed the liveness probe, or took all file descriptors](bug-idle-connections.md)
- [An idle leader with a dead file system kept its partitions](bug-idle-leader-with-dead-file-system.md)
- [A controller with a bad link stayed active](bug-impaired-controller-stays-active.md)
- [A forced election still chose an incomplete offsets log](bug-incomplete-offsets-replicas.md)
- [Producers waited for a backoff of earlier repairs](bug-inherited-repair-backoff.md)
- [An intact member could not show that a damaged batch is uncommitted](bug-intact-member-flagged-as-lost.md)
- [Corrupted responses made a leader overwrite an intact root](bug-intact-root-overwritten.md)
- [Consumers stopped at a damaged batch that the bucket had intact](bug-intact-upload-unused-for-damaged-batch.md)
- [Replay dropped intact WAL frames](bug-intact-wal-frames-dropped.md)
- [An interrupted password change locked its user out](bug-interrupted-password-change.md)
- [Interrupted recoveries made a returning broker halt the controllers](bug-interrupted-recoveries-halt-controllers.md)
- [A frame of length 0 dropped the answers to earlier requests](bug-invalid-length-drops-answers.md)
- [Java's commit without `flush()` failed with `INVALID_TXN_STATE` (R16)](bug-java-commit-overtakes-first-batch.md)
- [Java consumers stalled on a partition that had been leaderless](bug-java-consumer-stalls-without-leader.md)
- [A jump of all clocks expired records](bug-jump-of-all-clocks.md)
- [kafka-go's pooled commits are refused as late (reduced, still open)](bug-kafka-go-commits-refused.md)
- [kafka-go panicked on a compacted topic](bug-kafka-go-panics-on-empty-batches.md)
- [kafka-go returned to offset 1 after a response without records](bug-kafka-go-rewinds-without-records.md)
- [A kafka-go group read nothing after an undeletion](bug-kafka-go-stalls-after-undeletion.md)
- [A kafka-python consumer that started in an outage never read](bug-kafka-python-version-probe.md)
- [KafkaJS could not commit after its coordinator had moved](bug-kafkajs-end-after-coordinator-move.md)
- [A KafkaJS producer stalled for good after brokers paused](bug-kafkajs-stalls-after-fin.md)
- [Numbered topics were refused, and equal keys stalled a broker](bug-key-collisions.md)
- [A compacted topic's refusal did not name the records without a key](bug-keyless-record-not-named.md)
- [A KIP-848 member skipped the first records of a recreated topic](bug-kip848-member-resets-after-recreation.md)
- [Other partitions' large batches starved a replica that writes waited for](bug-large-batch-starved.md)
- [Consumers of large records on a saturated link received nothing](bug-large-fetch-livelock.md)
- [A rebalance of over 12,500 moves failed](bug-large-rebalance.md)
- [A transaction's additions took quadratic space in the offsets log](bug-large-transaction-logs-quadratically.md)
- [Damage in an extent gave a wrong offset of the largest timestamp](bug-largest-timestamp-after-extent-damage.md)
- [A batch of an aborted transaction joined the next one](bug-late-batch-after-abort.md)
- [A late administrative request deleted later records, or undid an undeletion or a revocation](bug-late-change-undoes-undeletion-or-revocation.md)
- [A timed-out commit replaced a later one](bug-late-commit.md)
- [A late commit counted as new if it completed its connection's handshake](bug-late-first-request.md)
- [A timed-out InitProducerId aborted a later transaction](bug-late-init-producer-id.md)
- [A timed-out join gave a partition two owners](bug-late-join.md)
- [A late SyncGroup assigned a later generation with the same number](bug-late-sync.md)
- [The launcher ignored continued lines](bug-launcher-ignores-continued-lines.md)
- [A leader that could not commit was not replaced](bug-leader-that-cannot-commit.md)
- [A leave that is lost in a failover stalls partitions (open)](bug-leave-lost-in-failover.md)
- [librdkafka's abort is fatal if its transaction never began (reduced, still open)](bug-librdkafka-abort-is-fatal.md)
- [A librdkafka admin client crashes or keeps failing after a coordinator move](bug-librdkafka-admin-after-coordinator-move.md)
- [An idempotent librdkafka producer stops with a fatal error while disks are full (open)](bug-librdkafka-cannot-reconstruct-batch.md)
- [librdkafka's transactional producers hung after a topic's deletion](bug-librdkafka-hangs-after-topic-deletion.md)
- [librdkafka's `send_offsets_to_transaction` hung at a restarted broker](bug-librdkafka-hangs-at-restarted-coordinator.md)
- [librdkafka ignored its committed offset, or stopped asking for offsets](bug-librdkafka-ignores-offset-after-assignment-change.md)
- [A librdkafka consumer never read its partitions after a coordinator move](bug-librdkafka-offset-fetch-not-retried.md)
- [A librdkafka producer stayed at a former leader](bug-librdkafka-stays-at-former-leader.md)
- [librdkafka waits at a former coordinator that reaches no other broker](bug-librdkafka-waits-at-former-coordinator.md)
- [A listing of under 2 s missed groups during rapid leader changes](bug-listing-misses-unloaded-partition.md)
- [`log dump` refused a read-only mount, or a copy without `.lock`](bug-log-dump-needs-writable-lock.md)
- [A follower deleted records that it had to quarantine](bug-log-start-before-quarantine.md)
- [One Fetch or Produce request ended a broker](bug-long-topic-name.md)
- [A lookup by time skipped correct records after clocks jumped back](bug-lookup-skips-records-after-clock-jump.md)
- [A lost object stopped uploads after a restore](bug-lost-dropped-object-stops-uploads.md)
- [A recovery lost a forced election, and elected its leader without an offset gap](bug-lost-forced-election.md)
- [A pruned or lost lineage gave a wrong truncation or divergence](bug-lost-lineage.md)
- [A partition that a recovery lost blocked its transactional ID](bug-lost-partition-blocks-transactional-id.md)
- [Trailing bytes in one manifest copy discarded the store](bug-manifest-with-trailing-bytes.md)
- [A member skipped a recreated topic's first records, and committed its epoch](bug-member-commits-new-epoch-after-skip.md)
- [One broker's failure removed members that were admitted](bug-members-removed-after-failure.md)
- [At its memory limits a broker closed live producers (T19)](bug-memory-limit-closes-producers.md)
- [Metadata requests for many small topics failed running brokers](bug-metadata-of-many-topics-fails-brokers.md)
- [librdkafka consumers stalled for 30 s after rapid leader changes](bug-metadata-refresh-per-partition.md)
- [An admin client did not find a group during its migration](bug-migrating-group-not-found.md)
- [The documented migration could lose records](bug-migration-check-passes-with-uncopied-records.md)
- [The documented migration omitted the offsets of sink connectors](bug-migration-omits-sink-offsets.md)
- [A librdkafka group could not migrate after a static member's restart](bug-migration-refused-after-static-restart.md)
- [The migration back to the classic protocol left no owner, or two](bug-migration-to-classic-breaks-ownership.md)
- [Misleading messages and examples on a secure cluster](bug-misleading-messages.md)
- [A missed topic deletion kept a broker out of ISRs](bug-missed-topic-deletion.md)
- [A missing newest WAL file passed for the end of the WAL](bug-missing-newest-wal-file.md)
- [A missing password file replaced the authorities of a local cluster](bug-missing-password-replaces-authorities.md)
- [Resetting a misspelled default succeeded (W7)](bug-misspelled-default-reset.md)
- [A mistaken `cleanup.policy=compact` could not be undone](bug-mistaken-compaction-is-final.md)
- [A shard move deleted the only intact copy of a batch](bug-move-deletes-only-intact-copy.md)
- [Moves neither ended nor cancelled while an original replica's broker was down](bug-move-waits-for-failed-broker.md)
- [Reassignments ignored the replica limit](bug-moves-above-replica-limit.md)
- [No new broker could join after a recovery](bug-new-broker-after-recovery.md)
- [A new broker reports logs as lost that it never had](bug-new-broker-flags-its-logs.md)
- [The retry of a large batch failed if it was deleted before its checkpoint](bug-no-digest-before-extent-move.md)
- [Damage in one expired batch stopped another producer](bug-no-digest-from-damaged-chunk.md)
- [Refusals of TxnOffsetCommit were fatal to a Java producer](bug-offset-commit-refusals-fatal-to-java.md)
- [OffsetFetch revealed hidden topics, and flooded the log](bug-offset-fetch-reveals-topic-and-floods-log.md)
- [A consumer that started while its topic was hidden skipped its backlog](bug-offsets-of-hidden-topic-omitted.md)
- [No group worked once topics had reached a limit](bug-offsets-topic-at-limit.md)
- [The earliest offset of `__consumer_offsets` decreases in a failover](bug-offsets-topic-earliest-offset-decreases.md)
- [One user could use all connections or group memory](bug-one-user-exhausts-broker.md)
- [Repair refused the only copy of a batch](bug-only-copy-refused-after-partial-repair.md)
- [An open transaction blocked reads of earlier records in a compacted partition](bug-open-transaction-blocks-abort-search.md)
- [`transaction abort` did not fence a Java 4.x producer](bug-operator-abort-does-not-fence.md)
- [A reassignment throttled an original replica](bug-original-replica-throttled.md)
- [Slow disks failed brokers and shrank ISRs](bug-overloaded-slow-disks.md)
- [A partly stored retry was acknowledged at wrong offsets (D6)](bug-partial-retry-at-wrong-offsets.md)
- [A compaction pass completed after its log had adopted a lower point](bug-pass-completes-after-point-decreases.md)
- [A pass between two parts of a prefix copy kept superseded records for good](bug-pass-during-prefix-copy.md)
- [A position in a deleted topic survived a migration or a custom assignor's rebalance](bug-position-retained-through-migration.md)
- [`topic alter` deleted dropped records without asking](bug-preview-misses-dropped-records.md)
- [`produce` expired its own backlog](bug-produce-expires-backlog.md)
- [kafka-ts stored the first record of a cluster twice](bug-producer-id-zero.md)
- [A consumer with a pruned epoch was rewound to the unsettled end of a backup](bug-pruned-epoch-taken-for-abandoned.md)
- [A delayed purge behind another request skipped its wait](bug-purge-behind-metadata.md)
- [A purge could hide a forced election from a transaction's commit](bug-purge-hides-forced-election.md)
- [A returning follower copied deleted records to quarantine](bug-quarantine-after-deletion.md)
- [A copy to quarantine filled the disk](bug-quarantine-fills-disk.md)
- [The quarantine commands ignored offline shards](bug-quarantine-ignores-offline-shards.md)
- [`quarantine list` hid a group that had read removed records](bug-quarantine-list-group.md)
- [`quarantine list` hid a tail whose epoch was pruned](bug-quarantine-list-pruned-epoch.md)
- [`quarantine list` omitted the records that uploads had replaced](bug-quarantine-omits-replaced-records.md)
- [An intact WAL file was reported as damaged, depending on the time of day](bug-quarantine-reader-false-damage.md)
- [`quarantine restore` duplicated, omitted, reordered or changed records](bug-quarantine-restore.md)
- [A copy to quarantine that waited for space blocked the registration](bug-quarantine-wait-blocks-registration.md)
- [A disconnect drops a queued LeaveGroup](bug-queued-leave-group-dropped.md)
- [Losing the quorum during a leader move stops writes (open)](bug-quorum-loss-in-leader-move.md)
- [Reconnecting avoided a quota, and the debt had no bound](bug-quota-avoided-by-reconnecting.md)
- [A `read_committed` replay was quadratic](bug-read-committed-replay-is-quadratic.md)
- [Reads stopped when no space was left](bug-reads-stop-without-free-space.md)
- [A reassignment never completed after a brief network partition](bug-reassignment-stalls-after-deferred-removal.md)
- [A rebalance succeeded after its moves were cancelled](bug-rebalance-succeeds-after-cancellation.md)
- [A rebuilding replica of the offsets log lost commits after a forced election](bug-rebuilding-offsets-replica.md)
- [A retry with new timestamps failed although its original was in the bucket (R5)](bug-rebuilt-retry-in-bucket-refused.md)
- [A recovery dropped an acknowledged change that had followed another](bug-recovery-drops-concurrent-change.md)
- [A recovery ended a drain and a `declare-lost`](bug-recovery-drops-drain.md)
- [A recovery dropped a forced election that its controller still had](bug-recovery-drops-forced-election.md)
- [A recovery election excluded the only log with acknowledged records](bug-recovery-excluded-newest-log.md)
- [A recovery adopted old metadata, and empty nodes formed a new cluster](bug-recovery-from-lost-brokers.md)
- [Intact volumes elect no leader after a recovery on empty mount points](bug-recovery-on-unmounted-directories.md)
- [A recovery replaced acknowledged records by abandoned uploads](bug-recovery-replaces-records-by-abandoned-uploads.md)
- [A recovery elected a broker with an old disk](bug-recovery-trusts-old-disk.md)
- [A recreated topic inherited a committed offset](bug-recreated-topic-inherits-commit.md)
- [The refusal after an abort made KafkaJS lose and duplicate records](bug-refusal-after-abort-loses-kafkajs-records.md)
- [The refusal after an abort stopped two kinds of producer for good](bug-refusal-after-abort-stops-producer.md)
- [A refused commit made a member skip records of another topic](bug-refusal-resets-other-topic.md)
- [One partition's refused batch held back other partitions](bug-refused-batch-closes-shared-connection.md)
- [A refused commit made a simulated group miss the 5 s limit](bug-refused-commit-delays-failover.md)
- [A refused commit was partly applied](bug-refused-commit-partly-applied.md)
- [A failover widened a shared regular expression](bug-regex-widened-by-failover.md)
- [A cut link between a coordinator and a leader stalled transactions](bug-relayed-refusal-ignored.md)
- [A protected group released records that another group kept (W6)](bug-release-despite-other-group.md)
- [A broker that was removed during its registration neither served nor stopped](bug-removed-during-registration.md)
- [A renumbered retry was stored twice (D1, D2, D3)](bug-renumbered-retry-stored-twice.md)
- [A repeated admin call reports its own change as a conflict (open)](bug-repeated-admin-call-conflicts-with-itself.md)
- [An AlterConfigs that repeated one resource blocked a broker](bug-repeated-alter-configs-blocks-broker.md)
- [A repeated commit dropped the epoch, so a consumer missed a divergence](bug-repeated-commit-drops-epoch.md)
- [A repeated `quarantine restore` reverted keys of a compacted topic](bug-repeated-restore-reverts-keys.md)
- [Brokers never learned a replaced controller's address](bug-replaced-controller-address.md)
- [Replaced passwords worked again](bug-replaced-passwords.md)
- [A replacement's registration passed for the fencing of a running ISR](bug-replacement-fenced-running-isr.md)
- [A replacement's registration let the old leader state an old high watermark](bug-replacement-registration.md)
- [An acknowledged change was executed again, after a later one](bug-replayed-change.md)
- [One user locked out the others after a failover, or with idle connections](bug-reserve-ends-at-failover.md)
- [A reset truncated a response, and the KafkaJS application crashed](bug-reset-truncates-response.md)
- [A restarted broker with several shards was marked slow](bug-restarted-broker-marked-slow.md)
- [`quarantine restore` succeeded before the records were quarantined](bug-restore-before-truncation.md)
- [A restore changed the end of the backup, and consumers were told too late (partly open)](bug-restore-changes-end-of-backup.md)
- [A restore made a part of a transaction visible](bug-restore-commits-part-of-transaction.md)
- [A restore discarded the only copy of an object that the bucket had lost](bug-restore-discards-only-copy-of-lost-object.md)
- [Controllers with restore markers wait for an emptied broker](bug-restore-marker-delays-activation.md)
- [A restore moved offsets below a stored position](bug-restore-moves-offsets-back.md)
- [`--include-uncertain` restores records that were deleted before an election on 0.1.0 (open)](bug-restore-of-deleted-records.md)
- [A consumer skips records after the restore of a newer backup](bug-restore-of-newer-backup-skips-records.md)
- [`quarantine restore` omitted a transaction that followed one with an unknown outcome](bug-restore-omits-transaction-after-unknown-outcome.md)
- [`quarantine restore` overwrote a key that was updated while it ran](bug-restore-overwrites-concurrent-update.md)
- [A restored cluster used offsets again](bug-restore-reuses-offsets.md)
- [`quarantine restore` skipped a committed transaction whose marker followed the election](bug-restore-skips-committed-transaction.md)
- [A restore gives up records that only some replicas had not dropped (open)](bug-restore-starts-at-highest-local-start.md)
- [A broker that was restored to before a move between shards kept a partition offline](bug-restored-broker-before-shard-move.md)
- [Restored controllers acted](bug-restored-controllers-act.md)
- [A replica with a damaged, restored extent joined the ISR](bug-restored-extent-unverified.md)
- [A restored member made the leader cut acknowledged records](bug-restored-member-as-evidence.md)
- [A restored replica joined the ISR without its records](bug-restored-replica-in-sync-too-early.md)
- [Retention stops after one of two clocks was ahead](bug-retention-after-clock-error.md)
- [Retention stopped after a jump of all clocks was corrected](bug-retention-after-corrected-jump.md)
- [A truncation after a repair overstated a log's size (L24)](bug-retention-bytes-after-repair.md)
- [`retention.bytes` counted uncommitted batches](bug-retention-bytes-uncommitted.md)
- [`retention.bytes=0` deleted the last batch](bug-retention-bytes-zero.md)
- [After all producer snapshots were lost, a retry was stored twice (D7)](bug-retry-after-lost-producer-snapshots.md)
- [A clock jump let a renumbered retry be stored twice](bug-retry-duplicated-after-clock-jump.md)
- [A transaction's batch was stored twice after its first batch had expired](bug-retry-of-deleted-transactional-batch.md)
- [kafka-ts 1.4.0 and KafkaJS resend stored records as new ones (open)](bug-retry-under-new-identity.md)
- [Leadership returned to an end of a cut link](bug-return-over-cut-link.md)
- [New records under a deleted batch's sequence were dropped or refused (D4)](bug-reused-sequence-of-deleted-batch.md)
- [Open transactions made each new leader fail in turn](bug-review-fails-each-new-leader.md)
- [The doubled revival delay stalled a flaky network](bug-revival-delay-stalls-flaky-network.md)
- [A rollback after a failed finalization left no active controller](bug-rollback-after-failed-finalization.md)
- [sarama's commits were refused for leader epoch 0](bug-sarama-commits-refused-for-epoch-zero.md)
- [sarama stored a stale epoch, and a reset kept it](bug-sarama-commits-stale-epoch.md)
- [A saturated link shrank ISRs](bug-saturated-link-shrinks-isr.md)
- [KafkaJS's second late TxnOffsetCommit passed for the retry of its first (partly open)](bug-second-late-offset-commit.md)
- [A second restore repeated epochs and producer IDs](bug-second-restore-repeats-epochs.md)
- [`add-broker` left a secure local cluster unable to start](bug-secure-add-broker.md)
- [A segment of another replica made consumers skip records](bug-segment-of-another-replica.md)
- [One refused record blocked a transactional producer on its partition](bug-sequence-gap-outlasts-transaction.md)
- [A change with two values of one setting applied the last](bug-setting-with-two-values.md)
- [One wrong clock expired records if two replicas shared its host](bug-shared-host-clock.md)
- [Metadata dropped a failed broker at once](bug-shrinking-broker-list.md)
- [Operator commands waited 20 s for each bootstrap server that was off](bug-silent-bootstrap-server.md)
- [The simulator gave up a forced election that was refused](bug-simulated-election-not-repeated.md)
- [Simultaneous commits of wide transactions stalled all brokers](bug-simultaneous-commits-stall-brokers.md)
- [A failed query was reported as no slow broker](bug-slow-brokers-hidden-by-failed-query.md)
- [Two faults beside a shedding broker](bug-slow-follower-beside-shedding-broker.md)
- [A slow follower never joined the ISR under load](bug-slow-follower-never-joins.md)
- [A second slow period kept a healthy broker out of all ISRs for a minute](bug-slow-mark-after-separate-incident.md)
- [A deferred revocation fenced a slow KIP-848 member](bug-slow-member-fenced-by-deferred-revocation.md)
- [Slow readers of large batches delayed fast ones](bug-slow-readers-delay-fast-ones.md)
- [A slow replay downloaded each record five times](bug-slow-replay-downloads-repeatedly.md)
- [Slow syncs on all controllers prevented an election](bug-slow-syncs-prevent-election.md)
- [Small deleted topics delayed the purge of a large one](bug-small-deleted-topics-delay-purge.md)
- [After a pause, a TLS broker leaked connections and spun](bug-spin-after-pause.md)
- [A stale extent replaced new batches after a restore](bug-stale-extent-after-restore.md)
- [A replaced leader answered Fetch during its last confirmation (W1, W3)](bug-stale-reads-within-confirmation.md)
- [Stalled controller disks delayed consumers of healthy topics](bug-stalled-controllers-delay-consumers.md)
- [`cluster start` succeeded while a partition refused writes](bug-start-ignores-min-isr.md)
- [A refused commit stored offset 0 below the log start](bug-start-offset-below-log-start.md)
- [Intact disks elected no leader after one start on unmounted directories](bug-start-on-unmounted-directory.md)
- [A static classic member's restart left partitions unassigned](bug-static-member-inherits-outdated-assignment.md)
- [A KIP-848 member kept a regular expression that it did not use](bug-static-member-inherits-regex.md)
- [A static member that missed a rebalance kept its position in a deleted topic](bug-static-member-misses-rebalance-after-recreation.md)
- [Disks that their proof files showed to be old were elected](bug-store-behind-proof-elected.md)
- [Kafka Streams charged records twice after a restore](bug-streams-state-outlives-restore.md)
- [`kcat -o -N` is refused in the gap of a recovery (open)](bug-tail-seek-refused-in-restore-gap.md)
- [Lookups by time in hundreds of partitions always failed](bug-time-lookup-in-bucket-times-out.md)
- [A lookup by time of a local record needed the bucket](bug-time-lookup-of-local-record-needs-bucket.md)
- [A lookup by time on a hung disk stalled a consumer for 30 s](bug-time-lookup-on-hung-disk.md)
- [A timer from before two migrations expelled a live member](bug-timer-survives-migration.md)
- [`cluster top` stalled in an outage, and then showed no groups](bug-top-stalls-in-outage.md)
- [`topic delete` promised an undeletion that an earlier controller does not offer](bug-topic-delete-during-upgrade.md)
- [Topic deletions blocked all group coordinators](bug-topic-deletions-block-coordinators.md)
- [A trailing comment became part of a rack's name](bug-trailing-comment-in-rack.md)
- [`transaction commit` also committed an aborted transaction](bug-transaction-command-ends-several-transactions.md)
- [A transaction committed after its first records were deleted (L8)](bug-transaction-commits-without-deleted-records.md)
- [A transaction committed without a refused batch](bug-transaction-commits-without-refused-batch.md)
- [A transaction stayed open after a restore with `--ignore-uploads`](bug-transaction-open-after-ignored-uploads.md)
- [A transaction was aborted in the log and committed in the bucket](bug-transaction-outcome-differs-between-tiers.md)
- [`transaction list` and `transaction abort` missed a transaction with only offsets](bug-transaction-with-only-offsets-not-listed.md)
- [A transactional ID waited for a deleted topic](bug-transactional-id-blocked-by-hidden-topic.md)
- [A partition refused a Java producer after 1,024 transactions without it](bug-transactional-producer-refused-after-1024-epochs.md)
- [A burst of read errors at start-up discarded the WAL](bug-transient-read-errors-at-start.md)
- [Commands exited with 0 after a failed write](bug-truncated-output.md)
- [Two logs flagged as lost keep a partition offline after a recovery (open)](bug-two-lost-logs-after-recovery.md)
- [Two replicas on offline shards were never rebuilt](bug-two-offline-shards-never-rebuilt.md)
- [An undeletion gave a KIP-848 partition a second owner](bug-two-owners-after-undeletion.md)
- [Two uncommitted tails looked like a lost forced election](bug-two-tails-look-like-a-forced-election.md)
- [A KIP-848 partition had two owners](bug-unacknowledged-partition-released.md)
- [An unassigned replica ended its broker if its log start was inside a batch](bug-unassigned-replica-log-start.md)
- [An unassigned replica deletes a removed tail without quarantine](bug-unassigned-tail-without-lineage.md)
- [`--include-uncertain` counted an unrestored record as retried](bug-uncertain-record-counted-as-retried.md)
- [Unclean elections discarded more than the operator had asked for (L13, L14)](bug-unclean-election-discards-needlessly.md)
- [A revocation succeeded while a broker still granted the access](bug-unconfirmed-revocation.md)
- [Two undecidable retries were guessed instead of refused (U1, U4)](bug-undecidable-retries-were-guessed.md)
- [An undeletion gave a group offsets that it had never committed](bug-undeletion-invents-offsets.md)
- [Three commands needed undocumented permissions](bug-undocumented-permissions.md)
- [A deleted predecessor counted as skipped sequences](bug-unlisted-predecessor-taken-for-gap.md)
- [The deadline for an unreadable offsets log survived its repair](bug-unreadable-log-deadline-survives-repair.md)
- [Expiries of earlier releases were missing from the metadata](bug-unrecorded-log-start.md)
- [`remote.storage.enable` was accepted with a bucket on which tiering cannot work](bug-unsuitable-bucket-accepted.md)
- [Small frames with thousands of entries stalled a broker](bug-unweighed-small-frames.md)
- [Each upload copied its batches on the state thread](bug-upload-copies-whole-object.md)
- [A transaction whose first record was deleted did not follow its uploaded commit](bug-uploaded-commit-after-deleted-first-record.md)
- [Replicas disagreed on a transaction's outcome after a forced election](bug-uploaded-state-omits-transactions.md)
- [Valid records were refused in a new producer epoch (N7)](bug-valid-records-refused-in-new-epoch.md)
- [`cluster verify` called an empty replica identical](bug-verify-ignores-lagging-replica.md)
- [`cluster verify` compared caches instead of files](bug-verify-read-the-cache.md)
- [The release had the version number of its predecessor](bug-version-number.md)
- [Batches that waited for a coordinator stalled other producers](bug-waiting-batches-stall-other-producers.md)
- [Waiting large batches stalled other partitions](bug-waiting-large-batches-hold-credit.md)
- [A deleted WAL file returned with holes](bug-wal-file-recreated-with-holes.md)
- [The watchdog kept every closed connection](bug-watchdog-keeps-connections.md)
- [A cut-off ISR acknowledged writes after its topic was recreated, or an election forced](bug-writes-to-unfenced-isr.md)
