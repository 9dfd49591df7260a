# Two leads that broke no promise

A model tried both.

## Redeem, void, void and redeem in a cut

Not reproduced in the store's state machine. `StoreStateMachineTest.repeatedVoidsInACutRestoreARedemptionOnce` voids two redemptions twice each,
with slices below, at and above the allowance. Exactly the original limit is spendable afterwards. It was not run on real processes.

## Gift-card money that no store can spend in an outbound cut

Reproduced on real processes. Store 1 held a card of 500, its outbound link failed, and store 2 tried to pay 10. Store 1 received the recall and
released 250, but could not report that. Store 1 then had 250 available, and store 2 got `held_elsewhere`. After the heal, the card paid all 500.

No protocol avoids this without letting a card pay twice. The holder must stop spending an amount before another store may spend it. If its report
of that is lost, it receives the same messages as when the report arrives and only the replies are lost. In that case the other store may have spent
the amount, so the holder cannot take it back. The shard likewise cannot tell a lost report from a lost recall, so it cannot grant the amount.
