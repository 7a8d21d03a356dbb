# promtool test rules rules_test.yml
rule_files: [rules.yml]
tests:
  - name: a healthy cluster, with a failover and a restart, raises nothing
    interval: 1m
    input_series:
      - {series: 'quarry_leader{job="quarry", instance="s1"}', values: 1x10 0x20}
      - {series: 'quarry_leader{job="quarry", instance="s2"}', values: 0x11 1x19}
      - {series: 'quarry_nodes{job="quarry", kind="cache", state="down"}', values: 0x5 1x4 0x20}
      - {series: 'quarry_nodes{job="quarry", kind="builder", state="down"}', values: 7x30}
      - {series: 'quarry_build_added_wait_seconds_bucket{job="quarry", size="small", le="2"}', values: 0+95x30}
      - {series: 'quarry_build_added_wait_seconds_count{job="quarry", size="small"}', values: 0+100x30}
      - {series: 'quarry_build_added_wait_seconds_count{job="quarry", size="large"}', values: 0+100x30}
      - {series: 'quarry_queue_age_seconds{job="quarry"}', values: 200x30}
      - {series: 'quarry_conflicts_total{job="quarry"}', values: 5x10 0x20}
      - {series: 'quarry_builds_total{job="quarry", result="failed"}', values: 0+9x30}
      - {series: 'quarry_disk_available_bytes{instance="c1"}', values: 20x30}
      - {series: 'quarry_disk_size_bytes{instance="c1"}', values: 100x30}
      - {series: 'up{job="other"}', values: 0x30}
      - {series: 'quarry_certificate_expiry_timestamp_seconds{instance="c1"}', values: 2000000x30}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: a few slow builds at night raise nothing
    interval: 1m
    input_series:
      - {series: 'quarry_build_added_wait_seconds_bucket{job="quarry", size="small", le="2"}', values: 0x30}
      - {series: 'quarry_build_added_wait_seconds_count{job="quarry", size="small"}', values: 0+1x30}
    alert_rule_test:
      - {alertname: QuarryAddedWait, eval_time: 30m, exp_alerts: []}

  - name: no scheduler answers at all
    alert_rule_test:
      - alertname: QuarryNoLeader
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No scheduler leads, so no build is accepted or makes progress."}

  - name: one of two clusters loses all its schedulers
    interval: 1m
    input_series:
      - {series: 'quarry_leader{job="quarry-east", instance="s1"}', values: 1x10}
      - {series: 'up{job="quarry-east", instance="s1"}', values: 1x10}
      - {series: 'quarry_leader{job="quarry-west", instance="s2"}', values: 1x3 stale}
      - {series: 'up{job="quarry-west", instance="s2"}', values: 1x3 0x6}
    alert_rule_test:
      - alertname: QuarryNoLeader
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: quarry-west}
            exp_annotations: {summary: "No scheduler leads, so no build is accepted or makes progress."}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'quarry_leader{job="quarry", instance="s1"}', values: 0x30}
      - {series: 'quarry_nodes{job="quarry", kind="cache", state="down"}', values: 1x24 0x5}
      - {series: 'quarry_nodes{job="quarry", kind="cache", state="unsynced"}', values: 0x24 1x5}
      - {series: 'quarry_build_added_wait_seconds_bucket{job="quarry", size="small", le="2.0"}', values: 0+50x30}
      - {series: 'quarry_build_added_wait_seconds_count{job="quarry", size="small"}', values: 0+100x30}
      - {series: 'quarry_queue_age_seconds{job="quarry"}', values: 0+60x30}
      - {series: 'quarry_conflicts_total{job="quarry"}', values: 0x20 1x10}
      - {series: 'quarry_builds_total{job="quarry", result="farm_failed"}', values: 0+1x30}
      - {series: 'quarry_disk_available_bytes{instance="c1"}', values: 10x30}
      - {series: 'quarry_disk_size_bytes{instance="c1"}', values: 100x30}
      - {series: 'quarry_ledger_forks{job="quarry", instance="s1"}', values: 0x20 1x10}
      - {series: 'quarry_cache_full{instance="c1"}', values: 1x30}
      - {series: 'up{job="quarry", instance="b1"}', values: 0x30}
      - {series: 'quarry_ready{job="quarry", instance="b2"}', values: 0x30}
      - {series: 'quarry_certificate_expiry_timestamp_seconds{instance="c1"}', values: 86400x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="QuarryNoLeader"}', value: 1}
          - {labels: '{alertname="QuarryLedgerForked"}', value: 1}
          - {labels: '{alertname="QuarryTooFewCopies"}', value: 1}
          - {labels: '{alertname="QuarryAddedWait"}', value: 1}
          - {labels: '{alertname="QuarryQueueAge"}', value: 1}
          - {labels: '{alertname="QuarryConflicts"}', value: 1}
          - {labels: '{alertname="QuarryBuildsFailedByFarm"}', value: 1}
          - {labels: '{alertname="QuarryDiskLow"}', value: 1}
          - {labels: '{alertname="QuarryCacheFull"}', value: 1}
          - {labels: '{alertname="QuarryNodeNotReady"}', value: 2}
          - {labels: '{alertname="QuarryCertificateExpiry"}', value: 1}
