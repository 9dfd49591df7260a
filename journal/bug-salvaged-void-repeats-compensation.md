# A salvaged void compensated a repaid debt again

- **Found by** a tester, a model, on real processes.
- **Symptom.** Earned points repaid a compensated debt of 100, and their void was salvaged. The debt had two compensations.
- **Cause.** A salvage posts one net change for each account, so `RepaidDebts` took a reversal for a redemption. The report that defers a rebuild's claims looked like one too. The
  opposite error existed as well: a salvaged credit hid a redemption, and a later overrun got no compensation.
- **Fix.** `HistoryReport` keeps an account's redemptions as a debit, and marks the rest of its net debit as reversed. A deferred claim no longer reaches `RepaidDebts`.
- **Cost.** None measurable: one more sum in a salvage's report.
- **Tests.** The three salvages of `RepaidDebtTest`, and `regressions/salvaged_void_repeats_points_compensation.py`.
- **Open.** A backlog of a store of 0.4.0 has one sum for reversals and roaming redemptions. Taking it for reversals would leave real overruns uncompensated, and a merge cannot read
  the history, so no fix was built. `Version4StoreTest` has the expected failure.
- **Lead.** A prefetch around a cut left the home store without its standby slice for 43 of the tester's 561 accounts. It was not examined.
