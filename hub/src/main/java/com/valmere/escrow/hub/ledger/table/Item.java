package com.valmere.escrow.hub.ledger.table;

import com.valmere.escrow.replication.PagedLongs;

/**
 * An item's stock, with its totals and the demand that the shard has learned.
 *
 * <p>Most stores never sell most items. Such a store has no cell: it holds the item's initial share if it received
 * one, and else nothing.
 */
public final class Item extends Escrow {
    public static final long DEFAULT_OVERSELL_LIMIT = -1;

    private static final int INITIAL_SHARE = 8;
    private static final int SOLD = 9;
    private static final int ADJUSTED = 10;
    private static final int COMPENSATED = 11;
    private static final int OVERSELL_LIMIT = 12;
    private static final int TRIM_BALANCE = 13;
    static final int FIRST_DEMAND_FIELD = 14;
    static final int ITEM_ROW_SIZE = FIRST_DEMAND_FIELD + Demand.FIELD_COUNT;

    /** One of the three regions can be cut off and strand nothing. */
    private static final int OVERSELL_DIVISOR = 3;

    private final int index;

    Item(PagedLongs rows, int index, Cells cells) {
        super(rows, index * ITEM_ROW_SIZE, cells);
        this.index = index;
    }

    /** Returns the item's number within its shard, from 0. */
    public int getIndex() {
        return index;
    }

    public Demand getDemand() {
        return new Demand(this);
    }

    public long getInitialShare() {
        return get(INITIAL_SHARE);
    }

    /** Fixes the initial share of a new item. The caller adds the item to the shared items of those stores. */
    public void setInitialShare(long share, int holderCount) {
        set(INITIAL_SHARE, share);
        addTotalHeld(share * holderCount);
    }

    /** Gives the initial share to a store that has no cell and did not receive it. */
    public void addInitialShare(Holder holder) {
        holder.getSharedItems().set(index);
        addTotalHeld(getInitialShare());
    }

    /** Takes back an initial share that never reached the store. */
    public void cancelInitialShare(Holder holder) {
        if (!holder.getSharedItems().get(index)) {
            return;
        }
        if (hasCell(holder)) {
            setHeld(holder, Math.max(0, getHeld(holder) - getInitialShare()));
        } else {
            addTotalHeld(-getInitialShare());
        }
        holder.getSharedItems().clear(index);
    }

    @Override
    public boolean hasImplicitSlices() {
        return getInitialShare() > 0;
    }

    @Override
    long getImplicitHeld(Holder holder) {
        return holder.getSharedItems().get(index) ? getInitialShare() : 0;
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
}
