# Alert rules for one wex cluster, scraped as the job "wex". docs/runbook.md says what to do about each alert.
groups:
  - name: wex-nodes
    rules:
      - alert: WexNodeDown
        expr: up{job="wex"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: WexNodeNotReady
        expr: min by (node) (wex_ready) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} runs, but is not ready"

      - alert: WexDiskSpaceLow
        expr: min by (node) (wex_disk_free_bytes{kind!~"gateway|relay"} / wex_disk_size_bytes) < 0.1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanizePercentage }} of its disk free"

      - alert: WexDiskFullSoon
        expr: min by (node) (predict_linear(wex_disk_free_bytes{kind!~"gateway|relay"}[5m], 1800)) < 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} will fill its disk within 30 minutes at the current rate"

      - alert: WexCertificateExpiresSoon
        expr: min by (service) (wex_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A TLS certificate of the {{ $labels.service }} service expires within 14 days"

  - name: wex-partitions
    rules:
      # Gateways label wex_inputs_total with every partition, so this also fires when all three replicas are down.
      - alert: WexPartitionWithoutPrimary
        expr: >
          count by (partition) (wex_inputs_total or wex_role{kind="replica"})
          unless on (partition) wex_journal_copies{kind="replica"} >= 2
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Partition {{ $labels.partition }} has no primary with a backup, so its symbols do not trade"

      - alert: WexFixShardWithoutPrimary
        expr: >
          count by (partition) (last_over_time(wex_role{kind="fix-gateway"}[1h]))
          unless on (partition) wex_journal_copies{kind="fix-gateway"} >= 2
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "FIX shard {{ $labels.partition }} has no primary with a backup, so its sessions cannot trade"

      - alert: WexJournalCopyMissing
        expr: max by (kind, partition) (wex_journal_copies) == 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.kind }} set {{ $labels.partition }} has 2 of 3 copies; another failure stops it"

      - alert: WexBackupLagging
        expr: max by (kind, partition, backup) (wex_backup_lag_bytes) > 16e6
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Backup {{ $labels.backup }} of {{ $labels.kind }} set {{ $labels.partition }} lags by {{ $value | humanize }}B"

      # A rolling restart hands over up to three times.
      - alert: WexFrequentElections
        expr: max by (kind, partition) (wex_epoch) - max by (kind, partition) (wex_epoch offset 10m) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.kind }} set {{ $labels.partition }} had {{ $value }} elections in 10 minutes"

  - name: wex-orders
    rules:
      - alert: WexBusyReplies
        expr: >
          sum by (partition) (rate(wex_busy_replies_total[1m]))
          / sum by (partition) (rate(wex_busy_replies_total[1m]) + rate(wex_inputs_total[1m])) > 0.01
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Partition {{ $labels.partition }} answers {{ $value | humanizePercentage }} of requests with busy"

      - alert: WexSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (node, le) (rate(wex_stage_latency_seconds_bucket{stage="partition"}[1m]))) > 0.05
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Partitions take more than 50 ms at p99 to save the inputs of {{ $labels.node }}"

  - name: wex-feeds
    rules:
      - alert: WexPartitionWithoutPublisher
        expr: count by (partition) (wex_role{kind="replica"}) unless on (partition) wex_ready{kind="publisher"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Partition {{ $labels.partition }} has no current publisher, so its books are stale"

      - alert: WexFeedStale
        expr: histogram_quantile(0.99, sum by (node, le) (rate(wex_stage_latency_seconds_bucket{stage="feed"}[1m]))) > 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Events take more than 500 ms at p99 to reach {{ $labels.node }}"

      - alert: WexRelayNearlyFull
        expr: max by (node) (wex_feed_connections / wex_feed_max_connections) > 0.8
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is at {{ $value | humanizePercentage }} of its connection limit"
