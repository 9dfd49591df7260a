# J5: the console overstated the stock at risk

**Found by** an independent tester, a model.

**How it showed.** With records of 1 and 35 at stores 1 and 3, and stores 1 and 2 cut off, it showed 12 where 7 could be
oversold.

**Cause.** It subtracted the stock from all slices, although a connected store cannot spend its standby part.

**Fix.** `/v1/overcommitted-items` has `at_risk`, from the sum that selects its items.

**Cost and limits.** That sum no longer ends early, so in a large cut one query checks fewer items.

**Test.** `ConsoleIncidentTest.stockAtRiskExcludesTheStandbyPartsOfConnectedStores`.
