package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.StockImage;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.Report;
import java.util.List;

/**
 * Maintains the peak balance behind each item's default oversell limit. A decrease other than a sale lowers the peak too. A void, a
 * correction or a reversal revises the change that it names, so the peak is the same as without the mistake.
 */
final class Peaks {
    /**
     * The origin of one change of a balance: the positions in ({@code startPosition}, {@code endPosition}] of a store's log. For an
     * adjustment, the position is its stamp.
     *
     * @param counted the sum of its counts' differences
     * @param unlocated the unlocated stock before it
     * @param revisions the parts of the change that belong to earlier positions
     */
    record Source(
            int store,
            long startPosition,
            long endPosition,
            long counted,
            long unlocated,
            List<BookRevision> revisions) {
        static final int ADJUSTMENT_STORE = 0;
        static final Source NONE = new Source(ADJUSTMENT_STORE, 0, 0, 0, 0, List.of());

        static Source ofAdjustment(Adjustment adjustment, long stamp) {
            if (adjustment.getReverses().isEmpty()) {
                return new Source(ADJUSTMENT_STORE, stamp - 1, stamp, 0, 0, List.of());
            }
            BookRevision revision = BookRevision.newBuilder()
                    .setPosition(stamp)
                    .setChange(adjustment.getQuantity())
                    .build();
            return new Source(ADJUSTMENT_STORE, 0, 0, 0, 0, List.of(revision));
        }

        boolean hasPositions() {
            return startPosition < endPosition;
        }
    }

    private final ItemMap<PeakHistory> histories = new ItemMap<>();
    // The range of the report that is being merged.
    private long startPosition;
    private long endPosition;

    void beginReport(Report report) {
        startPosition = report.getStartPosition();
        endPosition = report.getEndPosition();
    }

    /** Returns the source of {@code sum}, which is part of the current report. */
    Source createSource(Session session, KeySum sum, long counted, long unlocated) {
        if ((sum.credited | sum.unsold | sum.countTotal) == 0 && sum.revisions.isEmpty() && sum.differences.isEmpty()) {
            return Source.NONE;
        }
        List<BookRevision> revisions = sum.revisions.isEmpty()
                ? List.of()
                : sum.revisions.stream()
                        .filter(revision -> revision.getPosition() <= startPosition)
                        .toList();
        return new Source(session.getStore(), startPosition, endPosition, counted, unlocated, revisions);
    }

    /** Adds {@code change}, which includes the sale of {@code sold} units, to the balance, and updates the peak. */
    void addBalance(Item item, long change, long sold, Source source, long nowMs) {
        long unsoldChange = Quantities.add(change, sold);
        if (unsoldChange == 0 && !source.hasPositions() && source.revisions().isEmpty()) {
            item.addBalance(change, nowMs);
            return;
        }
        PeakHistory history = histories.find(item.getIndex());
        if (history == null) {
            history = new PeakHistory();
            if (source.hasPositions()) {
                histories.put(item.getIndex(), history);
            }
        }
        history.addBalance(item, change, unsoldChange, source, nowMs);
    }

    void saveTo(StockImage.Builder image) {
        histories.forEach((history, itemIndex) ->
                image.addPeakHistoriesBuilder().setItemIndex(itemIndex).setSteps(history.toImage()));
    }

    void restoreFrom(StockImage image) {
        image.getPeakHistoriesList()
                .forEach(history -> histories.put(history.getItemIndex(), new PeakHistory(history.getSteps())));
    }
}
