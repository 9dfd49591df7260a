package com.valmere.escrow.hub.ledger.table;

/** The sums in an item's row and cells from which docs/stock.md computes its balance. A view, like its {@link Item}. */
public record ItemSums(Item item) {
    static final int FIELD_COUNT = Field.values().length;
    private static final long MAX_CELL_VALUE = 0xFFFF_FFFFL;

    /** The order is part of the snapshot format. */
    public enum Field {
        /** The unlocated stock before the first period's counts: the product import, and operations without a record. */
        OPENING_UNLOCATED,
        /** The unlocated stock after the last period, before it cancels open finds. */
        PERIOD_UNLOCATED,
        /** The sum of the stores' open finds. */
        OPEN_FOUND,
        /** The sum of the unlocated units that each store has drawn since its last count. */
        DRAWN,
        /** The units of the stock records that customers await, less the counted losses that negative records already have. */
        RESERVED,
        /** The stores' credits less their debits. */
        MOVED,
        /** The stores' deliveries other than transfers, less the voided ones. */
        DELIVERED,
        /** The sum of the feed entries that the shard has derived from counts and finds. */
        DERIVED,
        /** The number of the last debited unit. */
        DEBIT_COUNT,
        /** The part of a negative balance that is settled without a compensation. */
        SHORTFALL,
        /** How much the found limit is raised, because a shortfall has used up located units. */
        EXTRA_FOUND_LIMIT,
        // The totals of the reports' own sums, without any that the shard derives. The audit compares them with the
        // history.
        REPORTED_OPEN_FOUND,
        REPORTED_DRAWN,
        REPORTED_GAIN,
        REPORTED_LOSS
    }

    public long get(Field field) {
        return item.get(getOffset(field));
    }

    public void set(Field field, long value) {
        item.set(getOffset(field), value);
    }

    public void add(Field field, long quantity) {
        item.add(getOffset(field), quantity);
    }

    @SuppressWarnings("EnumOrdinal")
    private static int getOffset(Field field) {
        return Item.VERSION_3_ROW_SIZE + field.ordinal();
    }

    /** Requires an item without counts or finds. The caller adds {@code quantity} to the balance and the imported total. */
    public void addProductImport(long quantity) {
        add(Field.OPENING_UNLOCATED, quantity);
        add(Field.PERIOD_UNLOCATED, quantity);
    }

    /** Returns the open finds that undrawn unlocated stock already includes. No connected sale that follows them changes that. */
    public long getCancelledFound() {
        return computeCancelledFound(
                Math.min(item.get(Item.GRANTED_DRAWN), Math.max(0, getNetDrawn() - getUnfilled())));
    }

    private long computeCancelledFound(long grantedDrawn) {
        return Math.clamp(getUndrawnUnlocated() + grantedDrawn, 0, Math.max(0, get(Field.OPEN_FOUND)));
    }

    /** The goods that open orders lack make a book negative too, but no store has sold them from unlocated stock. */
    private long getUndrawnUnlocated() {
        return get(Field.PERIOD_UNLOCATED)
                - get(Field.DRAWN)
                + get(Field.OPEN_FOUND)
                + Math.min(getUnfilled(), getNetDrawn());
    }

    /**
     * Adds to the units that connected stores have drawn while finds were open. The shard granted them from a balance without the
     * cancelled finds, so they are other stores' goods rather than those units.
     */
    public void addGrantedDrawn(long quantity) {
        long total = Quantities.add(item.get(Item.GRANTED_DRAWN), quantity);
        item.set(Item.GRANTED_DRAWN, get(Field.OPEN_FOUND) <= 0 ? 0 : Math.clamp(total, 0, getNetDrawn()));
    }

    /** Lowers those units until they cancel no find that the balance lacks. That find is then new stock, also after a delivery. */
    public void limitGrantedDrawn() {
        if (item.get(Item.GRANTED_DRAWN) > 0 && computeBalance() < 0) {
            long cancelled = Math.max(computeCancelledFound(0), getCancelledFound() + computeBalance());
            if (cancelled < getCancelledFound()) {
                item.set(Item.GRANTED_DRAWN, Math.max(0, cancelled - getUndrawnUnlocated()));
            }
        }
    }

    /** Returns the open finds beyond the unlocated stock that no store has drawn. Only a count shows whether they are new stock. */
    public long getUnexplainedFound() {
        return Math.clamp(get(Field.DRAWN) - get(Field.PERIOD_UNLOCATED), 0, Math.max(0, get(Field.OPEN_FOUND)));
    }

    /** Returns the units that stores have sold beyond their records since their last counts, without the open finds. */
    public long getNetDrawn() {
        return Math.max(0, get(Field.DRAWN) - get(Field.OPEN_FOUND));
    }

    /** Returns how many more units than {@link Field#RESERVED} customers may await. Provisional losses make it negative. */
    public long getDoubtful() {
        return item.get(Item.DOUBTFUL);
    }

    public void addDoubtful(long quantity) {
        item.add(Item.DOUBTFUL, quantity);
    }

    /** Returns the booked losses that may have been handovers. The balance is too low by those that were. */
    public long getProvisionalLoss() {
        return Math.max(0, -getDoubtful());
    }

    /** Returns the units of open orders that their stores' last counts did not find. */
    public long getUnfilled() {
        return item.get(Item.UNFILLED);
    }

    public void addUnfilled(long quantity) {
        item.add(Item.UNFILLED, quantity);
    }

    /** Returns the shortfall that undos have caused. */
    public long getUndoneShortfall() {
        return Math.min(item.get(Item.UNDONE), get(Field.SHORTFALL));
    }

    /** Adds to the missing units that undos have withdrawn, and caps them at all missing units. */
    public void addUndone(long quantity) {
        long undone = Quantities.add(item.get(Item.UNDONE), quantity);
        item.set(Item.UNDONE, Math.clamp(undone, 0, Math.max(0, -item.getBalance())));
    }

    /** Returns the balance that the stock records and the unlocated stock imply. */
    public long computeBalance() {
        long unlocated = Quantities.add(get(Field.PERIOD_UNLOCATED), -getCancelledFound());
        return Quantities.add(item.getTotalStock(), unlocated - get(Field.RESERVED));
    }

    /** Returns the balance that the feed's entries and the stores' operations add up to. */
    public long getBookedBalance() {
        return Quantities.add(item.getImported() + item.getAdjusted(), get(Field.MOVED));
    }

    /** Returns what the store has reported as drawn. */
    public long getDrawn(Holder holder) {
        return item.selectCell(holder) ? item.getCellField(Cells.DRAWN) >>> Integer.SIZE : 0;
    }

    public void addDrawn(Holder holder, long quantity) {
        setCellValues(holder, getDrawn(holder) + quantity, getDrawnInHand(holder));
    }

    /** Returns the part of {@link #getDrawn} that was sold in hand. */
    public long getDrawnInHand(Holder holder) {
        return item.selectCell(holder) ? item.getCellField(Cells.DRAWN) & MAX_CELL_VALUE : 0;
    }

    public void addDrawnInHand(Holder holder, long quantity) {
        setCellValues(holder, getDrawn(holder), getDrawnInHand(holder) + quantity);
    }

    /** Both values saturate, which saves 8 bytes in each of a chain's 65 million cells. Each only caps another quantity. */
    private void setCellValues(Holder holder, long drawn, long drawnInHand) {
        item.selectOrAddCell(holder);
        item.setCellField(
                Cells.DRAWN,
                Math.clamp(drawn, 0, MAX_CELL_VALUE) << Integer.SIZE | Math.clamp(drawnInHand, 0, MAX_CELL_VALUE));
    }

    /** Derives the sums of a row of format version 3, so that both balances equal the row's. */
    void convertVersion3() {
        addProductImport(item.getUnlocated());
        set(Field.DRAWN, -item.getNegativeStock());
        add(Field.MOVED, item.getBalance() - item.getImported() - item.getAdjusted());
        set(Field.DELIVERED, item.hasFlag(Escrow.Flag.STOCKED_BY_STORE) ? 1 : 0);
    }
}
