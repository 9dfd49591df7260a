package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.Reset;

/** Estimates how long a command occupies its shard, in units of one merged key. */
public final class CommandCosts {
    /** A command that costs more than this is bulk work, and yields to the others. */
    private static final int MAX_SMALL_COST = 1_000;

    /** A new item gets a label and a row. The stores share its directive and its initial slice. */
    private static final int ITEM_ROW_COST = 8;

    /** A row of demand or stock is looked up by its sku, and may cause a grant. */
    private static final int STORE_ITEM_ROW_COST = 4;

    /** A new epoch reviews the watched keys that its store holds. Thousands begin at once after a hub's outage. */
    private static final int MIN_FENCE_COST = 100;

    /** The restart of a session visits every key, so it is always bulk work. */
    private static final int RESTART_COST = MAX_SMALL_COST + 1;

    /** An audit's or a salvage's data is only stored, but delays the log as much as a report of the same size. */
    private static final int REPORTED_KEY_SIZE_BYTES = 8;

    private CommandCosts() {}

    /** Returns the cost of beginning an epoch with {@code report}, or 0 if it begins none. A fence visits each item that the store lacks. */
    public static int getFenceCost(Report report, SessionView session, int itemCount) {
        boolean isFence = !report.getIsPartial() && report.getEpoch() > session.getEpoch();
        return isFence ? MIN_FENCE_COST + Math.clamp((long) itemCount - report.getCatalogSize(), 0, itemCount) : 0;
    }

    public static int getCost(Report report) {
        return report.getSums().getKeyCount()
                + report.getSums().getObservationsCount()
                + report.getIntentsCount()
                + report.getSupplierChargesCount()
                + getCost(report.getReset());
    }

    private static int getCost(Reset reset) {
        return reset.getKeysCount()
                + reset.getBlocksCount()
                + (reset.getCatalogPage().getSkusCount()
                                + reset.getAcceptedIntentsCount()
                                + reset.getPendingIssuesCount())
                        * ITEM_ROW_COST;
    }

    static int getCost(LedgerCommand command) {
        return switch (command.getKindCase()) {
            case MERGE_REPORT -> getCost(command.getMergeReport());
            case IMPORT_ITEMS -> command.getImportItems().getRowsCount() * ITEM_ROW_COST;
            case CLAIM_SKUS -> command.getClaimSkus().getSkusCount();
            case IMPORT_ACCOUNTS -> command.getImportAccounts().getKeysCount();
            case IMPORT_DEMAND -> command.getImportDemand().getStoresCount() * STORE_ITEM_ROW_COST;
            case IMPORT_STOCK -> command.getImportStock().getStoresCount() * STORE_ITEM_ROW_COST;
            case FENCE_STORE -> RESTART_COST;
            case REBUILD_STORE ->
                RESTART_COST + getCost(command.getRebuildStore().getFinalReport());
            case ADD_CHECKPOINT_PART, BOOK_GAPS -> 1 + command.getSerializedSize() / REPORTED_KEY_SIZE_BYTES;
            default -> 1;
        };
    }

    public static boolean isBulk(Report report) {
        return isBulk(getCost(report));
    }

    public static boolean isBulk(int cost) {
        return cost > MAX_SMALL_COST;
    }
}
