# N1: reversed points stayed spendable

- **Found by** an independent tester, a model.
- **Symptom.** A cut-off store voided a sale that had earned 1,000 points, and then redeemed them, with roaming and reclaim off.
- **Cause.** A reversal was booked only as an overdraft, which changes neither the slice nor the allowance.
- **Fix.** From format version 3, a void or a return releases the reversed points from the slice, and counts them against the
  allowance. A sale of the same cut is exempt, because the shard cannot have granted its points.
- **Cost.** The store cannot tell whether its slice included those points, so the slice may fall although the balance covers it, until
  a later purchase refills it.
- **Grants in flight** at first survived the reversal. A session now keeps its unmerged reversals, and withdraws what the slice lacked from
  any increase of the slice that the shard sent before it merged them. A batch of directives has the reply's merged position for
  that. A grant that travels with the answer to the reversal is followed by its recall.
- **Tests.** `StoreStateMachineTest.reversedPointsLeaveTheSliceAndTheAllowance`, `PointsReversalTest`.
