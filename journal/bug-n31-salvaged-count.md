# N31: a salvaged count deducted a loss twice

**Found by** an independent tester of the fixes, a model.

**How it showed.** A lost log had a sale and a correct count after it. The rebuilt store counted again, and the salvage left 940 units
for 970.

**Cause,** by the tester's reading. `KeySumsBuilder.replaceCounts` keeps a salvaged count as an ordinary one if its quantity equals
the replay's.

**State.** Nobody changed that code. The test below was written as an expected failure, and passes since the fixes of N17 to N21
and B9 were merged. Which of them did that was not traced. A salvaged log with an item's latest count still deducts twice, and is
a known issue.

**Test.** `RepairKnownIssuesTest.lossThatASalvagedCountReflectsIsDeductedOnce`.
