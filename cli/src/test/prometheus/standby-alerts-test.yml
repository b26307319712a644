# For "promtool test rules". StandbyIT checks that a real standby exports the input series with these labels.
rule_files:
  - ../../main/dist/share/prometheus/standby-alerts.yml
tests:
  - interval: 1m
    input_series:
      - { series: 'wex_standby_lag_seconds{kind="replica", node="replica-0-0", partition="0"}', values: '60x10' }
      - { series: 'wex_standby_lag_seconds{kind="replica", node="replica-1-0", partition="1"}', values: '60x10' }
      - { series: 'wex_standby_lag_seconds{kind="replica", node="replica-1-1", partition="1"}', values: '0.05x10' }
    alert_rule_test:
      - alertname: WexStandbyLagging
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, kind: replica, partition: "0" }
            exp_annotations: { summary: "The loss of the active site would cost replica set 0 1m 0s of trading" }
      - { alertname: WexNoStandby, eval_time: 10m, exp_alerts: [] }
      - alertname: WexNoStandby
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "No standby replica answers" }
