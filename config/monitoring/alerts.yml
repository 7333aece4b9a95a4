# Prometheus alert rules. Each expression ends with its threshold; MonitoringTest relies on that.
# increase() misses what a process counts before its first scrape, so the hourly rules also read the counters of young processes.
groups:
  - name: epochlog
    rules:
      - alert: EpochlogNodeDown
        expr: up{job=~"epochlog.*"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer scrapes.'
      - alert: EpochlogNodeNotReady
        expr: (epochlog_ready or on (job, instance) 0 * epochlog_node) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is recovering, is catching up after its start, or cannot append.'
      - alert: EpochlogNoActiveController
        expr: (sum by (job) (epochlog_controller_active) or 0 * count by (job) (up{job=~"epochlog.*"})) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: 'No controller is active, so a failed leader cannot be replaced.'
      - alert: EpochlogControllerFailed
        expr: max by (job) (epochlog_raft_failed_peers * epochlog_controller_active) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'A controller is not in the quorum. Elections stop if most controllers fail.'
      - alert: EpochlogPartitionsOffline
        expr: max by (job) (epochlog_controller_offline_partitions * epochlog_controller_active) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} partitions have no leader. epochlog cluster health names them.'
      - alert: EpochlogPartitionsBelowMinIsr
        expr: sum by (job) (epochlog_under_min_isr_partitions) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} partitions refuse writes because too few replicas are in sync.'
      - alert: EpochlogPartitionsUnderReplicated
        expr: sum by (job) (epochlog_under_replicated_partitions) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} partitions have a replica that is not in sync.'
      - alert: EpochlogBrokerSlow
        expr: max by (job) (epochlog_controller_slow_brokers) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} brokers are much slower than their peers, and have left their in-sync sets.'
      - alert: EpochlogWatchdogInactive
        expr: epochlog_watchdog_active == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'If {{ $labels.instance }} freezes, its clients wait for their request timeout. Its log has the cause.'
      - alert: EpochlogReplicaStopped
        expr: epochlog_stopped_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} stopped {{ $value }} replicas whose leader contradicts committed records, or whose log is on the wrong shard.'
      - alert: EpochlogShardOffline
        expr: epochlog_offline_shards > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} runs without {{ $value }} shards, whose disk was unusable at its start.'
      - alert: EpochlogFilesDeleted
        expr: (epochlog_storage_restored_files_total > 0 and epochlog_uptime_seconds < 3600 or increase(epochlog_storage_restored_files_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: 'Another program deleted files of {{ $labels.instance }}, whose log names them.'
      - alert: EpochlogClockSkew
        expr: abs(epochlog_clock_skew_milliseconds) > 10000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'The clock of {{ $labels.instance }} is off by {{ $value }} ms. A second wrong clock can expire records early.'
      - alert: EpochlogForcedElection
        expr: sum by (job) (epochlog_controller_forced_elections_total > 0 and epochlog_uptime_seconds < 3600 or increase(epochlog_controller_forced_elections_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: 'An operator forced an election. Acknowledged records may have moved to quarantine files.'
      - alert: EpochlogDiskDataLost
        expr: sum by (job) (epochlog_controller_disk_losses_total > 0 and epochlog_uptime_seconds < 3600 or increase(epochlog_controller_disk_losses_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: 'A broker registered with an empty, damaged or old disk.'
      - alert: EpochlogDamageFound
        expr: (epochlog_storage_damage_detections_total > 0 and epochlog_uptime_seconds < 3600 or increase(epochlog_storage_damage_detections_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} found damaged data, which it repairs from other replicas. Check its disk.'
      - alert: EpochlogDamageUnrepaired
        expr: epochlog_storage_damaged_ranges > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} cannot repair {{ $value }} damaged ranges. Its log names them.'
      - alert: EpochlogScrubOverdue
        # Twice storage.scrub.interval.ms, because a short pass can precede one that takes the whole interval.
        expr: epochlog_storage_scrub_last_pass_age_seconds / epochlog_storage_scrub_interval_seconds > 2
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has not completed a scrub pass for {{ $value | printf "%.1f" }} times its interval.'
      - alert: EpochlogScrubStalled
        # A running pass reads at least 1 MB/s. Between passes the progress is 100.
        expr: increase(epochlog_storage_scrub_bytes_total[15m]) + (epochlog_storage_scrub_progress_percent == bool 100) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'The scrub of {{ $labels.instance }} has made no progress for an hour.'
      - alert: EpochlogFrequentBrokerFailures
        expr: sum by (job) (increase(epochlog_controller_broker_failures_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: 'More than five broker failures caused elections within 15 minutes.'
      - alert: EpochlogDiskSpaceLow
        expr: epochlog_disk_usable_bytes / epochlog_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left.'
      - alert: EpochlogDiskFillingUp
        expr: epochlog_disk_usable_bytes / clamp_min(-deriv(epochlog_disk_usable_bytes[1h]), 1) < 172800
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The disk of {{ $labels.instance }} is full in {{ $value | humanizeDuration }}. Check retention, and the lag of protected groups.'
      - alert: EpochlogUploadsBehind
        expr: epochlog_tiering_upload_age_seconds > 1800
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has not uploaded a record that is {{ $value | humanizeDuration }} old. Its log names the cause.'
      - alert: EpochlogRecordsExpiredUnread
        expr: (epochlog_group_expired_unread_records > 0 or increase(epochlog_kafka_expired_positions_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: 'Records were deleted before a consumer read them. The log of {{ $labels.instance }} names the group or client.'
      - alert: EpochlogDiskFull
        expr: epochlog_storage_disk_full > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} refuses writes for lack of disk space.'
      - alert: EpochlogCertificateExpiring
        expr: (epochlog_certificate_expiry_timestamp_seconds - time()) / 86400 < 30
        labels: {severity: warning}
        annotations:
          summary: 'A certificate of {{ $labels.instance }} expires in {{ $value | printf "%.0f" }} days. Replace its file.'
      - alert: EpochlogCertificateReloadFailing
        expr: epochlog_certificate_reload_failing > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} still uses its previous certificates, and would not restart. Its log names the invalid file.'
      - alert: EpochlogSlowFsync
        expr: |-
          histogram_quantile(0.99, sum by (job, instance, le) (rate(epochlog_storage_wal_commit_seconds_bucket[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The p99 of fsync on {{ $labels.instance }} is {{ $value | humanizeDuration }}.'
      - alert: EpochlogSlowProduce
        expr: |-
          histogram_quantile(0.99, sum by (job, instance, le) (rate(epochlog_kafka_produce_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The p99 of Produce requests on {{ $labels.instance }} is {{ $value | humanizeDuration }}.'
      - alert: EpochlogEventLoopStalls
        expr: increase(epochlog_event_loop_stalls_total[5m]) > 10
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} stalls repeatedly for 100 ms or more. Check its CPU and garbage collection.'
      - alert: EpochlogProducerRefused
        expr: increase(epochlog_kafka_non_idempotent_batches_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} refuses a producer without enable.idempotence=true. Its log names the client.'
      - alert: EpochlogProducerReusesSequences
        expr: (epochlog_kafka_reused_sequences_total > 0 and epochlog_uptime_seconds < 3600 or increase(epochlog_kafka_reused_sequences_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: 'A producer reuses sequences and can lose records. The log of {{ $labels.instance }} names it; sarama needs 1.62.0.'
      - alert: EpochlogUnknownCommittedEpoch
        expr: (epochlog_kafka_unknown_committed_epochs_total > 0 and epochlog_uptime_seconds < 3600 or increase(epochlog_kafka_unknown_committed_epochs_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: 'A group cannot resume from a leader epoch that its partition has not reached. The log of {{ $labels.instance }} names the group.'
      - alert: EpochlogSomeGroupBehind
        expr: epochlog_group_overdue_records > 0
        labels: {severity: warning}
        annotations:
          summary: 'A group has not committed records that are over 5 minutes old. The log of {{ $labels.instance }} names it.'
      - alert: EpochlogGroupMemoryHigh
        expr: epochlog_group_memory_used_percent{limit="offsets"} > 65 or epochlog_group_memory_used_percent{limit="members"} > 40
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} uses {{ $value }}% of group.{{ $labels.limit }}.max.bytes, and will soon refuse new groups.'
      - alert: EpochlogGroupBehind
        expr: |-
          sum by (job, group, topic) (clamp_min(
            (max by (job, topic, partition) (epochlog_partition_high_watermark offset 5m)
              unless max by (job, topic, partition) (epochlog_partition_high_watermark offset 5m)
              > max by (job, topic, partition) (epochlog_partition_high_watermark))
            - on (job, topic, partition) group_right ()
            max by (job, group, topic, partition) (epochlog_group_committed_offset), 0)) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'Group {{ $labels.group | printf "%q" }} has not committed {{ $value }} records of {{ $labels.topic }} that are over 5 minutes old.'
