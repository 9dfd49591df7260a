# A restarted session kept a promotion of released units

- **Found by** a model, with `bin/simulate 1 1343 disasters`. It was not reproduced on real processes.
- **Symptom.** During a store's repair, the shard listed a slice of 2 units with an exclusive part of 3, and no pending directive. The pool lacked
  that unit until the repair's last step dropped the slices. The balance was right.
- **Cause.** The store released a standby unit while its promotion was in flight, which leaves a negative standby part at the shard. The store's next
  report or a new epoch normally undoes that. A fence or a rebuild discards the promotion, but from format version 3 keeps the slices.
- **Fix.** `SessionCommands.restartSession` raises each negative standby part to 0. It does not undo whole promotions, because the store may have applied them.
- **Cost.** Each fence and each step of a rebuild visits the shard's keys once more. If the store had applied the promotion, and its report of that is merged
  after the fence, the exclusive part is too low by the same units until the last step. The session is partitioned meanwhile, and its slice is unchanged.
- **Test.** `StandbyTest.sessionRestartCancelsThePromotionOfReleasedUnits`.
