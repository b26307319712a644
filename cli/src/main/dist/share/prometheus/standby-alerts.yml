# Further alert rules for an exchange with a standby site. docs/standby.md says how to scrape it, and what to do about each alert.
groups:
  - name: wex-standby
    rules:
      # A promotion resumes each set from its most advanced replica.
      - alert: WexStandbyLagging
        expr: min by (kind, partition) (wex_standby_lag_seconds) > 5
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The loss of the active site would cost {{ $labels.kind }} set {{ $labels.partition }} {{ $value | humanizeDuration }} of trading"

      - alert: WexNoStandby
        expr: absent(wex_standby_lag_seconds)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No standby replica answers"
