package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.SaleRanges;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums.Field;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.RecentMerge;
import com.valmere.escrow.hub.wire.RecentMerge.Kind;
import com.valmere.escrow.hub.wire.SalePositions;
import com.valmere.escrow.hub.wire.StockImage;
import com.valmere.escrow.hub.wire.StoredDifferenceOrBuilder;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Each item's recent backlogs and reserving counts, with the balance that each has left. An undo changes the balances of those that
 * were merged after its mistake, which gives the overrun that each backlog would have had without it.
 *
 * <p>A count's reserve is released in one case, up to its store's found limit: no record of the chain had goods, no customer was told
 * to wait, and that store's own credits have since ended the deficit. journal/freed-reserve.md explains why that case stays.
 *
 * <p>A storm merges millions of sums, so only a <em>scarce</em> item gets an entry: one whose balance a few undos could take below 0.
 * An overrun that has no entry becomes shortfall, and is listed for a recount.
 */
public final class RecentMerges {
    /** An item is scarce below this multiple of the most that one report or adjustment has added to it. */
    private static final int SCARCITY_FACTOR = 4;

    /** Twice the time for which a store can undo an operation. */
    private static final long RETENTION_MS = 14 * 86_400_000L;

    private static final int MAX_ENTRY_COUNT = 4_096;

    private final ItemMap<List<RecentMerge>> mergesByItem = new ItemMap<>();
    private final LongArrayList maxCredits = new LongArrayList();
    private final Sessions sessions;
    private final LedgerClock clock;

    RecentMerges(Sessions sessions, LedgerClock clock) {
        this.sessions = sessions;
        this.clock = clock;
    }

    public boolean isScarce(Item item) {
        long maxCredit = item.getIndex() < maxCredits.size() ? maxCredits.getLong(item.getIndex()) : 0;
        return item.getBalance() / SCARCITY_FACTOR <= maxCredit;
    }

    /** Records that an operation of {@code store} after {@code position} follows all entries, and has added up to {@code credit}. */
    void addUndoable(Item item, int store, long position, long credit) {
        int index = item.getIndex();
        if (credit > 0) {
            maxCredits.size(Math.max(maxCredits.size(), index + 1));
            maxCredits.set(index, Math.max(maxCredits.getLong(index), credit));
        }
        for (RecentMerge merge : listMerges(item).reversed()) {
            if (merge.getKind() == Kind.KIND_MARKER && merge.getStore() == store) {
                return;
            } else if (merge.getKind() == Kind.KIND_BACKLOG || merge.getKind() == Kind.KIND_COUNT) {
                addMerge(item, createMerge(Kind.KIND_MARKER, store).setAfter(position));
                return;
            }
        }
    }

    /**
     * Adds the merged backlog of the positions {@code (after, last]}.
     *
     * @param debit what it has taken from the balance
     */
    public void addBacklog(Item item, int store, long after, long last, long sales, long debit) {
        RecentMerge.Builder backlog = createMerge(Kind.KIND_BACKLOG, store)
                .setAfter(after)
                .setLast(last)
                .setQuantity(sales)
                .setBalance(item.getBalance())
                .setDebit(debit);
        addMerge(item, backlog);
    }

    /** Adds a count after {@code position} that has reserved {@code reserved} units. */
    void addCount(Item item, StoredDifferenceOrBuilder count, long position, long reserved) {
        long quantity = Math.min(reserved, count.getCleared());
        long maxUnits = count.getFoundLimit() - count.getInHand();
        if (quantity > 0 && maxUnits > 0 && isScarce(item)) {
            // Whatever else is missing is compensated, or stays shortfall.
            long shortfall = item.getSums().getUndoneShortfall();
            long minBalance = -sumBackorders(item) - shortfall;
            RecentMerge.Builder merge = createMerge(Kind.KIND_COUNT, count.getStore())
                    .setAfter(position)
                    .setLast(count.getStamp())
                    .setQuantity(quantity)
                    .setMaxUnits(maxUnits)
                    .setGoods(countGoods(item))
                    .setDelivered(count.getGain() - count.getCleared())
                    .setBalance(shortfall > 0 ? minBalance : Math.max(item.getBalance(), minBalance));
            addMerge(item, merge);
        }
    }

    private static long countGoods(Item item) {
        return Quantities.add(item.getLocated(), Math.max(0, item.getSums().get(Field.PERIOD_UNLOCATED)));
    }

    /** Adds {@code quantity} units that have reached the store to its newest reserving count. An undo's quantity is negative. */
    void addDelivery(Item item, int store, long quantity) {
        updateNewest(
                item,
                merge -> merge.getKind() == Kind.KIND_COUNT && merge.getStore() == store,
                count -> count.setDelivered(Quantities.add(count.getDelivered(), quantity)));
    }

    void reviseCount(Item item, int store, long stamp, long reserveChange) {
        updateNewest(
                item,
                merge -> merge.getKind() == Kind.KIND_COUNT && merge.getStore() == store && merge.getLast() == stamp,
                count -> count.setQuantity(Math.max(0, Quantities.add(count.getQuantity(), reserveChange))));
    }

    /** Lets the count of the store's current backlog release its units, if the store's {@code stock} has ended their overrun. */
    void releaseEndedOverrun(Item item, int store, long stock) {
        long backordered = sumBackorders(item);
        long lacking = stock - item.getBalance() - backordered;
        updateNewest(
                item,
                merge -> merge.getKind() == Kind.KIND_COUNT
                        && merge.getStore() == store
                        && merge.getLedgerIndex() == clock.getLedgerIndex(),
                count -> lacking <= 0
                        ? count
                        : releaseUnits(item, count.setGoods(countGoods(item) - stock), lacking)
                                .setBalance(-count.getSettledUnits() - backordered)
                                .setInitialUnits(count.getSettledUnits()));
    }

    /** Call after an undo or a delivery. Releases what each count would have released without the mistakes. */
    void updateReleasedUnits(Item item) {
        List<RecentMerge> merges = listMerges(item);
        long explained = 0;
        int backlogIndex = 0;
        for (int index = 0; index < merges.size(); index++) {
            RecentMerge count = merges.get(index);
            if (count.getKind() == Kind.KIND_COUNT) {
                // A backlog follows its own counts.
                while (backlogIndex < merges.size()
                        && merges.get(backlogIndex).getLedgerIndex() <= count.getLedgerIndex()) {
                    explained += countBackorders(merges.get(backlogIndex++));
                }
                long lacking = -count.getBalance() - explained;
                if (item.getSums().computeBalance() < 0) {
                    // Customers may await the units that are still missing.
                    lacking = Math.min(lacking, count.getSettledUnits());
                }
                if (lacking > 0 || count.getSettledUnits() > 0) {
                    merges.set(
                            index,
                            releaseUnits(item, count.toBuilder(), lacking).build());
                }
                long withdrawn = count.getInitialUnits() - merges.get(index).getSettledUnits();
                if (withdrawn > 0) {
                    withdrawRelease(merges, index, withdrawn);
                }
                explained += merges.get(index).getSettledUnits() - count.getInitialUnits();
            }
        }
    }

    /** Takes {@code quantity} units, which the count at {@code index} had released at its merge, from the backlogs since. */
    private static void withdrawRelease(List<RecentMerge> merges, int index, long quantity) {
        RecentMerge count = merges.get(index);
        merges.set(
                index,
                count.toBuilder().setInitialUnits(count.getSettledUnits()).build());
        merges.subList(index, merges.size())
                .replaceAll(merge -> merge.getKind() == Kind.KIND_BACKLOG
                        ? reviseBacklog(
                                merge, -quantity, merge.getLedgerIndex() == count.getLedgerIndex() ? 0 : -quantity)
                        : merge);
    }

    /** Adds {@code change} to the balance after {@code backlog}, and {@code earlierChange} to the one before it. */
    private static RecentMerge reviseBacklog(RecentMerge backlog, long change, long earlierChange) {
        return backlog.toBuilder()
                .setBalance(Quantities.add(backlog.getBalance(), change))
                .setDebit(Quantities.add(backlog.getDebit(), earlierChange - change))
                .build();
    }

    /** Makes {@code count} have released up to {@code lacking} units in all. The backorders stay reserved. */
    private RecentMerge.Builder releaseUnits(Item item, RecentMerge.Builder count, long lacking) {
        long reserved = Quantities.add(item.getSums().get(Field.RESERVED), count.getSettledUnits());
        long available = Math.max(count.getSettledUnits(), reserved - sumBackorders(item));
        boolean isReleasable = count.getGoods() <= 0 && count.getDelivered() >= count.getQuantity();
        long maxUnits = isReleasable ? Math.min(count.getQuantity(), count.getMaxUnits()) : 0;
        long released = Math.clamp(Math.min(lacking, available), 0, maxUnits);
        if (released > count.getSettledUnits()) {
            sessions.get(count.getStore()).getRecountItems().set(item.getIndex());
        }
        item.getSums().set(Field.RESERVED, reserved - released);
        return count.setSettledUnits(released);
    }

    /** Adds the sale of {@code quantity} units beyond the store's record at {@code timeMs}. */
    void addDraw(Item item, int store, long quantity, long timeMs) {
        addMerge(item, createMerge(Kind.KIND_DRAW, store).setQuantity(quantity).setLast(timeMs));
    }

    /** Returns what stores other than {@code store} have drawn after {@code timeMs}. */
    long sumDrawsAfter(Item item, int store, long timeMs) {
        return sumOtherDraws(item, store, draw -> draw.getLast() > timeMs);
    }

    /** Returns the other stores' draws through {@code timeMs} that were merged during the cut of {@code session}. */
    long sumDrawsInCut(Item item, Session session, long timeMs) {
        return sumOtherDraws(
                item,
                session.getStore(),
                draw -> draw.getLast() <= timeMs && draw.getElapsedMs() >= session.getPartitionedAtMs());
    }

    private long sumOtherDraws(Item item, int store, Predicate<RecentMerge> filter) {
        return listMerges(item).stream()
                .filter(merge -> merge.getKind() == Kind.KIND_DRAW && merge.getStore() != store && filter.test(merge))
                .mapToLong(RecentMerge::getQuantity)
                .reduce(0, Quantities::add);
    }

    /**
     * Revises the backlogs and counts since the operation of {@code store} at {@code position}.
     *
     * @param changes returns the change of the balance after the command with a given ledger index
     */
    void reviseBalances(Item item, int store, long position, LongUnaryOperator changes) {
        List<RecentMerge> merges = listMerges(item);
        for (int index = merges.size() - 1; index >= 0; index--) {
            RecentMerge merge = merges.get(index);
            if (merge.getKind() == Kind.KIND_MARKER && merge.getStore() == store && merge.getAfter() < position) {
                return;
            }
            if (merge.getKind() == Kind.KIND_BACKLOG) {
                long change = changes.applyAsLong(merge.getLedgerIndex());
                long earlierChange =
                        includesPosition(merge, store, position) ? 0 : changes.applyAsLong(merge.getLedgerIndex() - 1);
                merges.set(index, reviseBacklog(merge, change, earlierChange));
            } else if (merge.getKind() == Kind.KIND_COUNT
                    && (merge.getStore() != store || merge.getAfter() >= position)) {
                // The balance of the mistake's own count precedes its report.
                long change = changes.applyAsLong(merge.getLedgerIndex() - 1);
                merges.set(
                        index,
                        merge.toBuilder()
                                .setBalance(Quantities.add(merge.getBalance(), change))
                                .setGoods(Quantities.add(merge.getGoods(), change))
                                .build());
            }
        }
    }

    /** Takes the voided {@code quantity} of the sale at {@code position} from its backlog, if it has one. */
    public void voidSale(Item item, int store, long position, long quantity) {
        updateNewest(
                item,
                merge -> includesPosition(merge, store, position),
                backlog -> backlog.setQuantity(Math.max(0, backlog.getQuantity() - quantity))
                        .setBalance(Quantities.add(backlog.getBalance(), quantity))
                        .setDebit(Quantities.add(backlog.getDebit(), -quantity)));
    }

    /** Returns each store's uncompensated overruns that undos have revealed, the newest first. */
    public Int2LongMap sumRevealedOverruns(Item item) {
        Int2LongLinkedOpenHashMap overrunByStore = new Int2LongLinkedOpenHashMap();
        for (RecentMerge merge : listMerges(item).reversed()) {
            if (computeRevealedOverrun(merge) > 0) {
                overrunByStore.addTo(merge.getStore(), computeRevealedOverrun(merge));
            }
        }
        return overrunByStore;
    }

    /** Returns the positions of the store's backlogs that have a revealed overrun. */
    public SalePositions findRevealedPositions(Item item, int store) {
        return listMerges(item).stream()
                .filter(merge -> merge.getStore() == store && computeRevealedOverrun(merge) > 0)
                .map(backlog -> SaleRanges.createRange(backlog.getAfter(), backlog.getLast(), true))
                .reduce(SaleRanges::joinRanges)
                .orElse(SaleRanges.UNKNOWN);
    }

    /** Marks {@code quantity} units of the store's revealed overruns as compensated. */
    public void settleRevealedOverruns(Item item, int store, long quantity) {
        List<RecentMerge> merges = listMerges(item);
        long remaining = quantity;
        for (int index = merges.size() - 1; index >= 0 && remaining > 0; index--) {
            RecentMerge merge = merges.get(index);
            long settled = merge.getStore() == store ? Math.min(remaining, computeRevealedOverrun(merge)) : 0;
            if (settled > 0) {
                merges.set(
                        index,
                        merge.toBuilder()
                                .setSettledUnits(merge.getSettledUnits() + settled)
                                .build());
                remaining -= settled;
            }
        }
    }

    /** Marks {@code quantity} units of the store's newest backlog as settled. */
    public void settleBacklog(Item item, int store, long quantity) {
        updateNewest(
                item,
                merge -> merge.getKind() == Kind.KIND_BACKLOG && merge.getStore() == store,
                backlog -> backlog.setSettledUnits(Quantities.add(backlog.getSettledUnits(), quantity)));
    }

    void addRefund(Item item, int store, long quantity) {
        updateNewest(
                item,
                merge -> merge.getKind() == Kind.KIND_BACKLOG && merge.getStore() == store,
                backlog -> backlog.setRefundedUnits(Quantities.add(backlog.getRefundedUnits(), quantity)));
    }

    private static boolean includesPosition(RecentMerge merge, int store, long position) {
        return merge.getKind() == Kind.KIND_BACKLOG
                && merge.getStore() == store
                && merge.getAfter() < position
                && position <= merge.getLast();
    }

    /** Returns 0 unless {@code merge} is a backlog. */
    private static long computeOverrun(RecentMerge merge) {
        return merge.getKind() == Kind.KIND_BACKLOG
                ? Math.clamp(Math.min(-merge.getBalance(), merge.getDebit()), 0, merge.getQuantity())
                : 0;
    }

    long sumBackorders(Item item) {
        long total = 0;
        for (RecentMerge merge : listMerges(item)) {
            total = Quantities.add(total, countBackorders(merge));
        }
        return total;
    }

    private static long countBackorders(RecentMerge merge) {
        return merge.getKind() == Kind.KIND_BACKLOG
                ? Math.max(0, Math.max(computeOverrun(merge), merge.getSettledUnits()) - merge.getRefundedUnits())
                : 0;
    }

    private static long computeRevealedOverrun(RecentMerge merge) {
        return Math.max(0, computeOverrun(merge) - merge.getSettledUnits());
    }

    private RecentMerge.Builder createMerge(Kind kind, int store) {
        return RecentMerge.newBuilder()
                .setKind(kind)
                .setStore(store)
                .setElapsedMs(clock.getElapsedMs())
                .setLedgerIndex(clock.getLedgerIndex());
    }

    private void addMerge(Item item, RecentMerge.Builder merge) {
        List<RecentMerge> merges = mergesByItem.find(item.getIndex());
        if (merges == null) {
            merges = new ArrayList<>(1);
            mergesByItem.put(item.getIndex(), merges);
        }
        merges.add(merge.build());
        int index = Math.max(0, merges.size() - MAX_ENTRY_COUNT);
        // A marker only separates earlier entries from later ones.
        while (index < merges.size()
                && (merges.get(index).getKind() == Kind.KIND_MARKER
                        || merges.get(index).getElapsedMs() < clock.getElapsedMs() - RETENTION_MS)) {
            index++;
        }
        merges.subList(0, index).clear();
    }

    private void updateNewest(Item item, Predicate<RecentMerge> filter, UnaryOperator<RecentMerge.Builder> update) {
        List<RecentMerge> merges = listMerges(item);
        for (int index = merges.size() - 1; index >= 0; index--) {
            if (filter.test(merges.get(index))) {
                merges.set(index, update.apply(merges.get(index).toBuilder()).build());
                return;
            }
        }
    }

    private List<RecentMerge> listMerges(Item item) {
        return Objects.requireNonNullElse(mergesByItem.find(item.getIndex()), List.of());
    }

    void saveTo(StockImage.Builder image) {
        image.addAllMaxCredits(maxCredits);
        mergesByItem.forEach((merges, itemIndex) ->
                image.addRecentMergesBuilder().setItemIndex(itemIndex).addAllMerges(merges));
    }

    void restoreFrom(StockImage image) {
        maxCredits.addAll(image.getMaxCreditsList());
        image.getRecentMergesList()
                .forEach(item -> mergesByItem.put(item.getItemIndex(), new ArrayList<>(item.getMergesList())));
    }
}
