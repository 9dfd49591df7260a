# A cut's count hid its overrun of unlocated stock

A tester (a model) found it on real processes. Release 0.4.0 compensated the overrun.

**Symptom.** A cut-off store sold unlocated units, partly in hand, and counted. 29 of 26 units were sold, and all 3 were shortfall.

**Cause.** Units in hand beyond the unlocated stock count as unrecorded goods. The shard read that stock after the backlog's own count had located it.

**Fix.** It takes the higher of that stock before and after the backlog's scarce reports.

**Test.** `count_in_cut_hides_overrun_of_unlocated_stock.py`.
