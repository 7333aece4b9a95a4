# Input of `promtool test rules`. The scrub interval is one hour, except on the broker "idle".
rule_files: [../../../../config/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'epochlog_storage_scrub_bytes_total{instance="running"}', values: 0+1000x130}
      - {series: 'epochlog_storage_scrub_progress_percent{instance="running"}', values: 40x130}
      - {series: 'epochlog_storage_damage_detections_total{instance="running"}', values: 0x100 1x30}
      - {series: 'epochlog_storage_damaged_ranges{instance="running"}', values: 0x100 1x30}
      - {series: 'epochlog_storage_scrub_bytes_total{instance="stalled"}', values: 1000x130}
      - {series: 'epochlog_storage_scrub_progress_percent{instance="stalled"}', values: 40x130}
      - {series: 'epochlog_storage_scrub_last_pass_age_seconds{instance="stalled"}', values: 0+60x130}
      - {series: 'epochlog_storage_scrub_interval_seconds{instance="stalled"}', values: 3600x130}
      - {series: 'epochlog_storage_scrub_bytes_total{instance="idle"}', values: 1000x130}
      - {series: 'epochlog_storage_scrub_progress_percent{instance="idle"}', values: 100x130}
      - {series: 'epochlog_storage_scrub_last_pass_age_seconds{instance="idle"}', values: 3000000+60x130}
      - {series: 'epochlog_storage_scrub_interval_seconds{instance="idle"}', values: 5184000x130}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", alertname=~"Epochlog(Scrub|Damage).*"})
        eval_time: 50m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", alertname=~"Epochlog(Scrub|Damage).*"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="EpochlogScrubStalled", instance="stalled"}', value: 1}
          - {labels: '{alertname="EpochlogScrubOverdue", instance="stalled"}', value: 1}
          - {labels: '{alertname="EpochlogDamageFound", instance="running"}', value: 1}
          - {labels: '{alertname="EpochlogDamageUnrepaired", instance="running"}', value: 1}
