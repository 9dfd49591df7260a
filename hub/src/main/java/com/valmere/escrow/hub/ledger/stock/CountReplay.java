package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.ItemCountsOrBuilder;
import com.valmere.escrow.hub.wire.MergedCount;
import com.valmere.escrow.hub.wire.MergedCredit;
import com.valmere.escrow.hub.wire.ReserveState;

/**
 * The reserve as a pure function of an item's recent counts. A unit that is missing before a count, and that no earlier loss
 * explains, is a backorder.
 *
 * <p>A cleared gain covers shortfall, then backorders, and the rest is <em>surplus</em>: goods that its store has sold, and that
 * another store's record may still include. A loss takes the surplus, then the reserve, and then the balance.
 */
final class CountReplay {
    long shortfall;
    long surplus;
    long reserved;
    /** The total that losses have added to {@link #shortfall}. */
    long addedShortfall;
    /** What each count has added to {@link #reserved}. */
    final long[] reservations;

    /** The uncompensated backorders that counted or received goods have ended. */
    long endedBackorders;

    private long backorders;
    private long uncompensated;

    private CountReplay(ItemCountsOrBuilder counts, int length, boolean needsCompensation) {
        ReserveState opening = counts.getOpening();
        shortfall = opening.getShortfall();
        surplus = opening.getSurplus();
        reserved = opening.getReserved();
        backorders = opening.getBackorders();
        reservations = new long[length];
        for (int index = 0; index < length; index++) {
            MergedCount count = counts.getCounts(index);
            if (count.hasBalance()) {
                reservations[index] = applyGain(count, needsCompensation ? count.getCompensated() : Long.MAX_VALUE);
            }
            applyLoss(count);
            long credits = count.getLaterCreditsList().stream()
                    .mapToLong(MergedCredit::getQuantity)
                    .reduce(0, Quantities::add);
            shortfall = Math.max(0, shortfall - credits);
            long goods = Quantities.add(Math.max(0, count.getGain() - count.getCleared()), credits);
            endedBackorders = Math.min(uncompensated, Quantities.add(endedBackorders, goods));
        }
    }

    /** Replays the first {@code length} counts, of which each reserves only compensated units. */
    static CountReplay ofCompensated(ItemCountsOrBuilder counts, int length) {
        return new CountReplay(counts, length, true);
    }

    static CountReplay ofCompensated(ItemCountsOrBuilder counts) {
        return ofCompensated(counts, counts.getCountsCount());
    }

    /** Replays {@code counts} as if every backorder had a compensation. */
    static CountReplay ofAll(ItemCountsOrBuilder counts) {
        return new CountReplay(counts, counts.getCountsCount(), false);
    }

    ReserveState toState() {
        return ReserveState.newBuilder()
                .setShortfall(shortfall)
                .setSurplus(surplus)
                .setReserved(reserved)
                .setBackorders(backorders)
                .build();
    }

    /** Returns the units that the gain reserves, at most {@code maxQuantity}. */
    private long applyGain(MergedCount count, long maxQuantity) {
        long missing = countMissing(count.getBalance());
        backorders = Math.max(missing == 0 ? reserved : backorders, count.getBackorders());
        if (missing - shortfall > backorders) {
            // A new overrun shows that the earlier surplus has been sold.
            backorders = missing - shortfall;
            surplus = 0;
        }
        shortfall = Math.max(0, missing - backorders);
        long gain = Math.max(0, Math.min(count.getCleared(), count.getCreated()));
        long coveredShortfall = Math.min(gain, shortfall);
        long covered = Math.clamp(backorders - reserved, 0, Math.min(gain, missing) - coveredShortfall);
        long quantity = Math.min(covered, maxQuantity);
        // If unlocated stock has absorbed a part of the gain, that is the cleared part.
        long gainWithoutGoods = Math.min(gain, count.getCreated() - (count.getGain() - count.getCleared()));
        surplus = Quantities.add(surplus, Math.max(0, gainWithoutGoods - coveredShortfall - covered));
        shortfall = Math.clamp(shortfall - count.getCreated(), 0, shortfall);
        reserved = Quantities.add(reserved, quantity);
        backorders -= covered - quantity;
        uncompensated = Quantities.add(uncompensated, covered - quantity);
        return quantity;
    }

    /** A correction leaves a negative {@code created} if later gains now locate the unlocated stock that its count had located. */
    private void applyLoss(MergedCount count) {
        long loss = Math.max(0, Quantities.add(count.getRemoved(), Math.max(0, -count.getCreated())));
        long matched = Math.min(loss, surplus);
        surplus -= matched;
        reserved -= Math.min(loss - matched, reserved);
        long missing = countMissing(Quantities.add(count.getBalance(), count.getCreated() - count.getRemoved()));
        long added = count.hasBalance() ? Math.clamp(missing - backorders - shortfall, 0, loss) : 0;
        shortfall += added;
        addedShortfall = Quantities.add(addedShortfall, added);
    }

    private long countMissing(long balanceWithReserve) {
        return Math.max(0, Quantities.add(reserved, -balanceWithReserve));
    }
}
