# A lower recount raised the balance

- **Found by** the simulation: fault seed 5550197 at f789a6db.
- **Symptom.** A count added 7 units, and hub adjustments removed 18. A recount that was 5 lower then raised the balance from 2 to 4.
- **Cause.** Adjustments that exceed the corrected stock were taken for a repair of the count's whole gain.
- **Fix.** Adjustments that exceed the gains of all correctable counts cannot be repairs alone, so their sum does not show the size of a repair.
  The repair then stops at the correction's own change, and `uncertain_adjustment` reports the rest.
- **Rejected,** by argument: never letting a lower count raise the balance. After a count of 200, a repair to 20 and a recount of 21, it must rise by 1.
- **Cost and limit.** Format version 3. After a full repair and a real loss, the balance is too low by that rest until an operator posts it.
  A real loss within those gains is the same request as a repair, and is still taken for one.
- **Test.** `CountCorrectionTest.aDownwardCorrectionAfterALargeAdjustmentDoesNotRaiseTheBalance` and
  `aCorrectionReportsThePossibleRemainderOfARepairBesideALoss`. The seed passes at f789a6db with this limit added.
