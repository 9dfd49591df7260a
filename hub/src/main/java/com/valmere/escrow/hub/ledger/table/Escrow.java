package com.valmere.escrow.hub.ledger.table;

import com.valmere.escrow.protocol.Keys;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * One key's balance and slices: an item's stock, an account's points or a gift card's money.
 *
 * <p>An instance is a short-lived view of a row of an {@link EscrowTable}. It enforces no protocol rule, and must
 * not outlive the command or the query that created it.
 */
public sealed class Escrow permits Item {
    static final int KEY = 0;
    static final int BALANCE = 1;
    private static final int DEBT = 2;
    private static final int TOTAL_HELD = 3;
    private static final int PEAK_BALANCE = 4;
    static final int PEAK_TIME_AND_FLAGS = 5;
    private static final int IMPORTED = 6;
    static final int CELL_TABLE = 7;

    private static final int TOTAL_STANDBY = 8;
    static final int ROW_SIZE = 9;

    /** The row of an account or a gift card has had this field since format version 4. */
    private static final int BALANCE_DEBITED = ROW_SIZE;

    static final int BALANCE_ROW_SIZE = ROW_SIZE + 1;

    private static final long[] NO_PAGE = {};
    private static final int FLAG_BIT_COUNT = 8;
    private static final long FLAG_MASK = 15L << 60 | (1 << FLAG_BIT_COUNT) - 1;
    public static final long PEAK_WINDOW_MS = 7 * 24 * 3_600_000L;

    /** A boolean property of a key. The bits are part of the snapshot format. */
    public enum Flag {
        /** Points were earned on an account that was never imported or signed up, or a gift card's issue was cancelled. */
        PARKED(1),
        /** An import row was applied, so another changes nothing. */
        IMPORTED(2),
        /** The key is in the shard's set of watched keys. */
        WATCHED(4),
        /** An operator split the item evenly, so only a borrow recalls its slices. */
        PINNED(8),
        /** A product recall: stores do not sell the item, but may borrow it to write it off. For any other key, see {@code BalanceBlocks}. */
        BLOCKED(16),
        /** The item is counted in grams. */
        WEIGHED(32),
        /** A store has received a delivery of the item other than a transfer, or counted a gain before any adjustment. */
        STOCKED_BY_STORE(64),
        /** A faulty store has driven a total to {@link Quantities#LIMIT}, so it may differ from the sum of the cells. */
        SATURATED(128),
        /** An adjustment has changed the item's balance, even if the adjustments now sum to 0.  */
        ADJUSTED(1L << 63),
        /** The item's last full pass planned a slice below its store's stock record.  */
        OWN_GOODS_UNCOVERED(1L << 62),
        /** The account or gift card was blocked before it existed, and its signup or issue has removed that block. */
        UNBLOCKED(1L << 60);

        private final long bit;

        Flag(long bit) {
            this.bit = bit;
        }

        boolean isSetIn(long flags) {
            return (flags & bit) != 0;
        }
    }

    final Cells cells;
    private final long[] page;
    private final int offset;

    // The cell that selectCell found last. A merge reads one store's cell a dozen times.
    private long selectedTable;
    private int selectedStore;
    private long[] cellPage;
    private int cellOffset;

    Escrow(PagedRows rows, int row, Cells cells) {
        this.page = rows.getPage(row);
        this.offset = rows.getOffset(row);
        this.cells = cells;
        this.cellPage = NO_PAGE;
    }

    public long getKey() {
        return get(KEY);
    }

    public boolean isAccount() {
        return Keys.isAccount(getKey());
    }

    /** Returns whether the row is that of a gift card which does not exist, and has neither a value nor a block. */
    public boolean isCancelledCard() {
        return Keys.isGiftCard(getKey()) && hasFlag(Flag.PARKED) && !hasFlag(Flag.BLOCKED) && getBalance() == 0;
    }

    /** Returns the merged total, which is negative after an overrun. */
    public long getBalance() {
        return get(BALANCE);
    }

    public void addBalance(long quantity, long nowMs) {
        long oldBalance = getBalance();
        long balance = Quantities.add(oldBalance, quantity);
        set(BALANCE, balance);
        if (balance >= getPeakBalance() || nowMs - getPeakTimeMs() > PEAK_WINDOW_MS) {
            setPeak(Math.max(oldBalance, balance), nowMs);
        }
    }

    /** Returns the highest balance of about the last week. */
    public long getPeakBalance() {
        return get(PEAK_BALANCE);
    }

    /** Returns the elapsed time at which the balance was last at its peak. */
    public long getPeakTimeMs() {
        return (get(PEAK_TIME_AND_FLAGS) & ~FLAG_MASK) >>> FLAG_BIT_COUNT;
    }

    /** Sets the peak to {@code peakBalance}, but not below the balance or 0. */
    public void setPeak(long peakBalance, long timeMs) {
        set(PEAK_BALANCE, Math.max(peakBalance, Math.max(0, getBalance())));
        set(PEAK_TIME_AND_FLAGS, timeMs << FLAG_BIT_COUNT | (get(PEAK_TIME_AND_FLAGS) & FLAG_MASK));
    }

    /** Returns how far the sum of all slices may exceed the balance. */
    public long getOversellLimit() {
        return isAccount() ? getPeakBalance() : 0;
    }

    /** Returns the part of a negative balance that has a compensation. */
    public long getDebt() {
        return get(DEBT);
    }

    public void setDebt(long debt) {
        checkInvariant(debt == 0 || (debt > 0 && debt <= -getBalance()), "0 <= new debt <= -balance");
        set(DEBT, debt);
    }

    /** Lowers the debt to what the balance still lacks. */
    public void repayDebt() {
        setDebt(Math.clamp(-getBalance(), 0, getDebt()));
    }

    /** Returns the part of a negative balance that has no compensation yet. */
    public long getOverrun() {
        return Math.max(0, -getBalance() - getDebt());
    }

    /** Returns the units that stores have spent or overdrawn. No credit lowers it, so it does not depend on how reports are split. */
    public long getDebited() {
        return get(getDebitedField());
    }

    public void addDebited(long quantity) {
        set(getDebitedField(), Quantities.add(getDebited(), quantity));
    }

    int getDebitedField() {
        return BALANCE_DEBITED;
    }

    public long getImported() {
        return get(IMPORTED);
    }

    /** Records the key's import row. */
    public void setImported(long quantity) {
        addImported(quantity);
        setFlag(Flag.IMPORTED, true);
    }

    public void addImported(long quantity) {
        add(IMPORTED, quantity);
    }

    public boolean hasFlag(Flag flag) {
        return flag.isSetIn(get(PEAK_TIME_AND_FLAGS));
    }

    public void setFlag(Flag flag, boolean value) {
        set(PEAK_TIME_AND_FLAGS, (get(PEAK_TIME_AND_FLAGS) & ~flag.bit) | (value ? flag.bit : 0));
    }

    /** Returns the sum of all slices, grants in flight included. */
    public long getTotalHeld() {
        return get(TOTAL_HELD);
    }

    /** Returns the sum of all standby parts. A gift card has none. */
    public long getTotalStandby() {
        return get(TOTAL_STANDBY);
    }

    /** Returns false if every slice is wholly exclusive, and stays so. */
    public boolean mayHaveStandby() {
        return getTotalStandby() != 0;
    }

    public long getTotalExclusive() {
        return getTotalHeld() - getTotalStandby();
    }

    /** Returns the balance less all exclusive parts, which is negative after a reclaim or an overrun. */
    public long getPool() {
        return getBalance() - getTotalExclusive();
    }

    /** Returns whether some exclusive part is not backed by the balance. */
    public boolean isOvercommitted() {
        return getTotalExclusive() > Math.max(0, getBalance());
    }

    /** Returns the store's whole slice. */
    public long getHeld(Holder holder) {
        return selectCell(holder) ? getCellField(Cells.HELD) : getImplicitHeld(holder);
    }

    /** Returns the part of the slice that the store may spend while it is live. */
    public long getExclusive(Holder holder) {
        return selectCell(holder) ? getCellField(Cells.HELD) - getCellField(Cells.STANDBY) : getImplicitHeld(holder);
    }

    public void setHeld(Holder holder, long held) {
        checkInvariant(held >= 0, "slice >= 0");
        selectOrAddCell(holder);
        addTotalHeld(held - getCellField(Cells.HELD));
        setCellField(Cells.HELD, held);
        holder.handleSliceChange(getKey());
    }

    /** Returns the rest of the slice. It is negative while a promotion is in flight to a store that lacks the units. */
    public long getStandby(Holder holder) {
        return selectCell(holder) ? getCellField(Cells.STANDBY) : 0;
    }

    public void setStandby(Holder holder, long standby) {
        selectOrAddCell(holder);
        checkInvariant(standby <= getCellField(Cells.HELD), "standby part <= slice");
        add(TOTAL_STANDBY, standby - getCellField(Cells.STANDBY));
        setCellField(Cells.STANDBY, standby);
        holder.handleSliceChange(getKey());
    }

    /** Returns whether the store has ever had an explicit slice or demand. */
    public boolean hasCell(Holder holder) {
        return selectCell(holder);
    }

    public int getCellCount() {
        return Cells.getCount(get(CELL_TABLE));
    }

    /** Returns whether a store without a cell may hold a slice, which {@link #forEachCellStore} would then miss. */
    public boolean hasImplicitSlices() {
        return false;
    }

    public void forEachCellStore(IntConsumer storeConsumer) {
        cells.forEach(get(CELL_TABLE), cell -> storeConsumer.accept(cells.getStore(cell)));
    }

    /** Returns the capacity of the key's hash table of cells: 0 or a power of two. */
    public int getCellSlotCount() {
        return Cells.getCapacity(get(CELL_TABLE));
    }

    /** Returns the store whose cell is in {@code slot}, or 0. */
    public int getStoreInSlot(int slot) {
        return cells.getStore(Cells.getCell(get(CELL_TABLE), slot));
    }

    /** Returns whether the cell in {@code slot} has a slice, or a promotion in flight. */
    public boolean hasSliceInSlot(int slot) {
        return cells.hasSlice(Cells.getCell(get(CELL_TABLE), slot));
    }

    /** Adds each store whose cell has an exclusive part to {@code stores}. */
    public void addExclusiveCellStores(BitSet stores) {
        cells.addExclusiveStores(get(CELL_TABLE), stores);
    }

    /** Requires a store that has a cell. */
    public int getSlotOf(Holder holder) {
        return cells.find(get(CELL_TABLE), holder.getStore()) - Cells.getFirstCell(get(CELL_TABLE));
    }

    /** Halts the node unless {@code isMet}. Commands are validated first, so only a bug or damaged memory can cause that. */
    public final void checkInvariant(boolean isMet, String invariant) {
        if (!isMet && !hasFlag(Flag.SATURATED)) {
            throw new IllegalStateException("key " + getKey() + " violates '" + invariant + "': balance " + getBalance()
                    + ", debt " + getDebt() + ", slices " + getTotalHeld() + ", standby parts " + getTotalStandby());
        }
    }

    /** Returns whether the row's totals equal the sums of its cells. It reads every cell. */
    public boolean hasConsistentTotals() {
        long implicitHeld = getTotalHeld() - sumCells(Cells.HELD, Long.MIN_VALUE);
        return (hasImplicitSlices() ? implicitHeld >= 0 : implicitHeld == 0)
                && getTotalStandby() == sumCells(Cells.STANDBY, Long.MIN_VALUE);
    }

    /** Returns the sum of a field over all cells, in which a value below {@code minValue} counts as that. */
    final long sumCells(int field, long minValue) {
        return cells.sumField(get(CELL_TABLE), field, minValue);
    }

    long getImplicitHeld(Holder holder) {
        return 0;
    }

    final void addTotalHeld(long quantity) {
        add(TOTAL_HELD, quantity);
    }

    /** Points {@link #getCellField} and {@link #setCellField} at the store's cell. Returns false if it has none. */
    final boolean selectCell(Holder holder) {
        if (holder.getStore() != selectedStore || get(CELL_TABLE) != selectedTable) {
            lookUpCell(holder.getStore());
        }
        return cellOffset != Cells.ABSENT;
    }

    final void selectOrAddCell(Holder holder) {
        if (!selectCell(holder)) {
            addCell(holder);
        }
    }

    private void addCell(Holder holder) {
        set(CELL_TABLE, cells.insert(get(CELL_TABLE), holder.getStore()));
        lookUpCell(holder.getStore());
        setCellField(Cells.HELD, getImplicitHeld(holder));
        if (this instanceof Item item) {
            holder.handleNewItemCell(item.getIndex());
        }
    }

    private void lookUpCell(int store) {
        selectedStore = store;
        selectedTable = get(CELL_TABLE);
        int cell = cells.find(selectedTable, store);
        cellPage = cell == Cells.ABSENT ? NO_PAGE : cells.rows().getPage(cell);
        cellOffset = cell == Cells.ABSENT ? Cells.ABSENT : cells.rows().getOffset(cell);
    }

    final long getCellField(int field) {
        return cellPage[cellOffset + field];
    }

    final void setCellField(int field, long value) {
        cellPage[cellOffset + field] = value;
    }

    final long get(int field) {
        return page[offset + field];
    }

    final void set(int field, long value) {
        page[offset + field] = value;
    }

    final void add(int field, long quantity) {
        long sum = Quantities.add(get(field), quantity);
        if (Math.abs(sum) == Quantities.LIMIT) {
            setFlag(Flag.SATURATED, true);
        }
        set(field, sum);
    }
}
