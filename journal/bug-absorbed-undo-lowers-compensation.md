# An undo that a count absorbs lowers a compensation

- **Found by** an independent tester, a model: `absorbed_undo_leaves_overrun_uncompensated.py`.
- **Symptom.** A cut's overrun of 3 got no compensation, if that cut also undid a mistake which changed no balance.
- **Cause.** The undo's credit lowered the claim, and the withdrawn gain that offset it was left out.
- **Fix.** A claim includes all that counts and their revisions have changed of the balance.
- **Test.** `SoldGoodsTest.anUndoThatACountAbsorbsLowersNoCompensation`, and the oracle's `absorbed_undo_leaves_overrun`.
