# Fault seeds that still fail

One model found these seeds, which fail at 318f1210, and another traced them. No fix was released, and none has a directed test.

| Seed | Failure | Cause |
|---|---|---|
| 119 | P2: an item is oversold by 6, above the model's bound of 5 | The product. A correction that reveals an overrun is applied without a recall, in `applyCountDecreaseNow`, and leaves -5. A connected store then sells its remaining exclusive unit. The model's bound for P1 is also a unit too tight there. |
| 401165 | P5: recovery takes over 60 s | The product. A flipped bit damages a node's file of truncated entries. `LogReconciler` never deletes an unreadable file, so it stays until a salvage. Seed 410078 failed in the same way at 7e816997. |
| 401086 | P5: an overrun without a claim, at -15 | [An error of the model](model-rejects-summed-debt.md). |
| 401201 | P1: a count's loss exceeds the model's bound | An error of the model. A correction raises `unlocated` from -2 to 0, but the model uses -2 for the next count of that command. |

Seed 410521 failed at 7e816997 on an error of the harness, which remains. A hub node's graceful stop ends after `RecoveryPhase` has stopped
restarting nodes, so the audit times out.
