package com.valmere.escrow.store.statistics;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.SaleStatistics;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import com.valmere.escrow.store.wire.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Sends the store's {@link SaleStatistics} to the hubs. Every replica counts the outcomes that it applies, so a new leader
 * has the same counts. The outcomes before a restart or a snapshot are read from the event log, newest first, in the
 * background and only while the node leads. Confined to the event loop.
 */
public final class StatisticsPublisher {
    private static final long INTERVAL_MS = 10_000;
    private static final int SAMPLED_BASKETS_PER_INTERVAL = 100;
    private static final int BACKFILL_RECORD_COUNT = 1_000;
    private static final long BACKFILL_PAUSE_MS = 100;

    private final NodeContext context;
    private final Replica<?> replica;
    private final StoreStateMachine stateMachine;
    private final Supplier<NodeId> gateway;
    private final BasketSample basketSample = new BasketSample();
    private RecentSales recentSales = new RecentSales();
    /** {@link #recentSales} lacks the outcomes up to this position. */
    private long backfillPosition;

    private boolean isBackfilling;

    public StatisticsPublisher(
            NodeContext context, Replica<?> replica, StoreStateMachine stateMachine, Supplier<NodeId> gateway) {
        this.context = context;
        this.replica = replica;
        this.stateMachine = stateMachine;
        this.gateway = gateway;
    }

    public void start() {
        stateMachine.setOutcomeListener(this::countOutcome);
        replica.addLeadershipListener(basketSample::discardBaskets);
        basketSample.renewQuota(SAMPLED_BASKETS_PER_INTERVAL);
        context.loop().scheduleRepeatedly(INTERVAL_MS, this::publishStatistics);
    }

    public BasketSample getBasketSample() {
        return basketSample;
    }

    /** Call it whenever the state has been replaced. */
    public void resetCounts() {
        recentSales = new RecentSales();
        backfillPosition = stateMachine.getState().getLog().getPosition();
    }

    private void countOutcome(Outcome outcome) {
        if (RecentSales.isSale(outcome)) {
            recentSales.addSale(outcome);
        }
    }

    private void publishStatistics() {
        basketSample.renewQuota(SAMPLED_BASKETS_PER_INTERVAL);
        if (!isBackfilling) {
            continueBackfill();
        }
        StoreState state = stateMachine.findState();
        // A store is upgraded only after every hub node, and a node of version 1 does not know the channel.
        if (state == null || !replica.isLeader() || !state.isUpgraded() || state.getMode() == Mode.PARTITIONED) {
            return;
        }
        // Partial counts would replace the complete ones at the hubs.
        if (backfillPosition != 0) {
            return;
        }
        SaleStatistics statistics = recentSales
                .summarizeSales(context.loop().getWallTimeMs(), key -> findSku(state, key))
                .setStore(context.id().group())
                .setSampledBasketCount(basketSample.getSampledCount())
                .setCoveredBasketCount(basketSample.getCoveredCount())
                .build();
        context.network().send(gateway.get(), Channel.STATISTICS, statistics.toByteString());
    }

    /** After a restart point, the catalog may lack the items of earlier outcomes. */
    private static Optional<String> findSku(StoreState state, long itemKey) {
        return Keys.getItemIndex(itemKey, state.getShardCount())
                        < state.getCatalog().getItemCount(state.getShard(itemKey))
                ? Optional.of(state.getCatalog().getSku(itemKey))
                : Optional.empty();
    }

    private void continueBackfill() {
        isBackfilling = false;
        StoreState state = stateMachine.findState();
        if (backfillPosition == 0 || state == null || !replica.isLeader()) {
            return;
        }
        LogReader reader = state.getLog().createSalvageReader();
        long lastPosition = reader.findPositionAtOrBefore(backfillPosition);
        long afterPosition = Math.max(reader.getStartPosition(), lastPosition - BACKFILL_RECORD_COUNT);
        if (afterPosition >= lastPosition) {
            backfillPosition = 0;
            return;
        }
        isBackfilling = true;
        RecentSales target = recentSales;
        Futures.runAfter(
                context.loop(),
                context.loop().runInBackground(() -> readOutcomes(reader, afterPosition, lastPosition)),
                outcomes -> {
                    if (target.equals(recentSales)) {
                        countBackfill(outcomes, afterPosition);
                    }
                    context.loop().schedule(BACKFILL_PAUSE_MS, this::continueBackfill);
                },
                () -> isBackfilling = false);
    }

    private void countBackfill(List<Outcome> outcomes, long afterPosition) {
        long nowMs = context.loop().getWallTimeMs();
        List<Outcome> recent = outcomes.stream()
                .filter(outcome -> RecentSales.isRecent(outcome, nowMs))
                .toList();
        recent.forEach(this::countOutcome);
        backfillPosition = recent.isEmpty() && !outcomes.isEmpty() ? 0 : afterPosition;
    }

    private static List<Outcome> readOutcomes(LogReader reader, long afterPosition, long lastPosition)
            throws IOException {
        List<Outcome> outcomes = new ArrayList<>();
        reader.scanRecords(afterPosition, lastPosition, record -> {
            if (record.hasOutcome()) {
                outcomes.add(record.getOutcome());
            }
            return true;
        });
        return outcomes;
    }
}
