package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.accounts.BalanceBlocks;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.CommandResult;

/** Advances the claims, removals and borrows that wait on a key, at the end of each command and with each tick. */
record KeyReviews(Shard shard) {
    void reviewTouchedKeys() {
        shard.settlement.endGraceIfDue().forEach(this::touchKey);
        shard.settlement.listResumableKeys().forEach(this::touchKey);
        shard.watchedKeys.reviewTouched(this::reviewKey);
        shard.settlement.finishCommand();
    }

    boolean needsTick() {
        return !shard.borrows.getKeys().isEmpty()
                || !shard.settlement.getPostponedKeys().isEmpty()
                || shard.settlement.awaitsGraceEnd()
                || !shard.prefetchHolds.isEmpty()
                || !shard.stock.getWaitingKeys().isEmpty()
                || shard.rebalancer.hasRequestThrough(Long.MAX_VALUE)
                || shard.stormDetector.isStorm();
    }

    CommandResult.Builder applyTick() {
        shard.clock.countTick();
        shard.refills.expireHolds(shard.table);
        shard.stormDetector.countTick();
        if (!shard.stormDetector.isStorm()) {
            shard.rebalancer.runPasses(this::isAwaited);
        }
        shard.borrows.getKeys().forEach(this::touchKey);
        shard.stock.getWaitingKeys().forEach(this::touchKey);
        shard.settlement.getPostponedKeys().forEach(this::touchKey);
        shard.settlement.getPostponedKeys().clear();
        return Results.ofOk();
    }

    /** Advances everything that waits on a key, and returns whether the key must stay watched. */
    private boolean reviewKey(Escrow escrow) {
        long key = escrow.getKey();
        shard.settlement.settleClaims(escrow);
        shard.stock.advanceRemovals(escrow);
        boolean hasRemoval = shard.stock.getWaitingKeys().contains(key);
        shard.denials.liftStaleMarkers(escrow);
        long oldExclusive = escrow.getTotalExclusive();
        shard.borrows.serveBorrowers(escrow, !hasRemoval);
        // The report of a borrower's sale rebalances the key. Rebalancing now could recall the units before they are
        // sold.
        boolean awaitsSale = escrow.getTotalExclusive() > oldExclusive
                || shard.borrows.getKeys().contains(key);
        if (!(escrow instanceof Item) && !awaitsSale) {
            shard.refills.balanceSlices().trimStandby(escrow);
        }
        if (BalanceBlocks.isBlocked(escrow)) {
            shard.intents.getBlocks().recallSlices(escrow);
            return isAwaited(key) || escrow.getTotalHeld() > 0;
        }
        boolean hasExcessStandby = escrow instanceof Item item
                ? shard.rebalancer.reviewStandby(item)
                : shard.refills.balanceSlices().hasUnreachableExcess(escrow);
        boolean mustStayWatched =
                isAwaited(key) || hasExcessStandby || escrow.isOvercommitted() || shard.denials.hasMarkers(key);
        if (!mustStayWatched && !awaitsSale && escrow instanceof Item item) {
            shard.refills.requestPassIfPlanned(item);
        }
        return mustStayWatched;
    }

    /** Returns whether a claim, a removal or a borrower waits for units of the key. */
    private boolean isAwaited(long key) {
        return shard.settlement.hasClaims(key)
                || shard.stock.getWaitingKeys().contains(key)
                || shard.borrows.getKeys().contains(key);
    }

    void touchKey(long key) {
        shard.watchedKeys.markForReview(shard.table.get(key));
    }
}
