package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.RecentCount;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shard's latest counts and import rows, oldest first, so that the correction of a mistyped one can undo it. */
public final class RecentCounts {
    private static final long CORRECTION_WINDOW_MS = 3_600_000;
    private static final int CAPACITY = 65_536;

    private final Deque<RecentCount.Builder> counts = new ArrayDeque<>();
    /** The elements of {@link #counts} by item index, newest first. Derived. */
    private final Int2ObjectOpenHashMap<Deque<RecentCount.Builder>> countsByItem = new Int2ObjectOpenHashMap<>();

    /**
     * Ends the correction window of the store's previous count of the item. If a count at {@code recordedAtMs} corrects
     * it, which requires an unchanged {@code record}, removes and returns its changes. Otherwise returns the default
     * instance.
     */
    RecentCount takeCorrectedCount(Item item, Session session, long record, long recordedAtMs) {
        RecentCount.Builder previous = findLatestCount(item, session);
        if (previous == null) {
            return RecentCount.getDefaultInstance();
        }
        RecentCount count = previous.build();
        previous.clearRecordedAtMs();
        if (count.getRecordedAtMs() == 0
                || recordedAtMs == 0
                || count.getStock() != record
                || Math.abs(recordedAtMs - count.getRecordedAtMs()) > CORRECTION_WINDOW_MS) {
            return RecentCount.getDefaultInstance();
        }
        previous.clearRecordChange().clearBalanceChange();
        return count;
    }

    /**
     * Lets the counts that followed the store's corrected one use the {@code unlocated} units that the correction
     * returns, which may be negative. Returns the part of their balance changes that those units replace.
     */
    long reviseLaterCounts(Item item, Session session, long unlocated) {
        long remaining = unlocated;
        for (RecentCount.Builder count : getCounts(item)) {
            if (remaining == 0 || (count.getStore() == session.getStore() && !count.getIsCorrection())) {
                break;
            }
            long replaced = Counts.clampTowardZero(remaining, count.getBalanceChange());
            count.setBalanceChange(Quantities.add(count.getBalanceChange(), -replaced));
            remaining -= replaced;
        }
        return unlocated - remaining;
    }

    /** Returns whether only recent counts have stocked a launch, and corrections have undone all that they added. */
    boolean isStockingUndone(Item item) {
        for (RecentCount.Builder count : getCounts(item)) {
            if (count.getBalanceChange() > 0 && count.getStock() > 0) {
                return false;
            }
            if (count.getEndsLaunch()) {
                return true;
            }
        }
        return false;
    }

    /** Prevents corrections from making the item a launch again. */
    void confirmStocking(Item item) {
        getCounts(item).forEach(RecentCount.Builder::clearEndsLaunch);
    }

    /** Ignores a count that has changed nothing. */
    void addCount(RecentCount count) {
        if (count.getRecordChange() != 0 || count.getBalanceChange() != 0) {
            appendCount(count);
        }
    }

    private void appendCount(RecentCount count) {
        RecentCount.Builder entry = count.toBuilder();
        counts.addLast(entry);
        countsByItem
                .computeIfAbsent(count.getItemIndex(), _ -> new ArrayDeque<>(1))
                .addFirst(entry);
        if (counts.size() > CAPACITY) {
            int itemIndex = counts.removeFirst().getItemIndex();
            Deque<RecentCount.Builder> itemCounts = countsByItem.get(itemIndex);
            itemCounts.removeLast();
            if (itemCounts.isEmpty()) {
                countsByItem.remove(itemIndex);
            }
        }
    }

    private RecentCount.@Nullable Builder findLatestCount(Item item, Session session) {
        for (RecentCount.Builder count : getCounts(item)) {
            if (count.getStore() == session.getStore()) {
                return count;
            }
        }
        return null;
    }

    private Iterable<RecentCount.Builder> getCounts(Item item) {
        Deque<RecentCount.Builder> itemCounts = countsByItem.get(item.getIndex());
        return itemCounts == null ? List.of() : itemCounts;
    }

    public void saveTo(LedgerImage.Builder image) {
        counts.forEach(image::addRecentCounts);
    }

    public void restoreFrom(LedgerImage image) {
        image.getRecentCountsList().forEach(this::appendCount);
    }
}
