# N64: with one shard down, a store refuses its own slice as `partitioned`

- **Found by** an independent tester, a model.
- **Symptom.** Shard 1 had no quorum. The store showed `partitioned` and a `slice_if_cut` of 34 for an item of shard 2. A sale of 34, whose
  borrow failed, was refused with `available` 25 and the cause `partitioned`.
- **Cause.** `Coverage.checkDebit` follows the session of the key's shard, which is live, so only the exclusive part may be spent. The promise
  follows the store's mode, which is the worst of its sessions.
- **Failed attempts.** Taking the cause from the key's session broke the rule that a partitioned store gives no other cause. Giving the refusal
  that session's mode too only weakened the promise, because the sale was still refused.
- **Rejected.** Spending the standby part within the live epoch. A shard opens an item's claim at an epoch's first report, and the simulation
  and the history checker both require at most one compensation for each store, epoch and item.
- **Fix.** From format version 3, the state machine records no such refusal. It returns `Result.NeedsPartition`, and the leader ends those
  leases and repeats the attempt. A refusal at a partitioned store lists only the lines above their whole slices.
- **Cost.** While one shard is down, a store can oversell or overdraw a key that a healthy shard has denied, within the bounds of a full cut. Each
  such sale costs that shard a new epoch, and the store at least 1 s without its borrows and directives. That lasts up to 30 s after the last such
  sale while a backlog is being staged, so that a storm's borrow timeouts do not repeat fences. The effect on a storm was not measured.
- **Unchanged.** A borrow that a reachable shard serves still lets the store sell more than `slice_if_cut`.
- **Tests.** `ShardOutageTest`, `RoamingAllowanceTest.allowanceAppliesWhileOnlyAnotherShardIsUnreachable` and
  `regressions/partitioned_cause_of_live_shard.py`. The first replaces `ShortageCauseTest.aRefusalIsPartitionedOnlyIfAWholeSliceIsShort`,
  which asserted a refusal that promise P3 forbids: that of a sale within `slice_if_cut`. An independent model reviewed that replacement.
  Like the old case, `ShardOutageTest` asserts a refusal's `cause` and `mode`.
- **Later fixes.** The suspension [refused borrowable sales](bug-suspension-refuses-borrowable-sales.md), and
  [omitted sales with goods in hand](bug-outage-finds-standby-units.md).
