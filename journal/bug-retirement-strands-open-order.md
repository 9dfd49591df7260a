# A store's retirement left its open orders sold

**Found by** a tester (a model). `store retire` succeeded with an open order of 4. Nothing could void it afterwards, so the balance stayed 4 too low.

**Cause.** The command checked pending delivery lines, but not orders.

**Fix.** It leaves a connected store open, and names the orders. The retirement of a cut-off store is recorded before its orders are known, so the
command then names them in a warning. That case, `--force` and `--lost` still need a hub adjustment.

**Test.** `retirement_strands_open_order.py`.

## A store that was cut off

A store of format version 5 now voids its open orders when it applies its first retirement directive, so its last reports include them. That covers a store which was cut off, and
`--force` once the store reconnects. `RetirementTest.storeVoidsItsOpenOrders` shows it. With `--lost`, no store is left to log the voids; deriving them in the salvage was not attempted.
