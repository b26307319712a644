# For "promtool test rules". Each test has one node or partition that must raise the alert, and one that must not.
# These tests cover thresholds and messages. AlertsIT checks that real nodes export every input series with these labels.
rule_files:
  - ../../main/dist/share/prometheus/alerts.yml
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="wex", instance="relay-1-0"}', values: '0x20' }
      - { series: 'up{job="wex", instance="relay-1-1"}', values: '1x20' }
      - { series: 'up{job="other", instance="database"}', values: '0x20' }
    alert_rule_test:
      - alertname: WexNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, job: wex, instance: relay-1-0 }
            exp_annotations: { summary: "relay-1-0 does not answer" }

  - interval: 1m
    input_series:
      - { series: 'wex_ready{node="gateway-0"}', values: '0x20' }
      - { series: 'wex_ready{node="gateway-1"}', values: '1x18 0 0' }
    alert_rule_test:
      - alertname: WexNodeNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, node: gateway-0 }
            exp_annotations: { summary: "gateway-0 runs, but is not ready" }

  - interval: 1m
    input_series:
      - series: 'wex_has_history{node="replica-0-0"}'
        values: 0x20
      - series: 'wex_has_history{node="replica-0-1"}'
        values: 0x10 1x9
    alert_rule_test:
      - alertname: WexHistoryIncomplete
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, node: replica-0-0 }
            exp_annotations: { summary: "replica-0-0 lacks part of the day's logs" }

  - interval: 1m
    input_series:
      - { series: 'wex_disk_free_bytes{kind="replica", node="replica-0-0"}', values: '5x20' }
      - { series: 'wex_disk_size_bytes{kind="replica", node="replica-0-0"}', values: '100x20' }
      - { series: 'wex_disk_free_bytes{kind="replica", node="replica-0-1"}', values: '11x20' }
      - { series: 'wex_disk_size_bytes{kind="replica", node="replica-0-1"}', values: '100x20' }
    alert_rule_test:
      - alertname: WexDiskSpaceLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, node: replica-0-0 }
            exp_annotations: { summary: "replica-0-0 has 5% of its disk free" }

  - interval: 1m
    input_series:
      - { series: 'wex_disk_free_bytes{kind="replica", node="replica-0-0"}', values: '400-10x20' }
      - { series: 'wex_disk_free_bytes{kind="replica", node="replica-0-1"}', values: '600-10x20' }
    alert_rule_test:
      - alertname: WexDiskFullSoon
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, node: replica-0-0 }
            exp_annotations: { summary: "replica-0-0 will fill its disk within 30 minutes at the current rate" }

  - interval: 1m
    input_series:
      - { series: 'wex_certificate_expiry_timestamp_seconds{service="fix"}', values: '1000000x20' }
      - { series: 'wex_certificate_expiry_timestamp_seconds{service="http"}', values: '2000000x20' }
    alert_rule_test:
      - alertname: WexCertificateExpiresSoon
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, service: fix }
            exp_annotations: { summary: "A TLS certificate of the fix service expires within 14 days" }

  - interval: 1m
    input_series:
      - { series: 'wex_configured_nodes{group_kind="replica", group="0"}', values: '3x20' }
      - { series: 'wex_configured_nodes{group_kind="replica", group="1"}', values: '3x20' }
      - { series: 'wex_journal_copies{kind="fix-gateway", partition="0"}', values: '3x20' }
      - { series: 'wex_journal_copies{kind="replica", partition="1"}', values: '2x20' }
    alert_rule_test:
      - alertname: WexPartitionWithoutPrimary
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, partition: "0" }
            exp_annotations: { summary: "Partition 0 has no primary with a backup, so its symbols do not trade" }

  - interval: 1m
    input_series:
      - { series: 'wex_journal_copies{kind="replica", partition="0"}', values: '2x20' }
      - { series: 'wex_journal_copies{kind="replica", partition="1"}', values: '3x20' }
    alert_rule_test:
      - alertname: WexJournalCopyMissing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, kind: replica, partition: "0" }
            exp_annotations: { summary: "replica set 0 has 2 of 3 copies; another failure stops it" }

  - interval: 1m
    input_series:
      - { series: 'wex_backup_lag_bytes{kind="replica", partition="0", backup="1"}', values: '20000000x20' }
      - { series: 'wex_backup_lag_bytes{kind="replica", partition="0", backup="2"}', values: '900000x20' }
    alert_rule_test:
      - alertname: WexBackupLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, kind: replica, partition: "0", backup: "1" }
            exp_annotations: { summary: "Backup 1 of replica set 0 lags by 20MB" }

  - interval: 1m
    input_series:
      - { series: 'wex_failovers_total{kind="replica", partition="0", node="replica-0-0"}', values: '0x15 1 1 2 2 3' }
      - { series: 'wex_failovers_total{kind="replica", partition="0", node="replica-0-1"}', values: '0x15 0 1 1 2 2' }
      - { series: 'wex_failovers_total{kind="replica", partition="1", node="replica-1-0"}', values: '9x15 10x4' }
    alert_rule_test:
      - alertname: WexFrequentElections
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, kind: replica, partition: "0" }
            exp_annotations: { summary: "replica set 0 had 5 failovers in 10 minutes" }

  - interval: 1m
    input_series:
      - { series: 'wex_busy_replies_total{partition="0"}', values: '0+100x20' }
      - { series: 'wex_answers_total{partition="0"}', values: '0+1000x20' }
      - { series: 'wex_busy_replies_total{partition="1"}', values: '0+1x20' }
      - { series: 'wex_answers_total{partition="1"}', values: '0+1000x20' }
    alert_rule_test:
      - alertname: WexBusyReplies
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, partition: "0" }
            exp_annotations: { summary: "Partition 0 answers 10% of requests with busy" }

  - interval: 1m
    input_series:
      - { series: 'wex_missed_deadlines_total{node="replica-0-0"}', values: '0+100x20' }
      - { series: 'wex_missed_deadlines_total{node="gateway-0"}', values: '0x18 5000 5000' }
    alert_rule_test:
      - alertname: WexMissedDeadlines
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, node: replica-0-0 }
            exp_annotations:
              summary: "Orders keep missing their deadline at replica-0-0: a link, a disk or a machine is too slow for transit_allowance_ms"

  - interval: 1m
    input_series:
      - { series: 'wex_stage_latency_seconds_bucket{node="gateway-0", stage="order", le="0.05"}', values: '0+900x20' }
      - { series: 'wex_stage_latency_seconds_bucket{node="gateway-0", stage="order", le="0.1"}', values: '0+1000x20' }
      - { series: 'wex_stage_latency_seconds_bucket{node="gateway-0", stage="order", le="+Inf"}', values: '0+1000x20' }
      - { series: 'wex_stage_latency_seconds_bucket{node="gateway-1", stage="order", le="0.05"}', values: '0+995x20' }
      - { series: 'wex_stage_latency_seconds_bucket{node="gateway-1", stage="order", le="0.1"}', values: '0+1000x20' }
      - { series: 'wex_stage_latency_seconds_bucket{node="gateway-1", stage="order", le="+Inf"}', values: '0+1000x20' }
    alert_rule_test:
      - alertname: WexSlowAcknowledgements
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, node: gateway-0 }
            exp_annotations: { summary: "The members of gateway-0 wait more than 50 ms at p99 for an answer" }

  - interval: 1m
    input_series:
      - { series: 'wex_configured_nodes{group_kind="publisher", group="0"}', values: '3x20' }
      - { series: 'wex_configured_nodes{group_kind="publisher", group="1"}', values: '3x20' }
      - { series: 'wex_ready{kind="publisher", partition="0"}', values: '0x20' }
      - { series: 'wex_ready{kind="publisher", partition="1"}', values: '1x20' }
      - { series: 'wex_role{kind="publisher", partition="1", role="up"}', values: '1x20' }
      # Like that of a standby site, this publisher is ready without being up.
      - { series: 'wex_ready{kind="publisher", node="publisher-0-1", partition="0"}', values: '1x20' }
    alert_rule_test:
      - alertname: WexPartitionWithoutPublisher
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, partition: "0" }
            exp_annotations: { summary: "Partition 0 has no current publisher, so its books are stale" }

  - interval: 1m
    input_series:
      - { series: 'wex_stage_latency_seconds_bucket{node="relay-1-0", stage="feed", le="0.5"}', values: '0+900x20' }
      - { series: 'wex_stage_latency_seconds_bucket{node="relay-1-0", stage="feed", le="1.0"}', values: '0+1000x20' }
      - { series: 'wex_stage_latency_seconds_bucket{node="relay-1-0", stage="feed", le="+Inf"}', values: '0+1000x20' }
      - { series: 'wex_stage_latency_seconds_bucket{node="relay-1-1", stage="feed", le="0.5"}', values: '0+995x20' }
      - { series: 'wex_stage_latency_seconds_bucket{node="relay-1-1", stage="feed", le="1.0"}', values: '0+1000x20' }
      - { series: 'wex_stage_latency_seconds_bucket{node="relay-1-1", stage="feed", le="+Inf"}', values: '0+1000x20' }
    alert_rule_test:
      - alertname: WexFeedStale
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, node: relay-1-0 }
            exp_annotations: { summary: "Events take more than 500 ms at p99 to reach relay-1-0" }

  - interval: 1m
    input_series:
      - { series: 'wex_feed_connections{node="relay-1-0"}', values: '90x20' }
      - { series: 'wex_feed_max_connections{node="relay-1-0"}', values: '100x20' }
      - { series: 'wex_feed_connections{node="relay-1-1"}', values: '70x20' }
      - { series: 'wex_feed_max_connections{node="relay-1-1"}', values: '100x20' }
    alert_rule_test:
      - alertname: WexRelayNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, node: relay-1-0 }
            exp_annotations: { summary: "relay-1-0 is at 90% of its connection limit" }

  - interval: 1m
    input_series:
      - { series: 'wex_configured_nodes{group_kind="fix-gateway", group="0"}', values: '3x20' }
      - { series: 'wex_configured_nodes{group_kind="fix-gateway", group="1"}', values: '3x20' }
      - { series: 'wex_journal_copies{kind="replica", partition="0"}', values: '3x20' }
      - { series: 'wex_journal_copies{kind="fix-gateway", partition="1"}', values: '2x20' }
    alert_rule_test:
      - alertname: WexFixShardWithoutPrimary
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, partition: "0" }
            exp_annotations: { summary: "FIX shard 0 has no primary with a backup, so its sessions cannot trade" }

  - interval: 1m
    input_series:
      - { series: 'up{job="wex", instance="relay-1-0"}', values: '1x10 0x10' }
      - { series: 'up{job="other", instance="database"}', values: '1x20' }
    alert_rule_test:
      - alertname: WexClusterUnreachable
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No node answers, or Prometheus has discovered none" }

  - interval: 1m
    input_series:
      - { series: 'wex_member_connections{node="gateway-0"}', values: '0x20' }
      - { series: 'wex_draining{node="gateway-0"}', values: '0x10 1x10' }
    alert_rule_test:
      - alertname: WexNoGateway
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No gateway accepts members, so nobody can trade or cancel" }

  - interval: 1m
    input_series:
      - { series: 'wex_configured_nodes{group_kind="relay", group="1"}', values: '3x20' }
      - { series: 'wex_configured_nodes{group_kind="relay", group="2"}', values: '3x20' }
      - { series: 'wex_feed_connections{kind="relay", node="relay-1-0", tier="1"}', values: '0x20' }
    alert_rule_test:
      - alertname: WexRelayTierDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, tier: "2" }
            exp_annotations: { summary: "No relay of tier 2 accepts connections, so subscribers get no books" }

  - interval: 1m
    input_series:
      - { series: 'wex_background_failures_total{node="replica-0-0", task="compression"}', values: '0x17 1 2 3' }
      - { series: 'wex_background_failures_total{node="replica-0-1", task="compression"}', values: '0x5 4x14' }
    alert_rule_test:
      - alertname: WexBackgroundWorkFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, node: replica-0-0, task: compression }
            exp_annotations: { summary: "The background compression of replica-0-0 has failed in the last 5 minutes" }

  - interval: 1m
    input_series:
      - { series: 'wex_reference_data_differences{partition="0"}', values: '2x20' }
      - { series: 'wex_reference_data_differences{partition="1"}', values: '0x20' }
    alert_rule_test:
      - alertname: WexReferenceDataDiffers
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, partition: "0" }
            exp_annotations: { summary: "The matcher of partition 0 differs from the cluster's files in 2 items" }

  - interval: 1m
    input_series:
      - { series: 'wex_mold_channel_ready{node="relay-1-0", request_port="7100"}', values: '1x10 0x10' }
      - { series: 'wex_mold_channel_ready{node="relay-1-0", request_port="7101"}', values: '1x20' }
    alert_rule_test:
      - alertname: WexMoldChannelDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, node: relay-1-0, request_port: "7100" }
            exp_annotations: { summary: "The MoldUDP64 channel at port 7100 of relay-1-0 has no publisher" }
