package com.valmere.escrow.hub.http;

import com.valmere.escrow.hub.wire.ResyncView;
import java.util.List;

/**
 * What a restore of the hubs has left to repair, as the API returns it.
 *
 * @param awaitsFirstRestart whether a shard was restored or moved, and no store has been restarted since
 * @param hubChangeCounts {@code Reply.hub_change_count}, in shard order
 * @param uncertainSkus the items with a count whose effect depends on an order of merges that no store has recorded, or with a repeated import row whose effect may differ from the original one
 * @param uncertainAccounts those that were imported after a restore, although a store had signed them up
 * @param storesWithUnknownSignups the replaying stores that may have signups which a shard lacks
 */
public record ResyncStatus(
        boolean awaitsFirstRestart,
        List<Long> hubChangeCounts,
        List<Range> missingRanges,
        List<String> uncertainSkus,
        List<String> uncertainAccounts,
        List<Integer> storesWithUnknownSignups) {
    /** Positions of {@code store} that neither the hubs nor any examined log has. */
    public record Range(int store, long afterPosition, long lastPosition) {}

    public static ResyncStatus of(List<ResyncView> shards) {
        return new ResyncStatus(
                shards.stream().anyMatch(ResyncView::getAwaitsFirstRestart),
                shards.stream().map(ResyncView::getHubChangeCount).toList(),
                shards.stream()
                        .flatMap(shard -> shard.getMissingRangesList().stream())
                        .map(range -> new Range(range.getStore(), range.getAfterPosition(), range.getLastPosition()))
                        .distinct()
                        .toList(),
                shards.stream()
                        .flatMap(shard -> shard.getUncertainSkusList().stream())
                        .sorted()
                        .toList(),
                shards.stream()
                        .flatMap(shard -> shard.getUncertainAccountsList().stream())
                        .sorted()
                        .toList(),
                shards.stream()
                        .flatMap(shard -> shard.getStoresWithUnknownSignupsList().stream())
                        .distinct()
                        .sorted()
                        .toList());
    }
}
