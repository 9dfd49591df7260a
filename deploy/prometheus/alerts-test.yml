# Run with: promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml]

tests:
  - name: one lost node alerts, and an unreachable store does not
    interval: 1m
    input_series:
      - {series: 'up{job="escrow", role="store", group="1", node="store-1-1"}', values: 0x10}
      - {series: 'up{job="escrow", role="store", group="1", node="store-1-2"}', values: 1x10}
      - {series: 'up{job="escrow", role="store", group="2", node="store-2-1"}', values: 0x10}
    alert_rule_test:
      - eval_time: 6m
        alertname: EscrowNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: escrow, role: store, group: '1', node: store-1-1}
            exp_annotations: {summary: 'store-1-1 is down, and its group has no redundancy.'}

  - name: a shard without a leader alerts, even if none of its nodes can be scraped
    interval: 1m
    input_series:
      - {series: 'up{job="escrow", role="hub", group="1"}', values: 1x10}
      - {series: 'escrow_raft_leader{role="hub", group="1"}', values: 1x10}
      - {series: 'up{job="escrow", role="hub", group="2"}', values: 0x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: EscrowShardWithoutLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: '2'}
            exp_annotations: {summary: 'Shard 2 has no leader, so every store is limited to its slices.'}

  - name: partitioned stores are counted at the shard's leader, not at a stale follower
    interval: 1m
    input_series:
      - {series: 'escrow_raft_leader{instance="leader"}', values: 1x20}
      - {series: 'escrow_raft_leader{instance="follower"}', values: 0x20}
      - {series: 'escrow_hub_sessions{instance="leader", mode="partitioned"}', values: 3x20}
      - {series: 'escrow_hub_sessions{instance="follower", mode="partitioned"}', values: 300x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: EscrowStoresPartitioned}
      - eval_time: 17m
        alertname: EscrowStoresPartitioned
        exp_alerts:
          - exp_labels: {severity: warning, mode: partitioned}
            exp_annotations: {summary: '3 stores are cut off.'}

  - name: actions in doubt and failed ones alert until they are resolved
    interval: 1m
    input_series:
      - {series: 'escrow_raft_leader{instance="leader"}', values: 1x20}
      - {series: 'escrow_hub_in_doubt_external_actions{instance="leader", group="2"}', values: 2x5 0x14}
      - {series: 'escrow_hub_failed_external_actions{instance="leader", group="2"}', values: 1x9 0x10}
    alert_rule_test:
      - eval_time: 3m
        alertname: EscrowExternalActionsNeedOperator
        exp_alerts:
          - exp_labels: {severity: warning, instance: leader, group: '2'}
            exp_annotations: {summary: '3 external actions of shard 2 are in doubt or have failed.'}
      - {eval_time: 15m, alertname: EscrowExternalActionsNeedOperator}

  - name: refusals for lack of stock are not failures
    interval: 1m
    input_series:
      - {series: 'escrow_http_responses_total{role="store", group="1", status="409"}', values: 0+100x20}
      - {series: 'escrow_http_responses_total{role="store", group="2", status="201"}', values: 0+100x20}
      - {series: 'escrow_http_responses_total{role="store", group="2", status="503"}', values: 0+10x20}
      - {series: 'escrow_node_ready{role="store", group="2"}', values: 1x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: EscrowRequestsFailing
        exp_alerts:
          - exp_labels: {severity: critical, role: store, group: '2'}
            exp_annotations: {summary: 'The store group 2 answers over 5% of requests with 429 or 5xx.'}

  - name: refusals alert unless the item is sold out, or they are rare
    interval: 1m
    input_series:
      - {series: 'escrow_store_operations_total{group="1", type="sale"}', values: 0+1000x30}
      - {series: 'escrow_store_refused_sales_total{group="1", cause="exhausted"}', values: 0+500x30}
      - {series: 'escrow_store_refused_sales_total{group="1", cause="held_elsewhere"}', values: 0+5x30}
      - {series: 'escrow_store_refused_sales_total{group="1", cause="borrow_timeout"}', values: 0+20x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: EscrowSalesRefused
        exp_alerts:
          - exp_labels: {severity: warning, group: '1', cause: borrow_timeout}
            exp_annotations: {summary: Store 1 refuses over 1% of its sales with the cause borrow_timeout.}

  - name: the refusals of a cut alert for an hour after the heal
    interval: 1m
    input_series:
      - {series: 'escrow_hub_recent_refused_sales{group="1", cause="partitioned"}', values: 0x69 400x70}
    alert_rule_test:
      - {eval_time: 65m, alertname: EscrowSalesRefusedInCut}
      - eval_time: 75m
        alertname: EscrowSalesRefusedInCut
        exp_alerts:
          - exp_labels: {severity: warning, cause: partitioned}
            exp_annotations:
              {summary: Stores that reconnected in the last hour had refused over 100 sales while cut off.}
      - {eval_time: 135m, alertname: EscrowSalesRefusedInCut}

  - name: a store's clock is compared with the hubs', and a hub's with the scrape time
    interval: 1m
    input_series:
      - {series: 'escrow_store_clock_offset_seconds{node="store-1-1"}', values: -172800x20}
      - {series: 'escrow_store_clock_offset_seconds{node="store-1-2"}', values: 2x20}
      - {series: 'escrow_clock_time_seconds{node="hub-1-1"}', values: 300+60x20}
      - {series: 'escrow_clock_time_seconds{node="hub-2-1"}', values: 0+60x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: EscrowClockWrong
        exp_alerts:
          - exp_labels: {severity: warning, node: store-1-1}
            exp_annotations: {summary: The clock of store-1-1 is wrong by 2d 0h 0m 0s.}
          - exp_labels: {severity: warning, node: hub-1-1}
            exp_annotations: {summary: The clock of hub-1-1 is wrong by 5m 0s.}

  - name: a backup alerts while it is stalled, superseded or disabled
    interval: 1m
    input_series:
      - {series: 'escrow_backup_lag_seconds{group="1", node="hub-1-1"}', values: 0 0 50 110 0x70}
      - {series: 'escrow_backup_lag_seconds{group="2", node="hub-1-2"}', values: 1x70}
      - {series: 'escrow_backup_superseded{group="1", node="hub-1-1"}', values: 0x70}
      - {series: 'escrow_backup_superseded{group="2", node="hub-1-2"}', values: 1x70}
      - {series: 'escrow_hub_rollback_detected{group="1", node="hub-1-1"}', values: 1x70}
      - {series: 'escrow_hub_rollback_detected{group="2", node="hub-1-2"}', values: 0x70}
      - {series: 'escrow_backup_enabled{group="1", node="hub-1-1"}', values: 0x70}
      - {series: 'escrow_backup_enabled{group="2", node="hub-1-2"}', values: 1x70}
    alert_rule_test:
      - eval_time: 3m
        alertname: EscrowBackupStalled
        exp_alerts:
          - exp_labels: {severity: critical, group: '1'}
            exp_annotations: {summary: 'Shard 1 cannot back up, so writes or the feed have stopped.'}
      - {eval_time: 6m, alertname: EscrowBackupStalled}
      - eval_time: 1m
        alertname: EscrowShardSuperseded
        exp_alerts:
          - exp_labels: {severity: critical, group: '2'}
            exp_annotations: {summary: 'Shard 2 lacks entries of its backup, and serves nothing until it is restored.'}
      - eval_time: 1m
        alertname: EscrowShardRolledBack
        exp_alerts:
          - exp_labels: {severity: critical, group: '1'}
            exp_annotations:
              {summary: 'Shard 1 runs on old disks, and sends no external action until they are trusted.'}
      - eval_time: 65m
        alertname: EscrowBackupDisabled
        exp_alerts:
          - exp_labels: {severity: warning, group: '1'}
            exp_annotations: {summary: 'Shard 1 has no backup.'}

  - name: an outbox alerts once it has not been empty for 30 minutes, also across an election
    interval: 1m
    input_series:
      - {series: 'escrow_hub_pending_external_actions{instance="a", group="1"}', values: 0x60 1x60}
      - {series: 'escrow_hub_pending_external_actions{instance="b", group="1"}', values: 0x60 1x60}
      - {series: 'escrow_hub_pending_external_actions{instance="c", group="2"}', values: _x80 1x40}
      - {series: 'escrow_raft_leader{instance="a"}', values: 1x80 0x40}
      - {series: 'escrow_raft_leader{instance="b"}', values: 0x80 1x40}
      - {series: 'escrow_raft_leader{instance="c"}', values: _x80 1x40}
    alert_rule_test:
      - {eval_time: 89m, alertname: EscrowExternalActionsStuck}
      - eval_time: 92m
        alertname: EscrowExternalActionsStuck
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, group: '1'}
            exp_annotations: {summary: The outbox of shard 1 has not been empty for 30 minutes.}

  - name: the probes of a node that is not ready do not page, but its other errors do
    interval: 1m
    input_series:
      - {series: 'escrow_http_responses_total{instance="a", role="hub", group="1", status="200"}', values: 0+90x30}
      - {series: 'escrow_http_responses_total{instance="b", role="hub", group="1", status="503"}', values: 0+12x30}
      - {series: 'escrow_http_responses_total{instance="c", role="hub", group="2", status="500"}', values: 0+12x30}
      - {series: 'escrow_node_ready{instance="a"}', values: 1x30}
      - {series: 'escrow_node_ready{instance="b"}', values: 0x30}
      - {series: 'escrow_node_ready{instance="c"}', values: 0x30}
    alert_rule_test:
      - eval_time: 15m
        alertname: EscrowRequestsFailing
        exp_alerts:
          - exp_labels: {severity: critical, role: hub, group: '2'}
            exp_annotations: {summary: The hub group 2 answers over 5% of requests with 429 or 5xx.}

  - name: a cut's refusals alert although more of the previous day expire in that hour
    interval: 1m
    input_series:
      - {series: 'escrow_hub_recent_refused_sales{group="1", cause="partitioned"}', values: 500x69 900x4 400x120}
    alert_rule_test:
      - eval_time: 90m
        alertname: EscrowSalesRefusedInCut
        exp_alerts:
          - exp_labels: {severity: warning, cause: partitioned}
            exp_annotations:
              {summary: Stores that reconnected in the last hour had refused over 100 sales while cut off.}

  - name: elections alert, and nodes that only learn their group's term do not
    interval: 1m
    input_series:
      - {series: 'escrow_raft_term{instance="a", role="store", group="1"}', values: 40x30}
      - {series: 'escrow_raft_term{instance="b", role="store", group="1"}', values: _x15 0 40x14}
      - {series: 'escrow_raft_term{instance="c", role="store", group="1"}', values: _x15 3 40x14}
      - {series: 'escrow_raft_term{instance="d", role="store", group="2"}', values: 1+1x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: EscrowFrequentElections
        exp_alerts:
          - exp_labels: {severity: warning, role: store, group: '2'}
            exp_annotations: {summary: The store group 2 had more than 10 elections in 15 minutes.}
