# A store's retirement left its open orders sold

**Found by** a tester (a model). `store retire` succeeded with an open order of 4. Nothing could void it afterwards, so the balance stayed 4 too low.

**Cause.** The command checked pending delivery lines, but not orders.

**Fix.** It leaves a connected store open, and names the orders. The retirement of a cut-off store is recorded before its orders are known, so the
command then names them in a warning. That case, `--force` and `--lost` still need a hub adjustment.

**Test.** `retirement_strands_open_order.py`.
