package com.valmere.escrow.hub.ledger.table;

import com.valmere.escrow.protocol.block.CatalogSegments;

/**
 * An item's stock, with its totals, each store's stock record, and the demand that the shard has learned.
 *
 * <p>Most stores never sell most items. Such a store has no cell: it holds the item's initial share if it received
 * one, and else nothing.
 */
public final class Item extends Escrow {
    public static final long DEFAULT_OVERSELL_LIMIT = -1;

    private static final int INITIAL_SHARE = ROW_SIZE;
    private static final int SOLD = ROW_SIZE + 1;
    private static final int ADJUSTED = ROW_SIZE + 2;
    private static final int COMPENSATED = ROW_SIZE + 3;
    private static final int OVERSELL_LIMIT = ROW_SIZE + 4;
    private static final int TRIM_BALANCE = ROW_SIZE + 5;
    static final int FIRST_DEMAND_FIELD = ROW_SIZE + 6;
    private static final int TOTAL_STOCK = FIRST_DEMAND_FIELD + Demand.FIELD_COUNT;

    private static final int LOCATED = TOTAL_STOCK + 1;
    /** The first and the last store whose initial share has an extra unit, in the high and the low half. */
    private static final int EXTRA_UNIT_STORES = TOTAL_STOCK + 2;

    private static final int SLICE_LEVEL = TOTAL_STOCK + 3;
    private static final int EXCLUSIVE_LEVEL = TOTAL_STOCK + 4;
    private static final int REQUESTED_GROUPS = TOTAL_STOCK + 5;

    private static final int WAITING_GROUPS = TOTAL_STOCK + 6;

    static final int VERSION_3_ROW_SIZE = TOTAL_STOCK + 7;
    private static final int DEBITED = VERSION_3_ROW_SIZE + ItemSums.FIELD_COUNT;
    static final int VERSION_4_ROW_SIZE = DEBITED + 1;
    static final int GRANTED_DRAWN = VERSION_4_ROW_SIZE;
    static final int DOUBTFUL = GRANTED_DRAWN + 1;
    static final int UNFILLED = DOUBTFUL + 1;
    static final int UNDONE = UNFILLED + 1;
    static final int ITEM_ROW_SIZE = UNDONE + 1;

    /** Allows the slices of one of the three regions to be reclaimed in full. */
    private static final int OVERSELL_DIVISOR = 3;

    private static final int GRAMS_PER_LINE = 800;

    private final int index;

    Item(PagedRows rows, int index, Cells cells) {
        super(rows, index, cells);
        this.index = index;
    }

    /** Returns the item's number within its shard, from 0. */
    public int getIndex() {
        return index;
    }

    public Demand getDemand() {
        return new Demand(this);
    }

    public ItemSums getSums() {
        return new ItemSums(this);
    }

    @Override
    public long getOverrun() {
        return Math.max(0, super.getOverrun() - getSums().get(ItemSums.Field.SHORTFALL));
    }

    @Override
    int getDebitedField() {
        return DEBITED;
    }

    public long getInitialShare(Holder holder) {
        long extraStores = get(EXTRA_UNIT_STORES);
        return CatalogSegments.getInitialSlice(
                get(INITIAL_SHARE), (int) (extraStores >>> 32), (int) extraStores, holder.getStore());
    }

    /** Returns the initial shares of all stores. They never change after the command that creates the item. */
    public CatalogSegments.Entry createCatalogEntry(String sku) {
        long extraStores = get(EXTRA_UNIT_STORES);
        return new CatalogSegments.Entry(sku, get(INITIAL_SHARE), (int) (extraStores >>> 32), (int) extraStores);
    }

    /** Fixes the initial share of a new item. The caller adds the item to the shared items of those stores. */
    public void setInitialShare(long share, int holderCount) {
        set(INITIAL_SHARE, share);
        addTotalHeld(share * holderCount);
    }

    /** Adds one unit to the initial share of the {@code holderCount} stores in a range, which may wrap around. */
    public void setExtraUnitStores(int firstStore, int lastStore, int holderCount) {
        set(EXTRA_UNIT_STORES, (long) firstStore << 32 | lastStore);
        addTotalHeld(holderCount);
    }

    /** Gives the initial share to a store that has no cell and did not receive it. */
    public void addInitialShare(Holder holder) {
        holder.getSharedItems().set(index);
        addTotalHeld(getInitialShare(holder));
        holder.handleSliceChange(getKey());
    }

    /** Takes back an initial share that never reached the store. */
    public void cancelInitialShare(Holder holder) {
        if (!holder.getSharedItems().get(index)) {
            return;
        }
        if (hasCell(holder)) {
            setHeld(holder, Math.max(0, getHeld(holder) - getInitialShare(holder)));
        } else {
            addTotalHeld(-getInitialShare(holder));
        }
        holder.getSharedItems().clear(index);
        holder.handleSliceChange(getKey());
    }

    @Override
    public boolean hasImplicitSlices() {
        return get(INITIAL_SHARE) > 0 || get(EXTRA_UNIT_STORES) != 0;
    }

    @Override
    long getImplicitHeld(Holder holder) {
        // The store's bit costs a cache miss, so it is read last.
        long share = getInitialShare(holder);
        return share != 0 && holder.getSharedItems().get(index) ? share : 0;
    }

    @Override
    public boolean hasConsistentTotals() {
        return super.hasConsistentTotals()
                && getTotalStock() == sumCells(Cells.STOCK, Long.MIN_VALUE)
                && getLocated() == sumCells(Cells.STOCK, 0);
    }

    /** Returns whether the store has counted, received or sold the item. */
    public boolean isCarriedBy(Holder holder) {
        return hasCellFlag(holder, Cells.CARRIED_FLAG);
    }

    public boolean isCountedBy(Holder holder) {
        return hasCellFlag(holder, Cells.COUNTED_FLAG);
    }

    /** Returns whether the store has counted the item, or will when it applies an import row. */
    public boolean hasCountOrRow(Holder holder) {
        return hasCellFlag(holder, Cells.COUNTED_FLAG | Cells.ROW_SENT_FLAG);
    }

    public void markRowSentTo(Holder holder) {
        setCellFlag(holder, Cells.ROW_SENT_FLAG);
    }

    public void markCountedBy(Holder holder) {
        setCellFlag(holder, Cells.COUNTED_FLAG);
        setCellField(Cells.HEADER, getCellField(Cells.HEADER) & ~Cells.OUTDATED_COUNT_FLAG);
    }

    public void markCountOutdated(Holder holder) {
        setCellFlag(holder, Cells.OUTDATED_COUNT_FLAG);
    }

    /** Returns whether the store has counted the item since its last hub adjustment. */
    public boolean hasCurrentCount(Holder holder) {
        return isCountedBy(holder) && !hasCellFlag(holder, Cells.OUTDATED_COUNT_FLAG);
    }

    /** Returns the store's stock record. Below zero, the record was wrong or the store sold unlocated units. */
    public long getStock(Holder holder) {
        return selectCell(holder) ? getCellField(Cells.STOCK) : 0;
    }

    /** Changes the store's stock record, but not the balance, and returns the new record. */
    public long addStock(Holder holder, long quantity) {
        setCellFlag(holder, Cells.CARRIED_FLAG);
        long oldStock = getCellField(Cells.STOCK);
        long stock = Quantities.add(oldStock, quantity);
        setCellField(Cells.STOCK, stock);
        add(TOTAL_STOCK, stock - oldStock);
        add(LOCATED, Math.max(0, stock) - Math.max(0, oldStock));
        return stock;
    }

    public long getTotalStock() {
        return get(TOTAL_STOCK);
    }

    /** Returns the sum of the positive stock records. */
    public long getLocated() {
        return get(LOCATED);
    }

    /** Returns the sum of the negative stock records. */
    public long getNegativeStock() {
        return get(TOTAL_STOCK) - getLocated();
    }

    @Override
    public boolean mayHaveStandby() {
        return getLocated() > 0 || getTotalStandby() != 0;
    }

    /** Returns the units on hand that no positive stock record accounts for. Unlike {@link #getUnlocated}, sales lower it. */
    public long getUnassigned() {
        return Math.max(0, getBalance() - getLocated());
    }

    /** Returns the quantity of a typical line of a basket. */
    public long getLineQuantity() {
        return hasFlag(Flag.WEIGHED) ? GRAMS_PER_LINE : 1;
    }

    /** Returns the balance less all stock records. */
    public long getUnlocated() {
        return getBalance() - get(TOTAL_STOCK);
    }

    /**
     * Returns whether only adjustments have stocked the item, or it was created to be stocked so. It may then be a flash sale.
     */
    public boolean isLaunch() {
        return getImported() == 0 && !hasFlag(Flag.STOCKED_BY_STORE) && (isAdjusted() || !hasFlag(Flag.IMPORTED));
    }

    /** Returns whether the ledger has ever recorded a quantity of the item. */
    public boolean hasRecordedQuantities() {
        return (getBalance() | getSold() | getImported() | getLocated()) != 0
                || isAdjusted()
                || hasFlag(Flag.STOCKED_BY_STORE);
    }

    public boolean isAdjusted() {
        return getAdjusted() != 0 || hasFlag(Flag.ADJUSTED);
    }

    /** Returns whether an operator has set the oversell limit to 0. */
    public boolean forbidsOversell() {
        return get(OVERSELL_LIMIT) == 0;
    }

    @Override
    public long getOversellLimit() {
        long limit = get(OVERSELL_LIMIT);
        return limit == DEFAULT_OVERSELL_LIMIT ? Math.ceilDiv(getPeakBalance(), OVERSELL_DIVISOR) : limit;
    }

    public void setOversellLimit(long limit) {
        set(OVERSELL_LIMIT, limit);
    }

    public long getSold() {
        return get(SOLD);
    }

    public void addSold(long quantity) {
        add(SOLD, quantity);
    }

    public long getAdjusted() {
        return get(ADJUSTED);
    }

    public void addAdjusted(long quantity) {
        add(ADJUSTED, quantity);
    }

    public long getCompensated() {
        return get(COMPENSATED);
    }

    public void addCompensated(long quantity) {
        add(COMPENSATED, quantity);
    }

    /** Returns the highest balance since the slices were last trimmed. */
    public long getTrimBalance() {
        return get(TRIM_BALANCE);
    }

    public void setTrimBalance(long balance) {
        set(TRIM_BALANCE, balance);
    }

    /** Returns the size up to which the last full pass gave slices a margin. */
    public long getSliceLevel() {
        return get(SLICE_LEVEL);
    }

    /** Returns the size at which the last full pass capped exclusive parts. */
    public long getExclusiveLevel() {
        return get(EXCLUSIVE_LEVEL);
    }

    public void setLevels(long sliceLevel, long exclusiveLevel) {
        set(SLICE_LEVEL, sliceLevel);
        set(EXCLUSIVE_LEVEL, exclusiveLevel);
    }

    /** Returns a bit for each group of stores that waits for a pass. */
    public long getRequestedGroups() {
        return get(REQUESTED_GROUPS);
    }

    public void setRequestedGroups(long groupMask) {
        set(REQUESTED_GROUPS, groupMask);
    }

    /** Returns a bit for each group of stores that waits for recalled units. */
    public long getWaitingGroups() {
        return get(WAITING_GROUPS);
    }

    public void setWaitingGroups(long groupMask) {
        set(WAITING_GROUPS, groupMask);
    }

    private boolean hasCellFlag(Holder holder, long flag) {
        return selectCell(holder) && (getCellField(Cells.HEADER) & flag) != 0;
    }

    private void setCellFlag(Holder holder, long flag) {
        selectOrAddCell(holder);
        setCellField(Cells.HEADER, getCellField(Cells.HEADER) | flag);
    }
}
