# A prefetch before a storm withheld a member's points

- **Found:** by an independent tester, a model: `prefetch_before_storm_strands_points`.
- **Symptom:** store 2 scanned a card whose home store is 1, and both were cut off half a second later. Connected stores then refused every redemption with `held_elsewhere`.
- **Cause:** the prefetch left the home store's standby slice in place for its whole hold. Both stores could spend the balance, which is all that the oversell limit allows.
- **Fix:** `StandbyLoans` recalls the other stores' standby points at the grant. After the hold it recalls what the borrower has left, and grants that to them again.
- **Test:** `PrefetchBeforeCutTest`. It replaces the script, which passes unchanged.
- **Cost:** a prefetch away from home takes two more directives and one more release. A home store that is cut off during the checkout has only its roaming allowance, and what
  it has not lent, until its heal. It lends at most 5,000 points.
- **Measured:** `bench flap --simulated --stores 30 --items 20000 --duration-s 120 --seed 2`, one run each, on builds that also differ by other fixes. The flapping stores' false refusals
  rose from 0.109% to 0.114%, and their sales that borrow from 0.135% to 0.143%. The other stores' refusals stayed at 0.002%, and the p99 at 2 ms. The shards' load was not measured.
- **Limit:** both stores still hold the points for one round trip after the grant, as they do for a sale's own borrow.

Three things cannot all hold within the limit: the home store keeps the balance in any cut, a prefetch makes it spendable at once elsewhere, and a connected store can redeem it. Only
the last is a promise.

| Option | Verdict, by argument |
|---|---|
| Raise the account's limit by the prefetch | Weakens the documented bound. |
| Prefetch only half | Connected stores would still refuse the other half. |
| Let the points stay with the last store | The home store would lose its slice after each visit elsewhere. |
| Grant them back when the hold expires | A cut is noticed after 5 s, and the hold lasts 1.5, so both stores would hold them again. The grant must follow the release. |
