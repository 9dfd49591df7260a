# A repeated sale loses its flag

**Found by** a tester (a model), with `repeated_sale_in_hand_reserves_goods.py`. It was a regression against 0.4.0.

**Symptom.** A store with a record of 0 sold 7 units with `goods_in_hand`, voided the sale, repeated it and counted. The 7 stayed reserved for nobody.

**Cause.** A store reports a draw, and its flag, only at a new minimum of its book. The shard forgot the flag at the void, and the repeated sale reached no new minimum.

**First fix.** The shard keeps those units as drawn in hand until the store's next count. That replaces the rule which freed the draws of *any* voided sale. The oracle showed that this rule erred high:
the customer can have returned another store's goods, and the void of one sale freed the draws of another.

It oversold, as a second tester (a model) showed: after a mistyped sale in hand and its void, a sale *without* the flag inherited it. So any sale that reaches that depth again now ends the kept flag, and
**the bug is open again**. It errs low, and is listed after a stocktake.

**The exact fix** was built, but not landed. A sale in hand records a new effect of format version 5, the units that it takes below 0 without a new minimum (`min(quantity, -book)` less its draw). The report has
it as a sum, and the shard subtracts it where it ends the kept flag, in `StockMerger.applyToRecord` and `CountMerger`. Both testers' scripts passed with it. `BlockTest`'s golden file failed, probably because
its random operations draw from all kinds of effect, and no time was left for a full run on a changed log format.

**Tests.** The oracle's histories from `repeated_sale_in_hand_reserves_nothing`, which is marked, to `void_frees_no_other_sale`. `voided_flag_frees_no_later_sale` has the second tester's requests.

**Cost.** If a sale without the flag is voided, a real gain of that store's next count is reserved up to its draw. A mistyped flag still frees a later sale, within the found limit, if one report has the mistake,
its void and that sale, as in a cut.
