package com.valmere.escrow.hub.ledger.recovery;

import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.ItemCommands;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.ItemLabel;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Report;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Takes the items and the blocks that a lossy restore has lost from a store's reset, or the items from a salvaged log. */
record LostItems(EscrowTable table, Catalog catalog, ItemCommands itemCommands, Restores restores) {
    /** Creates the items of {@code page} that the shard lacks, without names. Returns the defect of a page that creates none. */
    Optional<String> createItems(CatalogPage page) {
        if (page.getSkusCount() == 0) {
            return Optional.empty();
        }
        Optional<String> defect = findDefect(page);
        if (defect.isEmpty()) {
            page.getSkusList().stream()
                    .skip((long) table.getItemCount() - page.getFirstIndex())
                    .forEach(sku -> itemCommands.putItem(
                            PutItem.newBuilder().setSku(sku).build(), 0));
        }
        return defect;
    }

    private Optional<String> findDefect(CatalogPage page) {
        if (restores.getLossyRestoreTimeMs() == 0
                || page.getFirstIndex() < 0
                || page.getFirstIndex() > table.getItemCount()) {
            return Optional.of("the reset has an unexpected catalog page at index " + page.getFirstIndex());
        }
        Set<String> canonicalSkus = new HashSet<>();
        for (int i = 0; i < page.getSkusCount(); i++) {
            String sku = page.getSkus(i);
            int index = page.getFirstIndex() + i;
            Item item = catalog.findItem(sku);
            boolean hasExpectedIndex = item == null ? index >= table.getItemCount() : item.getIndex() == index;
            if (!hasExpectedIndex
                    || sku.isEmpty()
                    || sku.length() > 2 * Skus.MAX_LENGTH
                    || !canonicalSkus.add(Skus.canonicalize(sku))) {
                return Optional.of("the store's item at index " + index + " does not match the shard's catalog");
            }
        }
        return Optional.empty();
    }

    /**
     * Blocks the items that the store has blocked. An unblock in the backup prevails, unless the store has applied later directives. An
     * unblock since the restore always prevails.
     */
    void blockItems(Report report, Session session) {
        boolean isStoreAhead =
                report.getAppliedDirective() > session.getDirectives().getLastNumber();
        for (long key : report.getReset().getBlockedKeysList()) {
            Item item = (Item) table.get(key);
            ItemLabel label = catalog.getLabel(item);
            boolean isUnblockLater = label.getBlockedToken() > (isStoreAhead ? restores.getLedgerIndex() : 0);
            if (!item.hasFlag(Escrow.Flag.BLOCKED) && !isUnblockLater) {
                itemCommands.putItem(
                        PutItem.newBuilder()
                                .setSku(label.getSku())
                                .setBlocked(true)
                                .build(),
                        restores.getLedgerIndex());
            }
        }
    }
}
