# A sale that overtook a recall left a lender without its own goods

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** Two stores had records of 30. One prefetched 60, and sold 30 about 1.7 s later. The other kept a slice of 20, and refused its own
  goods in its next cut.
- **Cause.** A pass that recalls units relies on their release to request the pass that grants them. The sale left the recall nothing to release.
- **Fix.** From format version 3, the acknowledgement of a recall or a demotion counts as a release while a store waits for the item.
- **Cost.** One more pass for each such recall that releases nothing.
- **Tests.** `StandbyTest.aLenderIsRefilledAlthoughASaleOvertakesTheRecall` and `regressions/sale_overtakes_recall.py`.
