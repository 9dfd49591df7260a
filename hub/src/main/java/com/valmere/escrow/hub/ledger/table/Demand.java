package com.valmere.escrow.hub.ledger.table;

/**
 * An item's sales, as exponentially decayed sums: per store over about a day, and chain-wide over about a minute.
 *
 * <p>The daily sums decay in hourly steps, all together, so that a cell needs no timestamp. {@link StrictMath} keeps
 * replicas equal.
 */
public final class Demand {
    public static final double DAY_MS = 86_400_000;

    private static final int TOTAL = 0;
    private static final int WINDOW_MS = 1;
    private static final int DECAYED_AT_MS = 2;
    private static final int RECENT_UNITS = 3;
    private static final int RECENT_REPORTS = 4;
    private static final int RECENT_AT_MS = 5;
    static final int FIELD_COUNT = 6;

    private static final double DAILY_STEP_MS = 3_600_000;
    private static final double MINUTE_MS = 60_000;

    private final Item item;

    Demand(Item item) {
        this.item = item;
    }

    /** Adds to the daily sums. */
    public void addSales(Holder holder, long quantity, long nowMs) {
        if (getTotal() == 0) {
            set(DECAYED_AT_MS, nowMs);
        }
        decayDailySums(nowMs);
        setUnits(holder, getUnits(holder) + (double) quantity);
    }

    /** Adds one report to the sums of the last minute. */
    public void addRecentSales(long quantity, long nowMs) {
        double recentDecay = getRecentDecay(nowMs);
        set(RECENT_UNITS, get(RECENT_UNITS) * recentDecay + (double) quantity);
        set(RECENT_REPORTS, get(RECENT_REPORTS) * recentDecay + 1);
        set(RECENT_AT_MS, nowMs);
    }

    /** Replaces what was learned about {@code holder}. */
    public void setDailyRate(Holder holder, double unitsPerDay, long nowMs) {
        if (getTotal() == 0 || getWindowMs(nowMs) < DAILY_STEP_MS) {
            set(WINDOW_MS, DAY_MS);
            set(DECAYED_AT_MS, nowMs);
        }
        setUnits(holder, unitsPerDay * getWindowMs(nowMs) / DAY_MS);
    }

    /** Returns what {@code holder} sold within the window. */
    public double getUnits(Holder holder) {
        return item.selectCell(holder) ? Cells.getDemand(item.getCellField(Cells.HEADER)) : 0;
    }

    /** Returns what all stores sold within the window. */
    public double getTotal() {
        return get(TOTAL);
    }

    /** Returns the time that the daily sums cover. It grows from the first sale to about a day. */
    public double getWindowMs(long nowMs) {
        return Math.max(1, get(WINDOW_MS) + (double) nowMs - get(DECAYED_AT_MS));
    }

    public double getUnitsInLastMinute(long nowMs) {
        return get(RECENT_UNITS) * getRecentDecay(nowMs);
    }

    public double getReportsInLastMinute(long nowMs) {
        return get(RECENT_REPORTS) * getRecentDecay(nowMs);
    }

    private void setUnits(Holder holder, double units) {
        item.selectOrAddCell(holder);
        long header = item.getCellField(Cells.HEADER);
        set(TOTAL, Math.max(0, getTotal() + units - Cells.getDemand(header)));
        item.setCellField(Cells.HEADER, Cells.replaceDemand(header, units));
    }

    private void decayDailySums(long nowMs) {
        double elapsedMs = (double) nowMs - get(DECAYED_AT_MS);
        if (elapsedMs < DAILY_STEP_MS) {
            return;
        }
        double decay = StrictMath.exp(-elapsedMs / DAY_MS);
        PagedRows cellRows = item.cells.rows();
        item.cells.forEach(item.get(Escrow.CELL_TABLE), cell -> {
            long header = cellRows.get(cell, Cells.HEADER);
            cellRows.set(cell, Cells.HEADER, Cells.replaceDemand(header, Cells.getDemand(header) * decay));
        });
        set(TOTAL, getTotal() * decay);
        set(WINDOW_MS, get(WINDOW_MS) * decay + DAY_MS * (1 - decay));
        set(DECAYED_AT_MS, nowMs);
    }

    private double getRecentDecay(long nowMs) {
        return getMinuteDecay((double) nowMs - get(RECENT_AT_MS));
    }

    /** Returns the factor by which a sum over about a minute decays in {@code elapsedMs}. */
    public static double getMinuteDecay(double elapsedMs) {
        return elapsedMs == 0 ? 1 : StrictMath.exp(-elapsedMs / MINUTE_MS);
    }

    private double get(int field) {
        return Double.longBitsToDouble(item.get(Item.FIRST_DEMAND_FIELD + field));
    }

    private void set(int field, long value) {
        set(field, (double) value);
    }

    private void set(int field, double value) {
        item.set(Item.FIRST_DEMAND_FIELD + field, Double.doubleToLongBits(value));
    }
}
