package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.table.Demand;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.SellOutImage;

/**
 * Distinguishes a flash sale from a busy day. An item is <em>fast</em> when the last minute's rate would sell it out
 * within an hour. In a rush, thousands of ordinary items are fast at once; only a flash sale is a hundredth of all
 * fast sales.
 */
public final class SellOutDetector {
    private static final double HORIZON_MINUTES = 60;
    /** A single sale of a slow seller with little stock is too small a sample for a rate. */
    private static final double MIN_REPORT_COUNT = 20;

    private static final double MIN_SHARE_OF_FAST_REPORTS = 0.01;

    private final LedgerClock clock;
    /** The reported sales of fast items in about the last minute. */
    private double fastReportCount;

    private long decayedAtMs;

    public SellOutDetector(LedgerClock clock) {
        this.clock = clock;
    }

    /** Adds one report of a connected store. */
    public void addRecentSales(Item item, long quantity) {
        item.getDemand().addRecentSales(quantity, clock.getElapsedMs());
        if (isFast(item)) {
            fastReportCount = getFastReportCount() + 1;
            decayedAtMs = clock.getElapsedMs();
        }
    }

    /** Returns whether the item has been fast in enough reports. */
    boolean isSellingOut(Item item) {
        return isFast(item) && getReportCount(item) >= MIN_REPORT_COUNT;
    }

    /** Returns whether the item is one of a few that are selling out. */
    boolean isFlashSale(Item item) {
        return isSellingOut(item) && getReportCount(item) >= MIN_SHARE_OF_FAST_REPORTS * getFastReportCount();
    }

    private boolean isFast(Item item) {
        return item.getDemand().getUnitsInLastMinute(clock.getElapsedMs()) * HORIZON_MINUTES
                > (double) item.getBalance();
    }

    private double getReportCount(Item item) {
        return item.getDemand().getReportsInLastMinute(clock.getElapsedMs());
    }

    private double getFastReportCount() {
        return fastReportCount * Demand.getMinuteDecay((double) (clock.getElapsedMs() - decayedAtMs));
    }

    public SellOutImage toImage() {
        return SellOutImage.newBuilder()
                .setFastReportCount(fastReportCount)
                .setDecayedAtMs(decayedAtMs)
                .build();
    }

    public void restore(SellOutImage image) {
        fastReportCount = image.getFastReportCount();
        decayedAtMs = image.getDecayedAtMs();
    }
}
