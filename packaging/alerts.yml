# Prometheus alert rules. They expect one scrape job a cluster, with a name that starts with "tallyhost".
groups:
  - name: tallyhost
    rules:
      - alert: TallyhostNodeDown
        expr: up{job=~"tallyhost.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics. Start it if it has stopped; `tallyhost status` says what is at risk."
      # The nodes that still run then soon take only the monitoring token, so the rules below may have no series.
      - alert: TallyhostNoMajority
        expr: avg by (job) (up{job=~"tallyhost.*"}) <= 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "At least half of the nodes give no metrics, so the cluster may serve nothing. Run `tallyhost status --secret-file FILE`."
      - alert: TallyhostNodeNotReady
        expr: tallyhost_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up. Read its log and `tallyhost status`."
      - alert: TallyhostNodeRestarting
        expr: changes(tallyhost_process_start_time_seconds[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Its log gives the cause."
      - alert: TallyhostNoLeader
        expr: max by (job) (tallyhost_replicas_leaderless) > 0 or max by (job) (tallyhost_groups_without_a_node) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some groups have no leader, so calls and writes that need them fail. Run `tallyhost status`."
      - alert: TallyhostReplicasLagging
        expr: sum by (job) (tallyhost_groups_lagging) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have less redundancy than they should. Run `tallyhost status`."
      - alert: TallyhostCallsFailing
        expr: |
          sum by (job, service) (rate(tallyhost_calls_total{outcome=~"deadline|unavailable"}[5m]))
            / sum by (job, service) (rate(tallyhost_calls_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of calls to {{ $labels.service }} fail. The label `reason` of tallyhost_calls_total says why."
      - alert: TallyhostCallsOverBudget
        expr: sum by (job, service, route, reason) (rate(tallyhost_calls_total{outcome="budget"}[10m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.service }} {{ $labels.route }} exceeds its {{ $labels.reason }} budget. Narrow the calls or raise it in the manifest."
      - alert: TallyhostCallsSlow
        expr: histogram_quantile(0.99, sum by (job, service, route, le) (rate(tallyhost_call_seconds_bucket[5m]))) > 0.4
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.service }} {{ $labels.route }} takes over half the default deadline. Try `tallyhost call --explain`."
      - alert: TallyhostWritesFailing
        expr: |
          sum by (job) (rate(tallyhost_writes_total{outcome="unavailable"}[5m]))
            / sum by (job) (rate(tallyhost_writes_total[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of writes must be sent again. Run `tallyhost status`."
      - alert: TallyhostArchiveBehind
        expr: max by (job) (tallyhost_archive_lag_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The archive lacks the last {{ $value | humanizeDuration }} of writes. Run `tallyhost status`."
      - alert: TallyhostArchivePaused
        expr: max by (job) (tallyhost_archive_paused) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No write reaches the archive since the data folders were adopted. Run `tallyhost status`."
      - alert: TallyhostArchiveLostFiles
        expr: max by (job) (tallyhost_archive_recent_loss) > 0
        labels: {severity: warning}
        annotations:
          summary: "The archive has lost a file, or has a gap. Run `tallyhost status`."
      - alert: TallyhostStandbyBehind
        expr: max by (job) (tallyhost_standby_lag_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The standby lacks the last {{ $value | humanizeDuration }} of its primary. Run `tallyhost status`."
      - alert: TallyhostSourceBehind
        expr: max by (job, table, source) (tallyhost_source_lag_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.table }} is {{ $value | humanizeDuration }} behind {{ $labels.source }}. Look at its follower."
      - alert: TallyhostDiskFilling
        expr: tallyhost_disk_free_bytes < 2 * 2^30 or predict_linear(tallyhost_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running out of disk. Make room, set a retention or add nodes."
      - alert: TallyhostDiskSlow
        expr: histogram_quantile(0.99, rate(tallyhost_log_sync_seconds_bucket[5m])) > 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} syncs its log slowly. Check the disk, or drain the node."
      - alert: TallyhostCertificateExpiring
        expr: tallyhost_certificate_expiry_time_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
