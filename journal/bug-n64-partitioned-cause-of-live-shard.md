# N64: with one shard down, a store refuses its own slice as `partitioned`

- **Found by** an independent tester, a model. **Open.**
- **Symptom.** Shard 1 had no quorum. The store showed `partitioned` and a `slice_if_cut` of 34 for an item of shard 2. A sale of 34, whose
  borrow failed, was refused with `available` 25 and the cause `partitioned`.
- **Cause.** `Coverage.checkDebit` follows the session of the key's shard, which is live, so only the exclusive part may be spent. That is
  right. `Coverage.getCause` follows the store's mode, which is the worst of its sessions.
- **Failed attempt.** The cause was taken from the key's session. A refusal then has the mode `partitioned` with another cause, also at the
  start of an ordinary cut, since the leases lapse one after another. That breaks the released rule that a partitioned store gives no
  other cause, which `ShortageCauseTest`, the simulation and the history checker all check.
- **Test.** `partitioned_cause_of_live_shard.py`, which is expected to fail.
