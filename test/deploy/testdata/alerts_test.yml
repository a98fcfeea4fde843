rule_files:
  - ../../../deploy/alerts.yml

tests:
  - name: a consumer stops, another moves to a second node, and a third reads an idle table
    interval: 1m
    input_series:
      - {series: 'lamina_stream_consumer_lag_seconds_count{table="stopped",instance="a"}', values: "0+60x10 600x20"}
      - {series: 'lamina_stream_consumer_lag_seconds_count{table="restarted",instance="a"}', values: "0+60x10 stale"}
      - {series: 'lamina_stream_consumer_lag_seconds_count{table="moved",instance="a"}', values: "0+60x10 600x20"}
      - {series: 'lamina_stream_consumer_lag_seconds_count{table="moved",instance="b"}', values: "_x10 0+60x20"}
      - {series: 'lamina_stream_consumer_lag_seconds_count{table="idle",instance="a"}', values: "0+60x30"}
      - {series: 'lamina_stream_records_read_total{table="idle",instance="a"}', values: "0x30"}
    alert_rule_test:
      - {eval_time: 10m, alertname: LaminaConsumerStopped, exp_alerts: []}
      - eval_time: 20m
        alertname: LaminaConsumerStopped
        exp_alerts:
          - exp_labels: {severity: critical, table: stopped}
            exp_annotations: {summary: "No consumer reads the stream of stopped; its records are trimmed after the retention."}
          - exp_labels: {severity: critical, table: restarted}
            exp_annotations: {summary: "No consumer reads the stream of restarted; its records are trimmed after the retention."}

  - name: the log is trimmed while a region is absent, which later catches up
    interval: 1m
    input_series:
      - {series: 'lamina_cluster_single_domain_ranges{instance="a"}', values: "0x4 12x10 0x5"}
    alert_rule_test:
      - eval_time: 10m
        alertname: LaminaWritesInOneDomain
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "12 ranges lose acknowledged writes if one zone or region is lost; lamina status names it."}
      - {eval_time: 18m, alertname: LaminaWritesInOneDomain, exp_alerts: []}

  - name: the backup stalls
    interval: 1m
    input_series:
      - {series: 'lamina_backup_enabled{instance="a"}', values: "1x90"}
      - {series: 'lamina_backup_lag_seconds{instance="a"}', values: "2x9 0+60x20"}
      - {series: 'lamina_backup_gaps_total{instance="a"}', values: "0x19 1x10"}
    alert_rule_test:
      - {eval_time: 9m, alertname: LaminaBackupStale, exp_alerts: []}
      - {eval_time: 9m, alertname: LaminaBackupGap, exp_alerts: []}
      - {eval_time: 70m, alertname: LaminaNoBackup, exp_alerts: []}
      - eval_time: 20m
        alertname: LaminaBackupStale
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The commits of the last 10m 0s cannot be restored; lamina status names the cause."}
      - eval_time: 25m
        alertname: LaminaBackupGap
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The backup has a gap; lamina backup list shows the times that can be restored."}

  - name: a reload fails, a certificate expires, and there is no backup
    interval: 1m
    input_series:
      - {series: 'lamina_api_reload_failed{instance="a"}', values: "0x5 1x5"}
      - {series: 'lamina_api_certificate_expiry_timestamp_seconds{instance="soon"}', values: "864000x10"}
      - {series: 'lamina_api_certificate_expiry_timestamp_seconds{instance="later"}', values: "8640000x10"}
      - {series: 'lamina_api_certificate_expiry_timestamp_seconds{instance="without-tls"}', values: "0x10"}
    alert_rule_test:
      - {eval_time: 5m, alertname: LaminaReloadFailed, exp_alerts: []}
      - eval_time: 10m
        alertname: LaminaReloadFailed
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a cannot load its changed credentials file or client certificate."}
      - eval_time: 10m
        alertname: LaminaClientCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: soon}
            exp_annotations: {summary: "The certificate that clients see on soon expires within 30 days."}
      - eval_time: 70m
        alertname: LaminaNoBackup
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The cluster keeps no backup; give every API node --backup-url."}

  - name: one API node is not ready, then both, and after their recovery neither answers scrapes
    interval: 1m
    input_series:
      - {series: 'lamina_api_ready{instance="a"}', values: "1x2 0x9 1x4 stale"}
      - {series: 'lamina_api_ready{instance="b"}', values: "1x8 0x3 1x4 stale"}
    alert_rule_test:
      - {eval_time: 7m, alertname: LaminaNoAPINode, exp_alerts: []}
      - eval_time: 7m
        alertname: LaminaAPINodeNotReady
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a runs but cannot serve calls; lamina status names the cause."}
      - eval_time: 10m
        alertname: LaminaNoAPINode
        exp_alerts: &no_api_node
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No API node is ready and answers scrapes; lamina status names the cause."}
      - {eval_time: 15m, alertname: LaminaNoAPINode, exp_alerts: []}
      - {eval_time: 19m, alertname: LaminaNoAPINode, exp_alerts: *no_api_node}

  - name: the admin certificate expires
    interval: 1m
    input_series:
      - {series: 'lamina_admin_certificate_expiry_timestamp_seconds{instance="soon"}', values: "864000x10"}
      - {series: 'lamina_admin_certificate_expiry_timestamp_seconds{instance="later"}', values: "8640000x10"}
      - {series: 'lamina_admin_certificate_expiry_timestamp_seconds{instance="without-tls"}', values: "Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf"}
    alert_rule_test:
      - eval_time: 10m
        alertname: LaminaAdminCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: soon}
            exp_annotations: {summary: "The admin certificate of soon is invalid or expires within 30 days."}

  - name: one page in 1,000 is late on one table, and another table has a minute of late pages
    interval: 1m
    input_series:
      - {series: 'lamina_stream_consumer_lag_seconds_count{table="stuck"}', values: "0+30030x15"}
      - {series: 'lamina_stream_consumer_lag_seconds_bucket{table="stuck",le="5.0"}', values: "0+30000x15"}
      - {series: 'lamina_stream_consumer_lag_seconds_bucket{table="stuck",le="+Inf"}', values: "0+30030x15"}
      - {series: 'lamina_stream_consumer_lag_seconds_count{table="recovered"}', values: "0+30000x3 120030+30000x11"}
      - {series: 'lamina_stream_consumer_lag_seconds_bucket{table="recovered",le="5.0"}', values: "0+30000x15"}
      - {series: 'lamina_stream_consumer_lag_seconds_bucket{table="recovered",le="+Inf"}', values: "0+30000x3 120030+30000x11"}
    alert_rule_test:
      - eval_time: 9m
        alertname: LaminaConsumerLag
        exp_alerts:
          - exp_labels: {severity: warning, table: stuck}
            exp_annotations: {summary: "A stream consumer of stuck stays over 5 s behind; lamina status shows its lag."}
