package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.StorePositions;

/** Tells how much of each store's history is in a shard's balances. */
final class MergedHistory {
    private MergedHistory() {}

    static long getPosition(Shard shard, Session session) {
        // Until a rebuilt store runs, no node can supply the empty block that covers its gap.
        RestartPoint restartPoint = shard.rebuilds.findRestartPoint(session);
        return restartPoint == null ? session.getMergedPosition() : restartPoint.getArchivedPosition();
    }

    /** Returns whether the shard has accepted a signup or an issue that the store's history may still lack. */
    static boolean awaitsIntentOutcome(Shard shard, Session session) {
        return !session.isRetired()
                && (session.getDirectives().hasPendingAcceptance()
                        || shard.intents.hasHeldAcceptance(session.getStore()));
    }

    /** Fills what {@code get_merged_balance} returns besides the balance of {@code key}. */
    static void addPositions(Shard shard, long key, QueryResult.Builder result) {
        StorePositions.Builder positions = result.getMergedPositionsBuilder();
        for (Session session : shard.sessions.getAll()) {
            positions.addStores(session.getStore()).addPositions(getPosition(shard, session));
            // A signup changes no balance.
            if (Keys.isGiftCard(key) && awaitsIntentOutcome(shard, session)) {
                result.addStoresAwaitingOutcome(session.getStore());
            }
        }
    }
}
