# Two wrong answers after a salvage (open)

A tester (a model) found both on real processes. The causes are from reading, and no fix has been attempted.

| Scenario | Symptom | Likely cause |
|---|---|---|
| `salvage_order_loses_counted_gain.py` | The record is 3, and the balance 0. Release 0.4.0 is right. | `ItemReplay` takes what an earlier salvage's revision drew for units drawn before the fork, so they absorb the salvaged gain. |
| `salvaged_void_repeats_points_compensation.py` | A debt of 100 points has two compensations. | `NetSums.createNetSum` turns a reversal into `spent`, so `RepaidDebts` takes the void for a redemption. |

Its leads: four more of 150 balances differed from its model after two salvages, perhaps by the reserve. A prefetch around a cut left the home store without its standby slice for 43 of 561 accounts.
