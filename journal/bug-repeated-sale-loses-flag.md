# A repeated sale loses its flag

**Found by** a tester (a model), with `repeated_sale_in_hand_reserves_goods.py`. It was a regression against 0.4.0.

**Symptom.** A store with a record of 0 sold 7 units with `goods_in_hand`, voided the sale, repeated it and counted. The 7 stayed reserved for nobody.

**Cause.** A store reports a draw, and its flag, only at a new minimum of its book. The shard forgot the flag at the void, and the repeated sale reached no new minimum.

**Fix.** The shard keeps those units as drawn in hand until the store's next count, as it already did if one report had all three requests. That replaces the rule which freed the draws of *any*
voided sale. The oracle showed that this rule erred high: the customer can have returned another store's goods, and the void of one sale freed the draws of another.

**Tests.** The script, now a regression test, and the oracle's histories from `repeated_sale_in_hand_reserves_nothing` to `void_frees_no_other_sale`. All failed before, except
`voided_sale_in_hand_reserves_nothing`, which guards the deleted rule's one valid case.

**Cost.** If a sale *without* the flag is voided, a real gain of that store's next count is reserved up to its draw, even if the sale was repeated with the flag. That errs low, and is listed after a stocktake.
An exact answer needs a new effect in the store's log, which was not built.
