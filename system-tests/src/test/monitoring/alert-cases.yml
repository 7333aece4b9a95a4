# Cases for "promtool test rules", which AlertRuleTest runs.
rule_files: [../../../../config/monitoring/alerts.yml]
tests:
  - name: a restarted controller counts a loss before its first scrape
    interval: 1m
    input_series:
      - {series: 'epochlog_controller_disk_losses_total{job="epochlog", instance="a"}', values: 1+0x130}
      - {series: 'epochlog_uptime_seconds{job="epochlog", instance="a"}', values: 0+60x119 0+60x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="EpochlogDiskDataLost"})', eval_time: 110m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="EpochlogDiskDataLost"})', eval_time: 125m, exp_samples: [{value: 1}]}
  - name: only the group whose topic was not recreated is behind
    interval: 1m
    input_series:
      - {series: 'epochlog_partition_high_watermark{job="epochlog", topic="recreated", partition="0"}', values: 100+0x9 5+0x10}
      - {series: 'epochlog_group_committed_offset{job="epochlog", group="a", topic="recreated", partition="0"}', values: 100+0x9 5+0x10}
      - {series: 'epochlog_partition_high_watermark{job="epochlog", topic="kept", partition="0"}', values: 100+0x20}
      - {series: 'epochlog_group_committed_offset{job="epochlog", group="b", topic="kept", partition="0"}', values: 5+0x20}
    promql_expr_test:
      - expr: 'count by (group) (ALERTS{alertname="EpochlogGroupBehind"})'
        eval_time: 13m
        exp_samples: [{labels: '{group="b"}', value: 1}]
