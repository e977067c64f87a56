# A failed scrape removes all series of a node. The rules read them through last_over_time(), so that it
# neither resolves an alert nor starts one.
groups:
  - name: cordon
    rules:
      - alert: CordonNodeDown
        expr: up{job="cordon"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer, and counts against its cluster's fault bound."
      - alert: CordonNodeNotReady
        expr: last_over_time(cordon_ready[1m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has not caught up. Replace no other disk in its cluster."
      - alert: CordonCollectionStalled
        # Orderers and filters pass blocks on even if nobody executes them, so the second term ignores the height.
        expr: >-
          (min_over_time(cordon_collection_waiting[30s]) == 1 and changes(cordon_collection_height[30s]) == 0)
          or (min_over_time(cordon_collection_pending_work[30s]) > 0 and changes(cordon_collection_pending_work[30s]) == 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.collection }} is stalled at {{ $labels.node }}. cordon status shows what it waits for."
      - alert: CordonNodeLagging
        # The nodes are scraped at different times, so the reference is a minute old.
        expr: >-
          last_over_time(cordon_collection_height[30s]) < on(company, collection) group_left
          quantile by(company, collection) (0.5, last_over_time(cordon_collection_height[30s] offset 1m))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is over a minute behind in {{ $labels.collection }}."
      - alert: CordonPeerMisbehaving
        # increase() misses a peer's first report, which starts its series, and a report during a long scrape outage.
        # The second term finds both: the count differs from the last one that was scraped over 10 minutes ago.
        expr: >-
          increase(cordon_misbehavior_total{peer!="clients"}[10m]) > 0
          or (last_over_time(cordon_misbehavior_total{peer!="clients"}[10m])
          unless last_over_time(cordon_misbehavior_total[10m]) == last_over_time(cordon_misbehavior_total[1d] offset 10m))
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} reports messages from {{ $labels.peer }} that no honest node sends."
      - alert: CordonPeerAbnormal
        expr: max_over_time(cordon_peer_abnormal[5m]) == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} finds the {{ $labels.kind }} of {{ $labels.peer }} abnormal. It is slow, or uses the timing channel."
      - alert: CordonTimingBudgetExhausted
        expr: last_over_time(cordon_timing_channel_balance[30s]) < 40 * last_over_time(cordon_timing_channel_budget[30s])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has spent its timing budget, and delays replies. Its cluster is overloaded, or an executor uses the timing channel."
      - alert: CordonLinkDown
        expr: count by(peer) (last_over_time(cordon_peer_down[30s])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes have no link to {{ $labels.peer }}."
      - alert: CordonLeaderUnstable
        expr: quantile by(company, collection) (0.5, delta(cordon_collection_term[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.collection }} changed its leader over 10 times in 10 minutes."
      - alert: CordonClientsRejected
        expr: sum by(company, shard) (rate(cordon_sent_messages_total{type="rejection"}[1m])) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps rejecting submissions. It is overloaded, or its executors have stopped."
      - alert: CordonClockSkew
        expr: cordon_collection_clock_skew_seconds > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The block time of {{ $labels.collection }} differs from the clock of {{ $labels.node }}."
      - alert: CordonDiskFilling
        expr: predict_linear(cordon_disk_free_bytes[1d], 14 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At the last day's rate, the disk of {{ $labels.node }} is full within 14 days. Enlarge it."
      - alert: CordonDiskAlmostFull
        expr: last_over_time(cordon_disk_free_bytes[5m]) < 2 * 2^30
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has under 2 GiB of free space. It stops when its disk is full."
      - alert: CordonRepairReserveMissing
        expr: cordon_repair_reserve_missing_bytes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot reserve the disk space for a repair. Enlarge its disk, or delete its kept corrupt stores."
      - alert: CordonBackupOld
        expr: time() - max by(tier) (label_replace(last_over_time(cordon_backup_timestamp_seconds[26h]), "tier", "${1}s", "node", "(.*[a-z])[0-9]+")) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "None of {{ $labels.tier }} has been backed up for 26 hours. A disaster would lose the private transactions since then."
      - alert: CordonCertificateExpiring
        expr: (last_over_time(cordon_certificate_expiry_timestamp_seconds[1h]) - time() >= 0) < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.node }} expires within 90 days."
      - alert: CordonCertificateExpired
        # Prometheus cannot scrape a node whose certificate has expired, so this reads the last sample of a day.
        expr: last_over_time(cordon_certificate_expiry_timestamp_seconds[1d]) < time()
        labels: {severity: critical}
        annotations:
          summary: "The TLS certificate of {{ $labels.node }} has expired."
