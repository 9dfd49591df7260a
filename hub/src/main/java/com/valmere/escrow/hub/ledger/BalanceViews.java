package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.accounts.BalanceBlocks;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.wire.BalanceView;
import java.util.Optional;

/** Describes accounts and gift cards to readers. */
record BalanceViews(Shard shard) {
    /** Returns nothing for a card whose issue was cancelled. */
    Optional<BalanceView> findView(Escrow escrow) {
        if (escrow.isCancelledCard()) {
            return Optional.empty();
        }
        return Optional.of(BalanceView.newBuilder()
                .setKey(escrow.getKey())
                .setBalance(escrow.getBalance())
                .setHeld(escrow.getTotalHeld())
                .setId(shard.table.getBalanceId(escrow.getKey()))
                .setImported(escrow.getImported())
                .setIsBlocked(BalanceBlocks.isBlocked(escrow))
                .setIsBlockPending(BalanceBlocks.isBlocked(escrow)
                        && shard.intents.getBlocks().isPending(escrow))
                .setIsParked(escrow.hasFlag(Escrow.Flag.PARKED))
                .build());
    }
}
