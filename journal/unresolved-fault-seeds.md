# Fault seeds that fail without an established cause

A model found these seeds, which fail at 318f1210. It is undetermined whether the product or the check is wrong. None has a test.

| Seed | Failure | Trace so far |
|---|---|---|
| 119 | P2: an item is oversold by 6, above the model's bound of 5 | A backlog with a net debit of 8 oversells by 4, which its count of 4 hides. A connected store twice counts a record of -1 as 0, and each adds a unit. The first count's correction to 0 removes all 6 without waiting for a recall. |
| 401086 | P5: an overrun without a claim, at -15 | Compensations total 16, and a correction restores 1 unit of debt. It resembles [an error of the model](model-rejects-summed-debt.md). |
| 401201 | P1: a count that is 5 higher adds 7 | The correction also releases 2 units that another store's later count had withheld for an overrun, which was already compensated. |
| 401165 | P5: recovery takes over 60 s | A store node preserves truncated, unanswered entries. Not traced further. |

Two more seeds failed at 7e816997 on errors of the harness, which remain. Both runs end before their final checks.

| Seed | Cause |
|---|---|
| 410078 | A flipped bit damages a node's file of truncated entries. The node keeps an unreadable file by design, but the harness forbids any preserved log. |
| 410521 | A hub node's graceful stop ends after `RecoveryPhase` has stopped restarting nodes, so the audit times out. |
