package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.wire.RecordCorrections;
import java.io.IOException;
import java.util.List;

/** This store's physical stock according to its own operations, and the quantity that it may still book as found. */
public final class StockRecords {
    /** 0 for an item that the store does not carry, and otherwise the ZigZag encoding of its stock, plus 1. */
    private final ItemColumn encodedStocks;

    private final ItemColumn countPositions = new ItemColumn();
    private final ItemColumn foundQuantities = new ItemColumn();
    private final ItemColumn foundLimits = new ItemColumn();
    private final List<ItemColumn> columns;

    StockRecords(ItemColumn encodedStocks) {
        this.encodedStocks = encodedStocks;
        this.columns = List.of(encodedStocks, countPositions, foundQuantities, foundLimits);
    }

    public boolean isCarried(long itemKey) {
        return encodedStocks.getValue(itemKey) != 0;
    }

    /** Returns the record, which may be negative, or 0 for an item that the store does not carry. */
    public long getStock(long itemKey) {
        long encoded = encodedStocks.getValue(itemKey);
        return encoded == 0 ? 0 : CodedInputStream.decodeZigZag64(encoded - 1);
    }

    boolean hasCountedStockAfter(long itemKey, long position) {
        return countPositions.getValue(itemKey) > position && getStock(itemKey) > 0;
    }

    long getRemainingFoundLimit(long itemKey) {
        return Math.max(0, foundLimits.getValue(itemKey) - foundQuantities.getValue(itemKey));
    }

    void addStock(long itemKey, long quantity) {
        setStock(itemKey, Math.addExact(getStock(itemKey), quantity));
    }

    /** The found limit is renewed only by the correction that the shard sends once it has merged the count. */
    void applyCount(long itemKey, long stock, long position) {
        setStock(itemKey, stock);
        countPositions.setValue(itemKey, position);
    }

    void addFound(long itemKey, long quantity) {
        foundQuantities.setValue(itemKey, Math.max(0, Math.addExact(foundQuantities.getValue(itemKey), quantity)));
    }

    void setFoundLimit(long itemKey, long limit) {
        foundLimits.setValue(itemKey, limit);
    }

    void applyCorrections(RecordCorrections corrections) {
        for (int i = 0; i < corrections.getKeysCount(); i++) {
            long itemKey = corrections.getKeys(i);
            if (countPositions.getValue(itemKey) <= corrections.getPosition()) {
                addStock(itemKey, corrections.getStockChanges(i));
            }
            addFound(itemKey, corrections.getFoundChanges(i));
        }
    }

    /** Returns a read-only copy of the stocks alone for another thread, which is valid until {@link #releaseFrozenCopy}. */
    StockRecords createFrozenCopy() {
        return new StockRecords(encodedStocks.createFrozenCopy());
    }

    void releaseFrozenCopy() {
        encodedStocks.releaseFrozenCopy();
    }

    void readFrom(CodedInputStream input) throws IOException {
        for (ItemColumn column : columns) {
            column.readFrom(input);
        }
    }

    SnapshotPart captureSnapshot() {
        return SnapshotPart.concatenateParts(
                columns.stream().map(ItemColumn::captureSnapshot).toArray(SnapshotPart[]::new));
    }

    private void setStock(long itemKey, long stock) {
        encodedStocks.setValue(itemKey, CodedOutputStream.encodeZigZag64(stock) + 1);
    }
}
