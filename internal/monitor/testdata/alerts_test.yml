# "stale" is a failed scrape. Each test counts the evaluations at which an alert fired.
rule_files: [../assets/alerts.yml]
evaluation_interval: 10s
tests:
  - name: one report fires for ten minutes, whichever scrapes fail
    interval: 10s
    input_series:
      - {series: 'cordon_misbehavior_total{peer="no failure"}', values: 1+0x400}
      - {series: 'cordon_misbehavior_total{peer="failure while firing"}', values: 1+0x20 stale 1+0x380}
      - {series: 'cordon_misbehavior_total{peer="later failure"}', values: 1+0x120 stale 1+0x280}
      - {series: 'cordon_misbehavior_total{peer="long outage"}', values: 1+0x120 stale _x100 1+0x180}
      - {series: 'cordon_misbehavior_total{peer="report in an outage"}', values: 1+0x120 stale _x100 2+0x180}
      - {series: 'cordon_misbehavior_total{peer="second report"}', values: 1+0x120 2+0x280}
      - {series: 'cordon_misbehavior_total{peer="clients"}', values: 1+1x400}
    promql_expr_test:
      - expr: sum by(peer) (count_over_time(ALERTS[2h]))
        eval_time: 1h
        exp_samples:
          - {labels: '{peer="no failure"}', value: 60}
          - {labels: '{peer="failure while firing"}', value: 60}
          - {labels: '{peer="later failure"}', value: 60}
          - {labels: '{peer="long outage"}', value: 60}
          - {labels: '{peer="report in an outage"}', value: 120}
          - {labels: '{peer="second report"}', value: 120}
  - name: a failed scrape resolves no alert
    interval: 10s
    input_series:
      - {series: 'cordon_ready{node="a"}', values: 0+0x100 stale 0+0x30}
      - {series: 'cordon_peer_down{node="a",peer="b"}', values: 1+0x100 stale 1+0x30}
      - {series: 'cordon_certificate_expiry_timestamp_seconds{node="a"}', values: 86400+0x100 stale 86400+0x30}
      - {series: 'cordon_certificate_expiry_timestamp_seconds{node="b"}', values: 300+0x30 stale}
      - {series: 'cordon_collection_height{node="a"}', values: 1+0x100 stale 1+0x30}
      - {series: 'cordon_collection_height{node="b"}', values: 1+1x130}
      - {series: 'cordon_collection_height{node="c"}', values: 1+1x130}
    promql_expr_test:
      - expr: sum by(alertname) (count_over_time(ALERTS{alertstate="firing"}[295s]))
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="CordonNodeNotReady"}', value: 30}
          - {labels: '{alertname="CordonLinkDown"}', value: 30}
          - {labels: '{alertname="CordonCertificateExpiring"}', value: 30}
          - {labels: '{alertname="CordonCertificateExpired"}', value: 30}
          - {labels: '{alertname="CordonNodeLagging"}', value: 30}
  - name: a disk alert follows the trend or the remaining space
    interval: 1m
    input_series:
      - {series: 'cordon_disk_free_bytes{node="full in 7 days"}', values: 100000000000-10000000x130}
      - {series: 'cordon_disk_free_bytes{node="full in 70 days"}', values: 100000000000-1000000x130}
      - {series: 'cordon_disk_free_bytes{node="almost full"}', values: 1000000000+0x130}
      - {series: 'cordon_repair_reserve_missing_bytes{node="almost full"}', values: 3000000000+0x130}
      - {series: 'cordon_repair_reserve_missing_bytes{node="full in 70 days"}', values: 0+0x130}
    promql_expr_test:
      - expr: count by(alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="CordonDiskFilling",node="full in 7 days"}', value: 1}
          - {labels: '{alertname="CordonDiskAlmostFull",node="almost full"}', value: 1}
          - {labels: '{alertname="CordonRepairReserveMissing",node="almost full"}', value: 1}
  - name: one recent backup covers a tier
    interval: 1h
    input_series:
      - {series: 'cordon_backup_timestamp_seconds{node="a-s0-orderer0"}', values: 0+0x28}
      - {series: 'cordon_backup_timestamp_seconds{node="a-s0-orderer1"}', values: 0+3600x28}
      - {series: 'cordon_backup_timestamp_seconds{node="a-s0-executor0"}', values: 0+0x28}
    promql_expr_test:
      - expr: count by(alertname, tier) (ALERTS{alertstate="firing"})
        eval_time: 28h
        exp_samples:
          - {labels: '{alertname="CordonBackupOld",tier="a-s0-executors"}', value: 1}
  - name: unchanged pending work is a stall, also while the height rises
    interval: 10s
    input_series:
      - {series: 'cordon_collection_height{node="stalled"}', values: 1+1x20}
      - {series: 'cordon_collection_waiting{node="stalled"}', values: 1+0x20}
      - {series: 'cordon_collection_pending_work{node="stalled"}', values: 7+0x20}
      - {series: 'cordon_collection_height{node="busy"}', values: 1+1x20}
      - {series: 'cordon_collection_waiting{node="busy"}', values: 1+0x20}
      - {series: 'cordon_collection_pending_work{node="busy"}', values: 7+1x20}
      - {series: 'cordon_collection_pending_work{node="idle"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by(node) (ALERTS{alertname="CordonCollectionStalled",alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{node="stalled"}', value: 1}
