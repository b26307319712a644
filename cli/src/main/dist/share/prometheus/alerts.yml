# Alert rules for one wex cluster, scraped as the job "wex". docs/runbook.md says what to do about each alert.
# A dead node's series disappear. So an outage is a group that the survivors list in wex_configured_nodes, unless one of
# its nodes shows that it works.
groups:
  - name: wex-nodes
    rules:
      - alert: WexClusterUnreachable
        expr: absent(up{job="wex"} == 1)
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "No node answers, or Prometheus has discovered none"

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

      - alert: WexHistoryIncomplete
        expr: min by (node) (wex_has_history) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} lacks part of the day's logs"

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

      - alert: WexBackgroundWorkFailing
        expr: sum by (node, task) (increase(wex_background_failures_total[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "The background {{ $labels.task }} of {{ $labels.node }} has failed in the last 5 minutes"

      - alert: WexCertificateExpiresSoon
        expr: min by (service) (wex_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A TLS certificate of the {{ $labels.service }} service expires within 14 days"

  - name: wex-partitions
    rules:
      - alert: WexPartitionWithoutPrimary
        expr: >
          max by (partition) (label_replace(wex_configured_nodes{group_kind="replica"}, "partition", "$1", "group", "(.*)"))
          unless on (partition) wex_journal_copies{kind="replica"} >= 2
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "Partition {{ $labels.partition }} has no primary with a backup, so its symbols do not trade"

      - alert: WexFixShardWithoutPrimary
        expr: >
          max by (partition) (label_replace(wex_configured_nodes{group_kind="fix-gateway"}, "partition", "$1", "group", "(.*)"))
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

      - alert: WexReferenceDataDiffers
        expr: max by (partition) (wex_reference_data_differences) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The matcher of partition {{ $labels.partition }} differs from the cluster's files in {{ $value }} items"

      - alert: WexFrequentElections
        expr: round(sum by (kind, partition) (increase(wex_failovers_total[10m]))) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.kind }} set {{ $labels.partition }} had {{ $value }} failovers in 10 minutes"

  - name: wex-orders
    rules:
      # A gateway that lacks one partition is not ready, but still serves the others.
      - alert: WexNoGateway
        expr: absent(wex_member_connections unless on (node) wex_draining == 1)
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "No gateway accepts members, so nobody can trade or cancel"

      - alert: WexBusyReplies
        expr: sum by (partition) (rate(wex_busy_replies_total[1m])) / sum by (partition) (rate(wex_answers_total[1m])) > 0.01
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Partition {{ $labels.partition }} answers {{ $value | humanizePercentage }} of requests with busy"

      - alert: WexMissedDeadlines
        expr: rate(wex_missed_deadlines_total[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Orders keep missing their deadline at {{ $labels.node }}: a link, a disk or a machine is too slow for transit_allowance_ms"

      - alert: WexSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (node, le) (rate(wex_stage_latency_seconds_bucket{stage="order"}[1m]))) > 0.05
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The members of {{ $labels.node }} wait more than 50 ms at p99 for an answer"

  - name: wex-feeds
    rules:
      - alert: WexPartitionWithoutPublisher
        expr: >
          max by (partition) (label_replace(wex_configured_nodes{group_kind="publisher"}, "partition", "$1", "group", "(.*)"))
          unless on (partition) (wex_ready{kind="publisher"} == 1 and ignoring (role) wex_role{role="up"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Partition {{ $labels.partition }} has no current publisher, so its books are stale"

      - alert: WexRelayTierDown
        expr: >
          max by (tier) (label_replace(wex_configured_nodes{group_kind="relay"}, "tier", "$1", "group", "(.*)"))
          unless on (tier) (wex_feed_connections{kind="relay"} unless on (node) wex_draining == 1)
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "No relay of tier {{ $labels.tier }} accepts connections, so subscribers get no books"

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

      - alert: WexMoldChannelDown
        expr: max by (node, request_port) (wex_mold_channel_ready) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The MoldUDP64 channel at port {{ $labels.request_port }} of {{ $labels.node }} has no publisher"
