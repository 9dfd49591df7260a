package com.valmere.escrow.bench.storm;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What a {@link RecoveryWatch} saw. Times are on the chain's clock.
 *
 * @param hubPositions for each cut-off store, how far hub 1 had merged or archived it when the watch began
 * @param storePositions each cut-off store's own position then, which the hubs have to reach
 */
record Recovery(Map<Integer, Long> hubPositions, Map<Integer, Long> storePositions, List<Hub> hubs) {
    enum Milestone {
        /** The hub shows the first event that it lacked. */
        FIRST_EVENT,
        /** A linearizable read shows every backlog as merged, and every planted overrun as compensated. */
        BALANCES,
        /** The hub answers with the end of every backlog, from its own archive or from another hub's. */
        READABLE,
        /** The hub's own archive has every backlog. */
        HISTORY,
        /** Every cut-off store has finished its recovery. */
        CONNECTED;

        String getKey() {
            return name().toLowerCase(Locale.ROOT) + "_ms";
        }
    }

    /** When a hub first showed one cut-off store as such. */
    enum StorePhase {
        MERGED,
        ARCHIVED,
        CONNECTED
    }

    /** A milestone or a phase that was not reached has no time. */
    record Hub(
            int hub,
            Map<Milestone, Long> timesNs,
            List<Sample> samples,
            Map<Integer, Map<StorePhase, Long>> timesNsByStore) {}

    /** One answer of a hub. The last count is of the stores that were not cut off, and the others of those that were. */
    record Sample(
            long timeNs, long mergedCount, long archivedCount, long connectedCount, long otherDisconnectedCount) {}
}
