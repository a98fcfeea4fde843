# Example Prometheus alert rules for one cluster. docs/operate/operations.md has the runbook.
groups:
  - name: lamina
    rules:
      - alert: LaminaNodeDown
        expr: up{job="lamina"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: LaminaNoLeader
        expr: max(lamina_sequencer_active_voters) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The sequencer has no leader, so every call fails."
      # A load balancer sends no calls to such nodes, so LaminaServerErrors stays inactive.
      - alert: LaminaNoAPINode
        expr: (max(lamina_api_ready) or vector(0)) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No API node is ready and answers scrapes; lamina status names the cause."
      - alert: LaminaAPINodeNotReady
        expr: lamina_api_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but cannot serve calls; lamina status names the cause."
      - alert: LaminaRangesUnavailable
        expr: max(lamina_cluster_unavailable_ranges) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges have no current replica."
      - alert: LaminaNoFailureTolerance
        expr: min(lamina_cluster_failure_tolerance) < 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "One more node failure can stop the cluster."
      - alert: LaminaWritesInOneDomain
        expr: max(lamina_cluster_single_domain_ranges) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges lose acknowledged writes if one zone or region is lost; lamina status names it."
      - alert: LaminaUnhealthy
        expr: max(lamina_cluster_problems) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "lamina status lists {{ $value }} problems."
      - alert: LaminaSheddingWrites
        expr: max(lamina_cluster_shed_percent) > 0 or max(lamina_cluster_range_shed_percent) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The store refuses {{ $value }}% of commits; lamina status names the cause."
      - alert: LaminaDiskFilling
        expr: lamina_store_disk_free_ratio < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
      - alert: LaminaCorruptBlocks
        expr: increase(lamina_storage_damaged_spans_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found a corrupt block, and copies it from other replicas; replace its disk if this repeats."
      - alert: LaminaOutvotedReplica
        expr: increase(lamina_storage_outvoted_spans_total[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} had other rows than the other replicas, and may have answered reads wrongly; run `lamina verify` and check its hardware."
      - alert: LaminaMismatchedRead
        expr: increase(lamina_storage_mismatched_reads_total[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} got two results for one read, and may have answered others wrongly; run `lamina verify`, check its hardware and restart it."
      - alert: LaminaFrequentElections
        expr: sum(increase(lamina_sequencer_elections_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "The sequencer's leader keeps changing."
      - alert: LaminaServerErrors
        expr: sum(rate(lamina_api_errors_total{code=~"ThrottlingException|ServiceUnavailable|InternalServerError"}[5m])) / sum(rate(lamina_api_request_duration_seconds_count[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of calls are throttled or fail."
      - alert: LaminaSlowTransactions
        expr: histogram_quantile(0.99, sum by (le) (rate(lamina_api_request_duration_seconds_bucket{operation="TransactWriteItems"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of transactions is {{ $value | humanizeDuration }}."
      - alert: LaminaCallsQueue
        expr: rate(lamina_api_congested_seconds_total[5m]) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Calls on {{ $labels.instance }} wait for its CPU or for the store {{ $value | humanizePercentage }} of the time."
      - alert: LaminaConnectionsShed
        expr: rate(lamina_api_shed_connections_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps closing client connections ({{ $labels.cause }}); check the clients' pools."
      - alert: LaminaLogEntriesLost
        expr: increase(lamina_log_dropped_entries_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The standard error of {{ $labels.instance }} is blocked, and log and audit entries were lost."
      - alert: LaminaUnknownOutcomes
        expr: sum(increase(lamina_write_unknown_outcomes_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Writes ended with OutcomeUnknown; their clients must retry with the same token."
      - alert: LaminaWritesWithoutToken
        expr: sum(increase(lamina_writes_without_token_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A client sends writes that a retry can apply twice."
      # The first term counts late pages, since a table's current consumers can keep any quantile low.
      # The second covers a consumer that reads less often than the first one's window.
      - alert: LaminaConsumerLag
        expr: |
          sum by (table) (increase((
            lamina_stream_consumer_lag_seconds_count - ignoring (le) lamina_stream_consumer_lag_seconds_bucket{le=~"5|5.0"}
          )[2m:15s])) > 0
          or histogram_quantile(0.99, sum by (le, table) (rate(lamina_stream_consumer_lag_seconds_bucket[5m]))) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A stream consumer of {{ $labels.table }} stays over 5 s behind; lamina status shows its lag."
      # An empty page counts as a read, so an idle table does not fire this.
      - alert: LaminaConsumerStopped
        expr: |
          sum by (table) (increase(lamina_stream_consumer_lag_seconds_count[1d])) > 0
          unless sum by (table) (increase(lamina_stream_consumer_lag_seconds_count[5m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No consumer reads the stream of {{ $labels.table }}; its records are trimmed after the retention."
      - alert: LaminaBackupStale
        expr: max(lamina_backup_lag_seconds) > 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The commits of the last {{ $value | humanizeDuration }} cannot be restored; lamina status names the cause."
      - alert: LaminaBackupGap
        expr: sum(increase(lamina_backup_gaps_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The backup has a gap; lamina backup list shows the times that can be restored."
      # Remove this rule on FoundationDB, which has its own backups.
      - alert: LaminaNoBackup
        expr: (max(lamina_backup_enabled) or vector(0)) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The cluster keeps no backup; give every API node --backup-url."
      - alert: LaminaReloadFailed
        expr: lamina_api_reload_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot load its changed credentials file or client certificate."
      - alert: LaminaClientCertificateExpiring
        expr: (lamina_api_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate that clients see on {{ $labels.instance }} expires within 30 days."
      - alert: LaminaAdminCertificateExpiring
        expr: lamina_admin_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The admin certificate of {{ $labels.instance }} is invalid or expires within 30 days."
      - alert: LaminaBackfillStalled
        expr: delta(lamina_backfill_progress_ratio[15m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The backfill of {{ $labels.index }} on {{ $labels.table }} makes no progress."
      - alert: LaminaBackgroundTaskFailing
        expr: sum by (task) (rate(lamina_maintenance_failures_total[5m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The background task {{ $labels.task }} keeps failing."
      - alert: LaminaCertificateExpiring
        expr: lamina_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node certificate of {{ $labels.instance }} is invalid or expires within 30 days."
