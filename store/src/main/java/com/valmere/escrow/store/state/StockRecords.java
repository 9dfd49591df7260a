package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockHistory;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.StockRecordPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * This store's physical stock according to its own operations, and the quantity that it may still book as found. It holds each
 * {@link StockRecord} as columns, because a sale must read few cache lines.
 */
public final class StockRecords {
    /** No operation on the item has followed its last count. */
    private static final long IS_CORRECTABLE = 1;
    /** A sale or a return must read the item's details. */
    private static final long NEEDS_DETAILS = 1 << 1;
    /** A delivery or an import row has located goods of the item here. */
    private static final long HAS_RECEIVED = 1 << 2;
    /** A {@link StockRecordPage} has been applied, which a restored shard may send again. */
    private static final long IS_RESTORED = 1 << 3;

    private static final int FLAG_COUNT = 4;
    private static final long FLAG_MASK = (1 << FLAG_COUNT) - 1;

    /** 0 for an item that the store does not carry, and otherwise the ZigZag encoding of its stock, plus 1. */
    private final ItemColumn encodedStocks;
    /** The flags, and above them the book less {@link StockRecord#getLowestBook}. */
    private final ItemColumn levels;

    private final ItemColumn drawnQuantities;
    private final ItemColumn countPositions = new ItemColumn();
    /** The finds from before version 4, which the shard's corrections remove. */
    private final ItemColumn foundQuantities = new ItemColumn();

    private final ItemColumn foundLimits = new ItemColumn();
    /** The last element of {@code Directive.unlocated_caps} for each item. */
    private final ItemColumn encodedUnlocatedCaps = new ItemColumn();

    private final StockDetails details = new StockDetails();

    StockRecords(ItemColumn encodedStocks, ItemColumn levels, ItemColumn drawnQuantities) {
        this.encodedStocks = encodedStocks;
        this.levels = levels;
        this.drawnQuantities = drawnQuantities;
    }

    public boolean isCarried(long itemKey) {
        return encodedStocks.getValue(itemKey) != 0;
    }

    /** Returns the record, which may be negative, or 0 for an item that the store does not carry. */
    public long getStock(long itemKey) {
        long encoded = encodedStocks.getValue(itemKey);
        return encoded == 0 ? 0 : CodedInputStream.decodeZigZag64(encoded - 1);
    }

    /** Returns 0 if the store has never counted the item. */
    long getCountPosition(long itemKey) {
        return countPositions.getValue(itemKey);
    }

    boolean hasCountedStockAfter(long itemKey, long position) {
        return getCountPosition(itemKey) > position && getStock(itemKey) > 0;
    }

    /** Returns whether the record is meant to include all of this store's goods of the item. */
    boolean isLocated(long itemKey) {
        return hasFlag(itemKey, HAS_RECEIVED) || getCountPosition(itemKey) > 0 || getStock(itemKey) > 0;
    }

    /** Returns the unlocated units that this store may have, if the shard has said that its slice exceeds them. */
    OptionalLong findUnlocatedCap(long itemKey) {
        long encoded = encodedUnlocatedCaps.getValue(itemKey);
        return encoded == 0 ? OptionalLong.empty() : OptionalLong.of(encoded - 1);
    }

    void setEncodedUnlocatedCap(long itemKey, long encoded) {
        if (encodedUnlocatedCaps.getValue(itemKey) != encoded) {
            encodedUnlocatedCaps.setValue(itemKey, encoded);
        }
    }

    /** A count renews the limit only once it is merged, or a cut-off store could find units without bound. */
    long getRemainingFoundLimit(long itemKey, long mergedPosition) {
        return Math.max(0, foundLimits.getValue(itemKey) - getUsedFoundLimit(itemKey, mergedPosition));
    }

    private long getUsedFoundLimit(long itemKey, long mergedPosition) {
        StockDetails.Entry entry = details.getEntry(itemKey);
        long closedFound = getCountPosition(itemKey) > mergedPosition ? entry.closedFound() : 0;
        return foundQuantities.getValue(itemKey) + entry.details().foundSinceCount() + closedFound;
    }

    boolean hasUnfilledOrders(long itemKey) {
        return details.getEntry(itemKey).details().unfilled() > 0;
    }

    StockRecord loadRecord(long itemKey) {
        return loadRecord(itemKey, details.getEntry(itemKey).details());
    }

    private StockRecord loadRecord(long itemKey, StockRecord.Details itemDetails) {
        long book = getStock(itemKey) - itemDetails.openFound();
        long lowestBook = book - (levels.getValue(itemKey) >>> FLAG_COUNT);
        return new StockRecord(itemKey, book, lowestBook, drawnQuantities.getValue(itemKey), itemDetails);
    }

    void saveRecord(long itemKey, StockRecord record) {
        StockHistory history = record.getHistory().limitSteps(StockRecord.MAX_STEP_COUNT);
        StockRecord.Details itemDetails = record.getDetails().withHistory(history);
        details.putEntry(itemKey, details.getEntry(itemKey).withDetails(itemDetails));
        saveLevels(itemKey, record);
        setFlag(itemKey, NEEDS_DETAILS, history.affectsMovements() || itemDetails.openFound() > 0);
    }

    private void saveLevels(long itemKey, StockRecord record) {
        setStock(itemKey, record.getStock());
        long rise = record.getBook() - record.getLowestBook();
        levels.setValue(itemKey, rise << FLAG_COUNT | (levels.getValue(itemKey) & FLAG_MASK));
        drawnQuantities.setValue(itemKey, record.getDrawn());
    }

    void applyMovement(long itemKey, long change, Consumer<StockEffect> effects) {
        endCorrectionWindow(itemKey);
        boolean needsDetails = hasFlag(itemKey, NEEDS_DETAILS);
        StockRecord record = needsDetails ? loadRecord(itemKey) : loadRecord(itemKey, StockRecord.Details.EMPTY);
        long openFound = record.getStock() - record.getBook();
        record.applyMovement(change, effects);
        if (record.getStock() - record.getBook() == openFound) {
            saveLevels(itemKey, record);
        } else {
            saveRecord(itemKey, record);
        }
    }

    /**
     * Call it before the count is applied to the item's record.
     *
     * @param laterFound the found units that the count does not close, because it is an import row that precedes them
     */
    void beginCount(long itemKey, long position, long mergedPosition, long laterFound) {
        long closedFound = Math.max(0, getUsedFoundLimit(itemKey, mergedPosition) - laterFound);
        details.putEntry(itemKey, details.getEntry(itemKey).withClosedFound(closedFound));
        foundQuantities.setValue(itemKey, 0);
        countPositions.setValue(itemKey, position);
        setFlag(itemKey, IS_CORRECTABLE, true);
    }

    /** Records that the item's last count was sent, or corrected, at {@code time}. */
    void setCountTime(long itemKey, CountTime time) {
        details.putEntry(itemKey, details.getEntry(itemKey).withCountTime(time));
    }

    /** Returns whether a count at {@code time} that names no other corrects the item's last one. */
    boolean isInCorrectionWindow(long itemKey, CountTime time) {
        StockDetails.Entry entry = details.getEntry(itemKey);
        return hasFlag(itemKey, IS_CORRECTABLE)
                && !entry.details().history().listCounts().isEmpty()
                && time.isInCorrectionWindowOf(entry.countTime());
    }

    /** Ends the correction window of each item whose last count precedes the stamp of its hub adjustment. */
    void applyAdjustmentStamps(KeyQuantities stamps) {
        for (int i = 0; i < stamps.getKeysCount(); i++) {
            List<StockHistory.Count> counts =
                    details.getEntry(stamps.getKeys(i)).details().history().listCounts();
            if (!counts.isEmpty() && counts.getLast().stampMs() < stamps.getQuantities(i)) {
                endCorrectionWindow(stamps.getKeys(i));
            }
        }
    }

    void endCorrectionWindow(long itemKey) {
        setFlag(itemKey, IS_CORRECTABLE, false);
    }

    void markReceived(long itemKey) {
        setFlag(itemKey, HAS_RECEIVED, true);
    }

    /** Adds the shard's sums to those of the operations since the restart point, once for each item. */
    void restoreRecords(StockRecordPage page, boolean keepsUnfilled) {
        for (int i = 0; i < page.getKeysCount(); i++) {
            long itemKey = page.getKeys(i);
            if (hasFlag(itemKey, IS_RESTORED)) {
                continue;
            }
            StockRecord record = loadRecord(itemKey);
            record.addOpeningSums(
                    page.getBooks(i),
                    page.getDrawn(i),
                    page.getOpenFound(i),
                    page.getFoundSinceCount(i),
                    keepsUnfilled && i < page.getUnfilledCount() ? page.getUnfilled(i) : 0);
            saveRecord(itemKey, record);
            setFlag(itemKey, IS_RESTORED, true);
            if (page.getIsCounted(i)) {
                countPositions.setValue(itemKey, Math.max(1, getCountPosition(itemKey)));
            }
        }
    }

    boolean exceedsMemoryLimit() {
        return details.exceedsSize(StockDetails.MAX_SIZE_BYTES);
    }

    /** Forgets the counts, deliveries and write-offs through {@code position}, which must increase. */
    void expireCounts(long position) {
        details.expireSteps(position);
    }

    /** Moves the book together with its minimum. */
    void addStock(long itemKey, long quantity) {
        setStock(itemKey, Math.addExact(getStock(itemKey), quantity));
    }

    /** Applies a count from before version 4. */
    void setCountedStock(long itemKey, long stock, long position) {
        setStock(itemKey, stock);
        countPositions.setValue(itemKey, position);
    }

    /** Changes the finds from before version 4. */
    void addFound(long itemKey, long quantity) {
        foundQuantities.setValue(itemKey, Math.max(0, Math.addExact(foundQuantities.getValue(itemKey), quantity)));
    }

    void setFoundLimit(long itemKey, long limit) {
        foundLimits.setValue(itemKey, limit);
    }

    /** Returns a read-only copy of the stocks alone for another thread, which is valid until {@link #releaseFrozenCopy}. */
    StockRecords createFrozenCopy() {
        return new StockRecords(encodedStocks.createFrozenCopy(), new ItemColumn(), new ItemColumn());
    }

    void releaseFrozenCopy() {
        encodedStocks.releaseFrozenCopy();
    }

    void readFrom(CodedInputStream input, int formatVersion) throws IOException {
        for (ItemColumn column : listColumns(formatVersion)) {
            column.readFrom(input);
        }
        if (FormatFeature.COUNT_DIFFERENCES.isSupportedBy(formatVersion)) {
            details.readFrom(input);
        }
    }

    SnapshotPart captureSnapshot(int formatVersion) {
        SnapshotPart columns = SnapshotPart.concatenateParts(listColumns(formatVersion).stream()
                .map(ItemColumn::captureSnapshot)
                .toArray(SnapshotPart[]::new));
        return FormatFeature.COUNT_DIFFERENCES.isSupportedBy(formatVersion)
                ? SnapshotPart.concatenateParts(columns, details.captureSnapshot())
                : columns;
    }

    private List<ItemColumn> listColumns(int formatVersion) {
        List<ItemColumn> columns =
                new ArrayList<>(List.of(encodedStocks, countPositions, foundQuantities, foundLimits));
        if (FormatFeature.COUNT_DIFFERENCES.isSupportedBy(formatVersion)) {
            columns.addAll(List.of(levels, drawnQuantities));
        }
        if (FormatFeature.UNLOCATED_CAPS.isSupportedBy(formatVersion)) {
            columns.add(encodedUnlocatedCaps);
        }
        return columns;
    }

    private boolean hasFlag(long itemKey, long flag) {
        return (levels.getValue(itemKey) & flag) != 0;
    }

    private void setFlag(long itemKey, long flag, boolean isSet) {
        if (hasFlag(itemKey, flag) != isSet) {
            levels.setValue(itemKey, levels.getValue(itemKey) ^ flag);
        }
    }

    private void setStock(long itemKey, long stock) {
        encodedStocks.setValue(itemKey, CodedOutputStream.encodeZigZag64(stock) + 1);
    }
}
