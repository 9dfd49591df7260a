package com.valmere.escrow.hub;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerSummary;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.Metrics;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Gauges of this node's replica of its shard. They are read only when the metrics are scraped. */
final class LedgerMetrics {
    private final Metrics metrics;
    private final Ledger ledger;
    private LedgerSummary summary = LedgerSummary.getDefaultInstance();
    private long summaryIndex = -1;

    LedgerMetrics(Metrics metrics, Ledger ledger) {
        this.metrics = metrics;
        this.ledger = ledger;
    }

    void registerGauges() {
        registerModeGauge("connected", SessionMode.SESSION_MODE_CONNECTED);
        registerModeGauge("recovery", SessionMode.SESSION_MODE_RECOVERY);
        registerModeGauge("partitioned", SessionMode.SESSION_MODE_PARTITIONED);
        metrics.registerGauge(
                "escrow_hub_open_claims",
                "Claims that await settlement.",
                () -> sumSessions(SessionView::getOpenClaimCount));
        metrics.registerGauge(
                "escrow_hub_unapplied_directives",
                "Directives that stores have not applied.",
                () -> sumSessions(session -> session.getLastDirective() - session.getAppliedDirective()));
        metrics.registerGauge(
                "escrow_hub_store_memory_ratio",
                "The highest share of store_memory_limit_bytes that an open store uses.",
                () -> (double) streamSessions()
                                .mapToLong(SessionView::getMemoryUsageBytes)
                                .max()
                                .orElse(0)
                        / getSummary().getSettings().getStoreMemoryLimitBytes());
        metrics.registerGauge(
                "escrow_hub_shard_memory_ratio",
                "The share of shard_memory_limit_bytes that all stores use.",
                () -> (double) getSummary().getRetainedSizeBytes()
                        / getSummary().getSettings().getShardMemoryLimitBytes());
        registerSummaryGauge("items", "Items in the shard.", LedgerSummary::getItemCount);
        registerSummaryGauge("accounts", "Accounts in the shard.", LedgerSummary::getAccountCount);
        registerSummaryGauge("compensations", "Compensations ever recorded.", LedgerSummary::getCompensationCount);
        registerSummaryGauge(
                "overcommitted_keys",
                "Keys whose slices exceed their balance.",
                LedgerSummary::getOvercommittedKeyCount);
        registerSummaryGauge(
                "pending_external_actions", "External actions not yet sent.", LedgerSummary::getPendingActionCount);
        registerSummaryGauge(
                "in_doubt_external_actions",
                "External actions whose outcome an operator must find out.",
                LedgerSummary::getInDoubtActionCount);
        registerSummaryGauge(
                "failed_external_actions",
                "Rejected external actions that no operator has resolved.",
                LedgerSummary::getFailedActionCount);
        registerSummaryGauge("merged_entries", "Report entries ever merged.", LedgerSummary::getMergedEntryCount);
        registerSummaryGauge("borrows", "Borrows ever requested.", LedgerSummary::getBorrowCount);
        registerSummaryGauge("grants", "Grants ever issued.", LedgerSummary::getGrantCount);
        registerSummaryGauge("recalls", "Recalls ever issued.", LedgerSummary::getRecallCount);
        registerSummaryGauge(
                "rebalanced_slices",
                "Slices that rebalancing passes have ever visited.",
                LedgerSummary::getVisitedStoreCount);
        registerSummaryGauge("state_size_bytes", "The size of the shard's state.", LedgerSummary::getStateSizeBytes);
    }

    private void registerModeGauge(String label, SessionMode mode) {
        metrics.registerGauge(
                "escrow_hub_sessions",
                "Sessions of open stores, by mode.",
                () -> sumSessions(session -> session.getMode() == mode ? 1 : 0),
                "mode",
                label);
    }

    private void registerSummaryGauge(String name, String help, ToLongFunction<LedgerSummary> value) {
        metrics.registerGauge("escrow_hub_" + name, help, () -> value.applyAsLong(getSummary()));
    }

    /** A summary scans the watched keys, so the gauges of a scrape share one. */
    private LedgerSummary getSummary() {
        if (summaryIndex != ledger.getAppliedIndex()) {
            summaryIndex = ledger.getAppliedIndex();
            summary = ledger.query(LedgerQuery.newBuilder()
                            .setGetSummary(Tick.getDefaultInstance())
                            .build())
                    .getSummary();
        }
        return summary;
    }

    private double sumSessions(ToLongFunction<SessionView> value) {
        return streamSessions().mapToLong(value).sum();
    }

    private Stream<SessionView> streamSessions() {
        return Arrays.stream(ledger.getStores())
                .mapToObj(store -> Objects.requireNonNull(ledger.getSession(store)))
                .filter(session -> !session.getIsRetired());
    }
}
