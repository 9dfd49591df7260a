package com.valmere.escrow.hub.http;

import com.valmere.escrow.hub.wire.ResyncView;
import java.util.List;

/**
 * What a restore of the hubs has left to repair, as the API returns it.
 *
 * @param isCatalogPending whether a shard creates no items, because it may lack some that the stores know
 */
public record ResyncStatus(boolean isCatalogPending, List<Range> missingRanges) {
    /** Positions of {@code store} that neither the hubs nor any examined log has. */
    public record Range(int store, long afterPosition, long lastPosition) {}

    public static ResyncStatus of(List<ResyncView> shards) {
        return new ResyncStatus(
                shards.stream().anyMatch(ResyncView::getIsCatalogPending),
                shards.stream()
                        .flatMap(shard -> shard.getMissingRangesList().stream())
                        .map(range -> new Range(range.getStore(), range.getAfterPosition(), range.getLastPosition()))
                        .distinct()
                        .toList());
    }
}
