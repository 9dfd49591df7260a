package com.valmere.escrow.hub.ledger.catalog;

import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.block.CatalogSegments;
import com.valmere.escrow.protocol.wire.Directive;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Tells the stores how much of each item they may book as found between two counts. */
public record FoundLimitPublisher(EscrowTable table, Sessions sessions, Settings settings, SegmentCache segments) {
    public FoundLimitPublisher(EscrowTable table, Sessions sessions, Settings settings) {
        this(table, sessions, settings, new SegmentCache());
    }

    public long getLimit(Item item) {
        if (item.isLaunch() || item.forbidsOversell() || settings.forbidsOversell()) {
            return 0;
        }
        long limit =
                Math.min(settings.getFoundLimit(), Quantities.LIMIT / item.getLineQuantity()) * item.getLineQuantity();
        return limit == 0 ? 0 : Quantities.add(limit, item.getSums().get(ItemSums.Field.EXTRA_FOUND_LIMIT));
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
        segments.invalidateRange(firstIndex, endIndex);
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

    /** Returns {@code directive} with the current limits of its {@code itemCount} items. */
    public Directive fillDirective(Directive directive, int itemCount) {
        int firstIndex = directive.getFoundLimits().getFirstIndex();
        int endIndex = firstIndex + itemCount;
        LongStream limits = IntStream.range(firstIndex, endIndex).mapToLong(index -> getLimit(table.getItem(index)));
        Directive.Builder filled = directive.toBuilder();
        if (itemCount > 1) {
            filled.setSegment(segments.getOrEncode(
                    firstIndex, endIndex, () -> CatalogSegments.encodeFoundLimits(limits.toArray())));
        } else {
            limits.forEach(filled.getFoundLimitsBuilder()::addLimits);
        }
        return filled.build();
    }
}
