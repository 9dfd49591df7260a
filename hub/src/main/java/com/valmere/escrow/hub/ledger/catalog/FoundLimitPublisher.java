package com.valmere.escrow.hub.ledger.catalog;

import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.wire.FoundLimits;

/** Tells the stores how much of each item they may book as found between two counts. */
public record FoundLimitPublisher(EscrowTable table, Sessions sessions, Settings settings) {
    long getLimit(Item item) {
        if (item.isLaunch() || item.forbidsOversell() || settings.forbidsOversell()) {
            return 0;
        }
        return Math.min(settings.getFoundLimit(), Quantities.LIMIT / item.getLineQuantity()) * item.getLineQuantity();
    }

    /** Runs {@code change}, and publishes the item's limit if that changed it. */
    public void publishAfter(Item item, Runnable change) {
        long oldLimit = getLimit(item);
        change.run();
        if (getLimit(item) != oldLimit) {
            publishRange(item.getIndex(), item.getIndex() + 1);
        }
    }

    /** Sends every live store the limits of the items with indexes in {@code [firstIndex, endIndex)}. */
    public void publishRange(int firstIndex, int endIndex) {
        for (Session session : sessions.getAll()) {
            if (!session.hasStockRecords()) {
                continue;
            }
            if (session.acceptsGrants()) {
                session.getDirectives().addFoundLimitPages(firstIndex, endIndex);
            } else {
                session.markFoundLimitsStale(firstIndex);
            }
        }
    }

    /** Sends a store the limits that it has missed. */
    public void catchUp(Session session) {
        if (session.hasStockRecords() && session.acceptsGrants()) {
            session.getDirectives().addFoundLimitPages(session.takeFirstStaleFoundLimit(), table.getItemCount());
        }
    }

    public FoundLimits createPage(int firstIndex, int count) {
        FoundLimits.Builder page = FoundLimits.newBuilder().setFirstIndex(firstIndex);
        for (int index = firstIndex; index < firstIndex + count; index++) {
            page.addLimits(getLimit(table.getItem(index)));
        }
        return page.build();
    }
}
