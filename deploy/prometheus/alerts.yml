# Alert rules for the scrape job "escrow". docs/monitoring.md says what to do about each.
groups:
  - name: escrow-nodes
    rules:
      # A cut store cannot be scraped, so a whole unreachable store is left to EscrowStoresPartitioned.
      - alert: EscrowNodeDown
        expr: >
          up{job="escrow"} == 0
          and on (role, group) max by (role, group) (up{job="escrow"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} is down, and its group has no redundancy.'

      - alert: EscrowNodeNotReady
        expr: escrow_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} runs, but has not caught up or has no quorum.'

      - alert: EscrowNodeRestarting
        expr: changes(process_start_time_seconds{job="escrow"}[30m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} restarted {{ $value }} times in 30 minutes.'

      - alert: EscrowHistoryForked
        expr: escrow_raft_preserved_directories > 0 or escrow_store_preserved_logs > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} preserves writes that its group may have lost.'

      - alert: EscrowClockWrong
        expr: >
          abs(escrow_store_clock_offset_seconds) > 60
          or abs(escrow_clock_time_seconds - timestamp(escrow_clock_time_seconds)) > 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The clock of {{ $labels.node }} is wrong by {{ $value | humanizeDuration }}.'

      - alert: EscrowDiskAlmostFull
        expr: escrow_disk_free_bytes / escrow_disk_size_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The disk of {{ $labels.node }} has less than 10% free.'

      - alert: EscrowDiskSlow
        expr: histogram_quantile(0.99, rate(escrow_raft_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The p99 fsync of {{ $labels.node }} exceeds 50 ms.'

      - alert: EscrowHeapAlmostFull
        expr: min_over_time(escrow_heap_used_bytes[10m]) / escrow_heap_max_bytes > 0.85
        labels: {severity: warning}
        annotations:
          summary: 'The heap of {{ $labels.node }} stayed above 85% of its limit for 10 minutes.'

  - name: escrow-consensus
    rules:
      - alert: EscrowStoreWithoutLeader
        expr: max by (group) (escrow_raft_leader{role="store"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'Store {{ $labels.group }} has no leader, and cannot sell.'

      - alert: EscrowShardWithoutLeader
        expr: >
          group by (group) (up{job="escrow", role="hub"})
          unless on (group) escrow_raft_leader{role="hub"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'Shard {{ $labels.group }} has no leader, so every store is limited to its slices.'

      # A node that catches up raises its own term without an election, and a new one starts at 0.
      - alert: EscrowFrequentElections
        expr: delta(max by (role, group) (escrow_raft_term > 0)[15m:1m]) > 10
        labels: {severity: warning}
        annotations:
          summary: 'The {{ $labels.role }} group {{ $labels.group }} had more than 10 elections in 15 minutes.'

  - name: escrow-sales
    rules:
      - alert: EscrowSalesSlow
        expr: >
          histogram_quantile(0.99, sum by (group, le)
          (rate(escrow_http_request_duration_seconds_bucket{path="/v1/sales"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The p99 wait for a sale at store {{ $labels.group }} exceeds 50 ms.'

      # A sold-out item is no fault of the system.
      - alert: EscrowSalesRefused
        expr: >
          sum by (group, cause) (increase(escrow_store_refused_sales_total{cause!~"exhausted|unspecified"}[15m])) >= 5
          > on (group) group_left 0.01 * sum by (group) (increase(escrow_store_operations_total{type="sale"}[15m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Store {{ $labels.group }} refuses over 1% of its sales with the cause {{ $labels.cause }}.'

      # A cut store cannot be scraped, so its refusals come through the hubs after the heal.
      - record: escrow:recent_refused_sales:max
        expr: max by (group, cause) (escrow_hub_recent_refused_sales)

      # The gauge falls when refusals become 24 hours old, so only each minute's increase counts.
      - alert: EscrowSalesRefusedInCut
        expr: >
          sum by (cause) (sum_over_time(clamp_min(escrow:recent_refused_sales:max{cause="partitioned"}
          - escrow:recent_refused_sales:max offset 1m, 0)[1h:1m])) > 100
        labels: {severity: warning}
        annotations:
          summary: Stores that reconnected in the last hour had refused over 100 sales while cut off.

      # A node that is not ready answers its probes with 503. EscrowNodeNotReady and the alerts on leaders cover it.
      - alert: EscrowRequestsFailing
        expr: >
          sum by (role, group) (rate(escrow_http_responses_total{status=~"429|5..", status!="503"}[5m])
          or rate(escrow_http_responses_total{status="503"}[5m])
          and on (instance) min_over_time(escrow_node_ready[5m]) == 1)
          / sum by (role, group) (rate(escrow_http_responses_total[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: 'The {{ $labels.role }} group {{ $labels.group }} answers over 5% of requests with 429 or 5xx.'

  - name: escrow-ledger
    rules:
      - record: escrow:leader_sessions:max
        expr: max by (mode) (escrow_hub_sessions and on (instance) escrow_raft_leader == 1)

      - alert: EscrowBackupStalled
        expr: >-
          max by (group) (max_over_time(escrow_backup_lag_seconds[1m])) > 30
          or max by (group) (escrow_backup_history_lag_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: 'Shard {{ $labels.group }} cannot back up, so writes or the feed have stopped.'

      - alert: EscrowShardSuperseded
        expr: max by (group) (escrow_backup_superseded) == 1
        labels: {severity: critical}
        annotations:
          summary: 'Shard {{ $labels.group }} lacks entries of its backup, and serves nothing until it is restored.'

      - alert: EscrowShardRolledBack
        expr: max by (group) (escrow_hub_rollback_detected) == 1
        labels: {severity: critical}
        annotations:
          summary: 'Shard {{ $labels.group }} runs on old disks, and sends no external action until they are trusted.'

      - alert: EscrowBackupDisabled
        expr: max by (group) (escrow_backup_enabled) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'Shard {{ $labels.group }} has no backup.'

      - alert: EscrowStoresPartitioned
        expr: escrow:leader_sessions:max{mode="partitioned"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} stores are cut off.'

      - alert: EscrowDeliveryPending
        expr: >-
          max by (group) (escrow_store_pending_delivery_lines and on (instance) escrow_store_mode{mode="connected"} ==
          1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'Store {{ $labels.group }} has {{ $value }} delivered lines with a sku that no item has.'

      - alert: EscrowRecoverySlow
        expr: max by (group) (escrow_store_mode{mode="recovery"} and on (instance) escrow_raft_leader == 1) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Store {{ $labels.group }} has been in recovery for 5 minutes.'

      - alert: EscrowExternalActionsStuck
        # The offset excludes a node with less than 30 minutes of samples. A "for" would restart at each election.
        expr: >
          min_over_time(escrow_hub_pending_external_actions[30m]) > 0
          and escrow_hub_pending_external_actions offset 30m > 0
          and on (instance) escrow_raft_leader == 1
        labels: {severity: warning}
        annotations:
          summary: 'The outbox of shard {{ $labels.group }} has not been empty for 30 minutes.'

      - alert: EscrowStoreMemoryLimitNear
        expr: escrow_hub_store_memory_ratio > 0.75 and on (instance) escrow_raft_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'A store is near its memory limit at shard {{ $labels.group }}.'
      - alert: EscrowShardMemoryLimitNear
        expr: escrow_hub_shard_memory_ratio > 0.6 and on (instance) escrow_raft_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The stores together are near the memory limit of shard {{ $labels.group }}.'
      - alert: EscrowExternalActionsNeedOperator
        expr: >-
          escrow_hub_in_doubt_external_actions + escrow_hub_failed_external_actions > 0
          and on (instance) escrow_raft_leader == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} external actions of shard {{ $labels.group }} are in doubt or have failed.'

      - alert: EscrowArchiveCorrupted
        expr: escrow_archive_corrupted_files > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.node }} has history files that no other hub has repaired.'

  - name: escrow-access
    rules:
      - alert: EscrowCertificateExpiring
        expr: min(escrow_certificate_expiry_time_seconds) - time() < 90 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A node's certificate expires in less than 90 days."

      - alert: EscrowAuthorityExpiring
        expr: min(escrow_authority_expiry_time_seconds) - time() < 365 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: The certificate authority expires in less than a year.

      - alert: EscrowCredentialsInvalid
        expr: escrow_credentials_current == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.node }} cannot load its credentials file, and would not start again, or accepts no named token.'

      - alert: EscrowPeerRejected
        expr: rate(escrow_peer_rejected_connections_total[5m]) > 0 or rate(escrow_peer_rejected_messages_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps rejecting a peer's certificate or messages."
