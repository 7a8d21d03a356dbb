# Prometheus alert rules for Quarry. docs/runbook.md has a section for each.
# Scrape each cluster as one job, whose name starts with "quarry".
groups:
  - name: quarry
    rules:
      - alert: QuarryNoLeader
        expr: |
          max by (job) (quarry_leader or 0 * up{job=~"quarry.*"}) == 0
          or absent(quarry_leader or up{job=~"quarry.*"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No scheduler leads, so no build is accepted or makes progress.

      - alert: QuarryLedgerForked
        expr: sum by (job) (quarry_ledger_forks) > 0
        labels: {severity: critical}
        annotations:
          summary: Two histories of the ledger have met, so accepted builds may be missing from the one that went on.

      - alert: QuarryTooFewCopies
        expr: sum by (job, kind) (quarry_nodes{kind=~"cache|scheduler", state!="synced"}) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Down or behind: {{ $value }} of the {{ $labels.kind }} nodes. What they should hold has fewer copies."

      # A share, not a quantile, which would be interpolated between buckets. Prometheus 3 spells the bound "2.0".
      - alert: QuarryAddedWait
        expr: |
          1 - sum by (job) (increase(quarry_build_added_wait_seconds_bucket{size="small", le=~"2(\\.0)?"}[10m]))
            / (sum by (job) (increase(quarry_build_added_wait_seconds_count{size="small"}[10m])) >= 20)
          > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of small builds take over 2 s longer than their steps do."

      - alert: QuarryQueueAge
        expr: max by (job) (quarry_queue_age_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A step has waited {{ $value | humanizeDuration }} for a builder."

      - alert: QuarryConflicts
        expr: sum by (job) (increase(quarry_conflicts_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: A step gave another result than the trace holds.

      - alert: QuarryBuildsFailedByFarm
        expr: sum by (job) (increase(quarry_builds_total{result="farm_failed"}[15m])) >= 3
        labels: {severity: warning}
        annotations:
          summary: Builds fail with builder_lost, cache_unavailable or no_builder.

      - alert: QuarryDiskLow
        expr: quarry_disk_available_bytes / quarry_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."

      - alert: QuarryCacheFull
        expr: quarry_cache_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room for new builds."

      - alert: QuarryNodeNotReady
        expr: up{job=~"quarry.*"} == 0 or quarry_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or cannot do its work."

      - alert: QuarryCertificateExpiry
        expr: quarry_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
