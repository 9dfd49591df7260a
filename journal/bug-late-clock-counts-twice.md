# Sales that a late clock stamped counted twice after a rollback (partly fixed)

- **Found by** disaster seed 8401, and traced by a reviewer, a model.
- **Symptom.** After the resync, four sales counted twice. They were listed as uncertain, although they preceded the fork.
- **Cause.** Their leader's clock was set back by 35 hours during its term. They were dated before the store's first term, so
  `ReportedTerms.isRolledBack` took them for an earlier branch.
- **Fix.** A leader reports a new term when its clock falls below the time of its election, and when it passes that time again.
  The shards' terms then cover those times, which confirms the sales.
- **Rejected.** Ignoring the first term fails `ReportedTermsTest`. Ignoring it only beyond its own positions would miss a step
  during that term, and would take the sales of an old copy with a late clock for merged.
- **Cost.** After such a step, that leader's reports grow by about 15 bytes. Each step takes one of the 16 terms that a shard keeps.
- **Still open.** A shard learns nothing of a step if the store is cut off until its clock is corrected. The surviving log then looks like
  that of an old copy which was started with a late clock, whose sales no shard has merged. Only the destroyed log shows the difference.
- **Tests.** `DestroyedBranchTest.saleRecordedWithALateClockBeforeARollbackCountsOnce`, and the seed in `ChainSimulationTest`.
  Expected to fail: `DestroyedBranchTest.saleRecordedWithALateClockInACutCountsOnce`.
