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
- **Their cost,** found by a tester, a model. The store cannot tell whether a prefetch in flight includes the reversed points. So a
  redemption within one round trip of the void may borrow again. At round trips of 100, 250 and 400 ms, the median of 60 was 0.29,
  0.62 and 0.97 s, against the tester's 0.10, 0.27 and 0.41 s before. At 400 ms, 23 were refused, against 8.
- **Tests.** `StoreStateMachineTest.reversedPointsLeaveTheSliceAndTheAllowance`, `PointsReversalTest`.
