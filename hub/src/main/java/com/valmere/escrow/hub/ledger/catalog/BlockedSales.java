package com.valmere.escrow.hub.ledger.catalog;

import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.BlockedItemSales;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerDiscrepancy;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Lists what a reconnecting store has sold of blocked items. A connected store needs no check, because the request
 * that blocks an item waits for it.
 */
public record BlockedSales(Sessions sessions, Catalog catalog, Records records) {
    public CommandResult.Builder observeMerge(Report report, Function<Report, CommandResult.Builder> merger) {
        Session session = sessions.find(report.getStore());
        if (session == null || report.getIsPartial() || isConnected(session, report)) {
            return merger.apply(report);
        }
        CommandResult.Builder result = recordSales(session, report, () -> merger.apply(report));
        boolean isMerged =
                session.getEpoch() == report.getEpoch() && session.getMergedPosition() == report.getEndPosition();
        // A report that precedes the fence's directives may have been delayed, and lack the sales made during a block.
        if (isMerged && session.isLive() && session.hasAppliedFenceDirectives()) {
            catalog.clearMissedBlocks(session);
        }
        return result;
    }

    /** Lists the sales that {@code rebuild} merges: those of {@code finalReport}, and those that a salvage has staged. */
    public CommandResult.Builder observeRebuild(Report finalReport, Supplier<CommandResult.Builder> rebuild) {
        Session session = sessions.find(finalReport.getStore());
        return session == null ? rebuild.get() : recordSales(session, finalReport, rebuild);
    }

    /**
     * Compares the blocked items' totals before and after {@code merge} runs, which adds no cost to the merge of other
     * keys. The voids of sales that were merged earlier are added back, because they would hide as many new sales.
     */
    private CommandResult.Builder recordSales(
            Session session, Report lastReport, Supplier<CommandResult.Builder> merge) {
        List<Item> items = catalog.listBlockedItems(session, lastReport.getAppliedDirective());
        long[] oldSoldTotals = items.stream().mapToLong(Item::getSold).toArray();
        long afterPosition = session.getMergedPosition();
        Long2LongMap voidedByKey = sumEarlierVoided(session, lastReport);
        CommandResult.Builder result = merge.get();
        boolean isMerged = session.getMergedPosition() > afterPosition;
        for (int i = 0; i < items.size(); i++) {
            long quantity = items.get(i).getSold()
                    - oldSoldTotals[i]
                    + (isMerged ? voidedByKey.get(items.get(i).getKey()) : 0);
            if (quantity > 0) {
                records.addDiscrepancy(LedgerDiscrepancy.newBuilder()
                        .setStore(session.getStore())
                        .setBlockedItemSales(BlockedItemSales.newBuilder()
                                .setSku(catalog.getLabel(items.get(i)).getSku())
                                .setQuantity(quantity)
                                .setAfterPosition(afterPosition)
                                .setLastPosition(session.getMergedPosition())));
            }
        }
        return result;
    }

    private Long2LongMap sumEarlierVoided(Session session, Report lastReport) {
        Long2LongOpenHashMap voidedByKey = new Long2LongOpenHashMap();

        Stream.concat(session.getReportCursor().getStagedReports().stream(), Stream.of(lastReport))
                .flatMap(report -> report.getSums().getEarlierVoidedList().stream())
                .filter(voided -> voided.getSalePosition() <= session.getMergedPosition())
                .forEach(voided -> voidedByKey.addTo(voided.getKey(), voided.getQuantity()));
        return voidedByKey;
    }

    private static boolean isConnected(Session session, Report report) {
        return session.getMode() == SessionMode.SESSION_MODE_CONNECTED && session.getEpoch() == report.getEpoch();
    }
}
