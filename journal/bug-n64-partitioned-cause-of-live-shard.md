# N64: with one shard down, a store refuses its own slice as `partitioned`

- **Found by** an independent tester, a model.
- **Symptom.** Shard 1 had no quorum. The store showed `partitioned` and a `slice_if_cut` of 34 for an item of shard 2. A sale of 34, whose
  borrow failed, was refused with `available` 25 and the cause `partitioned`.
- **Cause.** `Coverage.checkDebit` follows the session of the key's shard, which is live, so only the exclusive part may be spent. That is
  right. `Coverage.getCause` follows the store's mode, which is the worst of its sessions.
- **Failed attempt.** The cause was taken from the key's session. A refusal then has the mode `partitioned` with another cause, also at the
  start of an ordinary cut, since the leases lapse one after another. That breaks the released rule that a partitioned store gives no
  other cause, which `ShortageCauseTest`, the simulation and the history checker all check.
- **Fix.** From format version 3, a refusal of a basket that the whole slices cover has the cause and the mode of the live sessions that refuse it. Every
  other refusal is unchanged, and the cause is still `partitioned` exactly if the refusal's mode is.
- **Rejected.** Ending the healthy session's lease would accept the sale, but oversell units that a reachable shard has just denied.
- **Cost.** Such a refusal's `mode` differs from that of `GET /v1/status`.
- **Tests.** `ShortageCauseTest.aRefusalIsPartitionedOnlyIfAWholeSliceIsShort` and `regressions/partitioned_cause_of_live_shard.py`.
