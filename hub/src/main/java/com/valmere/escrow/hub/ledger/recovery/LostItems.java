package com.valmere.escrow.hub.ledger.recovery;

import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.ItemCommands;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.ItemLabel;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.wire.BlockVersion;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.ItemBlock;
import com.valmere.escrow.protocol.wire.Report;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Takes the items and the blocks that a restore has lost from a store's reset, or the items from a salvaged log. */
record LostItems(EscrowTable table, Catalog catalog, ItemCommands itemCommands, Restores restores) {
    private static final Comparator<BlockVersion> VERSION_ORDER =
            Comparator.comparingLong(BlockVersion::getIncarnation).thenComparingLong(BlockVersion::getStamp);

    /** A store of format version 3 records no version of a block, but applies only the directives of incarnation 0. */
    private static final BlockVersion MAX_VERSION_OF_FORMAT_3 =
            BlockVersion.newBuilder().setStamp(Long.MAX_VALUE).build();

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

    /** Returns whether {@code page} has an item that the shard lacks, or has at another index. */
    boolean hasLostItem(CatalogPage page) {
        return IntStream.range(0, page.getSkusCount()).anyMatch(i -> {
            Item item = catalog.findItem(page.getSkus(i));
            return item == null || item.getIndex() != page.getFirstIndex() + i;
        });
    }

    private Optional<String> findDefect(CatalogPage page) {
        if ((restores.getLossyRestoreTimeMs() == 0 && hasLostItem(page))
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

    void restoreBlocks(Report report) {
        boolean mayLackUnversionedBlock = restores.mayHaveLostUnversionedBlock(report);
        report.getReset().getBlocksList().stream()
                .filter(block -> block.hasVersion() || mayLackUnversionedBlock)
                .forEach(this::restoreBlock);
    }

    /** Blocks the item of a store's {@code block}, unless the shard has unblocked it at a later version. */
    private void restoreBlock(ItemBlock block) {
        Item item = (Item) table.get(block.getKey());
        ItemLabel label = catalog.getLabel(item);
        BlockVersion version = block.hasVersion() ? block.getVersion() : MAX_VERSION_OF_FORMAT_3;
        if (!item.hasFlag(Escrow.Flag.BLOCKED) && VERSION_ORDER.compare(version, label.getUnblockVersion()) >= 0) {
            itemCommands.putItem(
                    PutItem.newBuilder().setSku(label.getSku()).setBlocked(true).build(),
                    Math.max(label.getBlockedToken(), restores.getLedgerIndex()));
        }
    }
}
