package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.accounts.BalanceBlocks;
import com.valmere.escrow.hub.ledger.records.Checkpoints;
import com.valmere.escrow.hub.ledger.session.DirectiveQueue;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Holder;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.ItemSums;
import com.valmere.escrow.hub.wire.Checkpoint;
import com.valmere.escrow.hub.wire.PositionsByStore;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.UnconfirmedReport;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.SliceDigest;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Every balance at one ledger index, for an audit. Any thread may read it; it is closed on the event loop. */
public final class LedgerView implements AutoCloseable {
    /**
     * Receives one key. {@code hubCredits} is what imports and adjustments added, which no store's history shows.
     * {@code hasIssue} marks a gift card that an issue created, and that is therefore neither imported nor parked.
     */
    public interface BalanceConsumer {
        void accept(long key, long balance, long hubCredits, long sold, boolean hasIssue);
    }

    /** {@code isParked} marks an account or a gift card that has operations but was never created. */
    public interface LiabilityConsumer {
        void accept(long key, long balance, boolean isParked);
    }

    /** One item, account or gift card of an export. */
    public record Row(long key, long balance, long imported, boolean isParked) {}

    public interface StockConsumer {
        void accept(long key, long balance, long unlocated, long recordedStock);
    }

    /** {@code isSettled} is false while a claim may still turn missing units into debt or shortfall. */
    public record ItemDebt(long key, long balance, long debt, long shortfall, long compensated, boolean isSettled) {}

    private static final BitSet NO_ITEMS = new BitSet();

    private record FrozenHolder(int store, BitSet sharedItems, long appliedDirective) implements Holder {
        @Override
        public int getStore() {
            return store;
        }

        @Override
        public BitSet getSharedItems() {
            return sharedItems;
        }
    }

    private final int shardNumber;
    /** The stores for which no directive is in flight. */
    private final Map<Integer, FrozenHolder> holderByStore = new TreeMap<>();

    private final Map<Integer, List<UnconfirmedReport>> undoLogByStore = new TreeMap<>();
    private final EscrowTable table;
    private final EscrowTable frozenTable;
    private final long ledgerIndex;
    private final long lastFeedEntryId;
    private final long lossyRestoreTimeMs;
    private final RebuildsImage rebuilds;
    private final Checkpoint checkpoint;
    private final long[] mergedPositions;
    private final long compensationCount;
    private final LongSet unsettledKeys;
    private final Long2LongMap uncountedShortfalls = new Long2LongLinkedOpenHashMap();

    LedgerView(int shardNumber, Shard shard) {
        this.shardNumber = shardNumber;
        table = shard.table;
        frozenTable = table.freeze();
        rebuilds = shard.rebuilds.getImage();
        checkpoint = shard.checkpoints.getCurrent();
        ledgerIndex = shard.clock.getLedgerIndex();
        long feedEntryCount = shard.records.feedEntries.getSize();
        lastFeedEntryId = feedEntryCount == 0 ? 0 : shard.records.feedIds.getId(feedEntryCount - 1);
        lossyRestoreTimeMs = shard.backupCommands.createView().getLastLossyRestoreTimeMs();
        compensationCount = shard.records.compensations.getSize();
        unsettledKeys = findUnsettledKeys(shard);
        // After a restore, a rebuild or a salvage, credits that the history lacks can have covered a connected sale.
        if (hasShortfallCauses()
                && shard.restores.getIncarnation() == 0
                && rebuilds.getRebuildsCount() + rebuilds.getMergedHistoriesCount() == 0) {
            for (int index = 0; index < table.getItemCount(); index++) {
                Item item = table.getItem(index);
                long quantity = shard.stock.countUncountedShortfall(item);
                if (quantity > 0) {
                    uncountedShortfalls.put(item.getKey(), quantity);
                }
            }
        }
        List<Session> sessions = shard.sessions.getAll();
        mergedPositions = new long[sessions.isEmpty() ? 0 : sessions.getLast().getStore() + 1];
        for (Session session : sessions) {
            mergedPositions[session.getStore()] = MergedHistory.getPosition(shard, session);
            undoLogByStore.put(
                    session.getStore(),
                    List.copyOf(session.getReportCursor().getUndoLog().getEntries()));
            DirectiveQueue directives = session.getDirectives();
            if (directives.getPending().isEmpty() && !session.isRetired()) {
                BitSet sharedItems = (BitSet) session.getSharedItems().clone();
                holderByStore.put(
                        session.getStore(),
                        new FrozenHolder(session.getStore(), sharedItems, directives.getAppliedNumber()));
            }
        }
    }

    private static LongSet findUnsettledKeys(Shard shard) {
        LongSet keys = new LongOpenHashSet(shard.settlement.listResumableKeys());
        // A rebuild stages the claims for a lost store's sales until the new store reports.
        boolean defersClaims = shard.restores.defersClaims()
                || shard.sessions.getAll().stream()
                        .anyMatch(session -> !session.isLive()
                                && !session.isRetired()
                                && session.toView().getStagedEntryCount() > 0);
        for (int index = 0; index < shard.table.getItemCount(); index++) {
            Item item = shard.table.getItem(index);
            if (item.getBalance() < 0 && (defersClaims || shard.settlement.hasClaims(item.getKey()))) {
                keys.add(item.getKey());
            }
        }
        return keys;
    }

    public long getCompensationCount() {
        return compensationCount;
    }

    public RebuildsImage getRebuilds() {
        return rebuilds;
    }

    public PositionsByStore getDeletablePositions() {
        return Checkpoints.getDeletablePositions(checkpoint);
    }

    public Checkpoint getCheckpoint() {
        return checkpoint;
    }

    public long getLedgerIndex() {
        return ledgerIndex;
    }

    /** Returns the position up to which the balances include each store's history, indexed by store. */
    public long[] getMergedPositions() {
        return mergedPositions.clone();
    }

    /** Returns the store's latest reports, which are consecutive, and may end with staged ones. */
    public List<UnconfirmedReport> getUnconfirmedReports(int store) {
        return undoLogByStore.getOrDefault(store, List.of());
    }

    /** Returns 0 if the shard has no feed entry. */
    public long getLastFeedEntryId() {
        return lastFeedEntryId;
    }

    public long getLossyRestoreTimeMs() {
        return lossyRestoreTimeMs;
    }

    public int getRowCount() {
        return frozenTable.getItemCount() + frozenTable.getBalanceCount();
    }

    /** The items precede the accounts and gift cards. */
    public Row getRow(int index) {
        int itemCount = frozenTable.getItemCount();
        Escrow escrow = index < itemCount ? frozenTable.getItem(index) : frozenTable.getBalance(index - itemCount);
        return new Row(escrow.getKey(), escrow.getBalance(), escrow.getImported(), escrow.hasFlag(Escrow.Flag.PARKED));
    }

    public void forEach(BalanceConsumer consumer) {
        for (int index = 0; index < frozenTable.getItemCount(); index++) {
            Item item = frozenTable.getItem(index);
            consumer.accept(
                    item.getKey(), item.getBalance(), item.getImported() + item.getAdjusted(), item.getSold(), false);
        }
        for (int index = 0; index < frozenTable.getBalanceCount(); index++) {
            Escrow escrow = frozenTable.getBalance(index);
            consumer.accept(
                    escrow.getKey(),
                    escrow.getBalance(),
                    escrow.getImported(),
                    0,
                    Keys.isGiftCard(escrow.getKey())
                            && !escrow.hasFlag(Escrow.Flag.PARKED)
                            && !escrow.hasFlag(Escrow.Flag.IMPORTED));
        }
    }

    /** Passes each account and gift card. */
    public void forEachLiability(LiabilityConsumer consumer) {
        for (int index = 0; index < frozenTable.getBalanceCount(); index++) {
            Escrow escrow = frozenTable.getBalance(index);
            consumer.accept(escrow.getKey(), escrow.getBalance(), escrow.hasFlag(Escrow.Flag.PARKED));
        }
    }

    /** Passes each account and gift card that is blocked, or was before it existed. */
    public void forEachBlockedBalance(LongConsumer consumer) {
        for (int index = 0; index < frozenTable.getBalanceCount(); index++) {
            if (BalanceBlocks.wasEverBlocked(frozenTable.getBalance(index))) {
                consumer.accept(frozenTable.getBalance(index).getKey());
            }
        }
    }

    /** Passes each item's unlocated stock, and the sum of its stock records, which the ledger does not derive it from. */
    public void forEachItemStock(StockConsumer consumer) {
        for (int index = 0; index < frozenTable.getItemCount(); index++) {
            Item item = frozenTable.getItem(index);
            long[] recordedStock = {0};
            item.forEachCellStore(store -> recordedStock[0] += item.getStock(new FrozenHolder(store, NO_ITEMS, 0)));
            consumer.accept(item.getKey(), item.getBalance(), item.getUnlocated(), recordedStock[0]);
        }
    }

    public void forEachItemDebt(Consumer<ItemDebt> consumer) {
        for (int index = 0; index < frozenTable.getItemCount(); index++) {
            Item item = frozenTable.getItem(index);
            consumer.accept(new ItemDebt(
                    item.getKey(),
                    item.getBalance(),
                    item.getDebt(),
                    item.getSums().get(ItemSums.Field.SHORTFALL),
                    item.getCompensated(),
                    !unsettledKeys.contains(item.getKey())));
        }
    }

    /** Returns whether the sums of the pruned history, if there is any, include the causes of shortfalls. */
    public boolean hasShortfallCauses() {
        return checkpoint.getNumber() == 0 || checkpoint.getHasShortfallCauses();
    }

    /** Passes each item's key and the part of its shortfall that the history must explain. */
    public void forEachUncountedShortfall(BiConsumer<Long, Long> consumer) {
        uncountedShortfalls.forEach(consumer);
    }

    public void forEachItemSums(BiConsumer<Long, ItemSums> consumer) {
        for (int index = 0; index < frozenTable.getItemCount(); index++) {
            Item item = frozenTable.getItem(index);
            consumer.accept(item.getKey(), item.getSums());
        }
    }

    /** Returns the digest of the slices of each store for which no directive is in flight. */
    public List<SliceDigest> computeSliceDigests() {
        long[] digests = new long[mergedPositions.length];
        FrozenHolder[] holders = holderByStore.values().toArray(FrozenHolder[]::new);
        for (int index = 0; index < frozenTable.getItemCount(); index++) {
            Item item = frozenTable.getItem(index);
            if (item.hasImplicitSlices()) {
                for (FrozenHolder holder : holders) {
                    digests[holder.store()] +=
                            item.hasCell(holder) ? 0 : SliceDigest.hashSlice(item.getKey(), item.getHeld(holder));
                }
            }
            item.forEachCellStore(store -> {
                FrozenHolder holder = holderByStore.get(store);
                if (holder != null) {
                    digests[store] += SliceDigest.hashSlice(item.getKey(), item.getHeld(holder))
                            + SliceDigest.hashStandby(item.getKey(), item.getStandby(holder))
                            + SliceDigest.hashStock(item.getKey(), item.getStock(holder));
                }
            });
        }
        for (int index = 0; index < frozenTable.getBalanceCount(); index++) {
            Escrow escrow = frozenTable.getBalance(index);
            escrow.forEachCellStore(store -> {
                FrozenHolder holder = holderByStore.get(store);
                if (holder != null) {
                    digests[store] += SliceDigest.hashSlice(escrow.getKey(), escrow.getHeld(holder))
                            + SliceDigest.hashStandby(escrow.getKey(), escrow.getStandby(holder));
                }
            });
        }
        return Arrays.stream(holders)
                .map(holder -> new SliceDigest(
                        holder.store(),
                        shardNumber,
                        mergedPositions[holder.store()],
                        holder.appliedDirective(),
                        digests[holder.store()]))
                .toList();
    }

    @Override
    public void close() {
        table.releaseFrozenCopy();
    }
}
