# Four alerts disagreed with their summaries

- **Found:** by an independent tester, a model, with promtool on synthetic series: `alert_timing_test.yml`.

| Alert | Symptom and cause | Fix |
|---|---|---|
| `EscrowExternalActionsStuck` | It fired after 60 minutes, not 30: a window and a `for` added up. The `for` also restarted at each election. | The window alone, at a node that has 30 minutes of samples |
| `EscrowRequestsFailing` | The 503s of one refilling node's `/readyz` paged for a healthy shard. | A 503 counts only at a ready node. A group without one has a critical alert of its own. |
| `EscrowSalesRefusedInCut` | `delta` of a 24-hour gauge let the previous day's expiring refusals hide new ones. | The sum of each minute's increase, by shard |
| `EscrowFrequentElections` | A replaced node's jump from term 0 counted as elections. | The change of the group's highest term |

- **Tests:** four cases in `deploy/prometheus/alerts-test.yml`, each of which fails with the old rule. The tester's file passes unchanged. The older case of
  `EscrowRequestsFailing` got the series `escrow_node_ready`, which every node exports.
- **Cost:** the recording rule `escrow:recent_refused_sales:sum` is now `escrow:recent_refused_sales:max`, by shard. Refusals that arrive and expire at one shard in the same minute still cancel.

The same tester read that `docker stop` kills a hub after 10 s, although it needs up to 24. An image cannot set that timeout, so the manual's row on containers now has it, with the restart
policy and the mounts. No Docker engine was available to run it.
