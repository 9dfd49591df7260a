# Each find renews the found limit

- **Found by** an independent tester, a model: `connected_finds_sell_below_zero.py`.
- **Symptom.** A connected chain sold 200 of 100 units.
- **Cause.** A find that the record covers can cause a shortfall, and every shortfall raised the found limit.
- **Fix.** The shortfall of a find raises no limit.
- **Test.** `SoldGoodsTest.theShortfallOfAFindDoesNotRenewTheFoundLimit`.
