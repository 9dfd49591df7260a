package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.store.log.Column;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.Shortage;
import com.valmere.escrow.store.wire.StandbyChanges;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the debits of a bounded operation with what the store may spend. Changes nothing. */
final class Coverage {
    private static final int NOT_DENIED = -1;

    /** Bounds the quadratic search for repeated items. */
    private static final int MAX_SEARCHED_LINE_COUNT = 64;

    /** A debit that exceeds what the store may spend of its key. */
    private record ShortDebit(long key, long requested, long spendable) {}

    private final StoreState state;
    private final Attempt attempt;
    private final List<ShortDebit> shortDebits = new ArrayList<>();
    private StandbyChanges.@Nullable Builder standbyChanges;

    Coverage(StoreState state, Attempt attempt) {
        this.state = state;
        this.attempt = attempt;
        if (!fitsExclusiveParts(attempt.getRequest(), state.getSlices())) {
            sumDebits(attempt.getRequest())
                    .long2LongEntrySet()
                    .fastForEach(debit -> checkDebit(debit.getLongKey(), debit.getLongValue()));
        }
    }

    boolean isCovered() {
        return shortDebits.isEmpty();
    }

    /** Returns whether every unit that is short is in the store: a sale books it as found, and a transfer takes it from the record. */
    boolean isCoveredByPresentGoods() {
        return shortDebits.stream().allMatch(debit -> hasGoodsForRemainder(debit, debit.spendable()));
    }

    KeyQuantities.Builder getShortQuantities() {
        KeyQuantities.Builder found = KeyQuantities.newBuilder();
        shortDebits.forEach(debit -> found.addKeys(debit.key()).addQuantities(debit.requested() - debit.spendable()));
        return found;
    }

    /** Returns, parallel to {@link #getShortQuantities}, the units beyond both the store's record and the balance that an exhausted shard has named. */
    List<Long> listFinalFinds() {
        return shortDebits.stream().map(this::getFinalFind).toList();
    }

    private long getFinalFind(ShortDebit debit) {
        if (getCause(debit.key()) != ShortageCause.SHORTAGE_CAUSE_EXHAUSTED) {
            return 0;
        }
        long balance = getExhaustedBalance(debit.key());
        long coveredQuantity =
                Math.max(debit.spendable(), Orders.getPhysicalStock(state, attempt.getRequest(), debit.key()));
        return Math.max(0, debit.requested() - Math.max(balance, coveredQuantity));
    }

    /** Requires the cause {@code exhausted}. Without a denial, that is the cause of a sold-out marker. */
    private long getExhaustedBalance(long key) {
        int index = findDenialIndex(key);
        return index == NOT_DENIED || index >= attempt.getDenialBalancesCount() ? 0 : attempt.getDenialBalances(index);
    }

    /** Returns what the operation spends of standby parts if it is accepted, or null if that is nothing. */
    StandbyChanges.@Nullable Builder findStandbyChanges() {
        return standbyChanges;
    }

    /** Returns the redeemed points that exceed the slice. For a covered operation, the allowance backs them. */
    long getOverdraft() {
        EncodedRequest request = attempt.getRequest();
        long points = request.getRedeemPoints();
        return points == 0 ? 0 : Math.max(0, points - state.getSlices().getSlice(request.getAccountKey()));
    }

    /**
     * Returns the exclusive part to borrow of each short key. After a denial, a sale with goods in hand still borrows what
     * is obtainable, so that it books as found only what the chain lacks. So does a payment, see {@link #obtainsBeforeRefusal}.
     */
    Long2LongMap getBorrowableDebits() {
        Long2LongMap debits = new Long2LongLinkedOpenHashMap();
        for (ShortDebit debit : shortDebits) {
            long key = debit.key();
            if (!state.getSessionOfKey(key).canBorrow(key) && !needsBorrowForCause(debit) && !isSessionSuspended(key)) {
                continue;
            }
            long obtainable = findObtainable(key);
            if (obtainable == NOT_DENIED) {
                debits.put(key, debit.requested());
            } else if (obtainable > debit.spendable()
                    && (hasGoodsForRemainder(debit, obtainable) || obtainsBeforeRefusal(key))) {
                debits.put(key, Math.min(obtainable, debit.requested()));
            }
        }
        return debits;
    }

    /**
     * Returns the shards whose live sessions alone keep a partitioned store from accepting the operation, or make it book standby
     * units as found. The list is empty if the store is not partitioned, or would refuse the operation in a full cut too.
     */
    List<Integer> listShardsToPartition() {
        if (!state.maySpendWholeSlices() || !streamRefusedDebits().allMatch(this::isCoveredInPartition)) {
            return List.of();
        }
        return shortDebits.stream()
                .filter(debit -> getPartitionedQuantity(debit.key()) > debit.spendable())
                .map(debit -> state.getShard(debit.key()))
                .distinct()
                .toList();
    }

    /**
     * Items come first among the shortages, then points, then the gift cards. The first one names the refusal. Requires that
     * {@link #listShardsToPartition} is empty.
     */
    Refusal.Builder createRefusal() {
        List<Shortage> shortages = streamRefusedDebits()
                .map(this::raiseToWholeSlice)
                .filter(debit -> !isCoveredBy(debit, debit.spendable()))
                .map(this::createShortage)
                .toList();
        long key = shortages.getFirst().getKey();
        Refusal.Code balanceCode =
                Keys.isAccount(key) ? Refusal.Code.CODE_INSUFFICIENT_POINTS : Refusal.Code.CODE_INSUFFICIENT_FUNDS;
        Refusal.Builder refusal = Refusals.of(Keys.isItem(key) ? Refusal.Code.CODE_INSUFFICIENT_STOCK : balanceCode);
        return Refusals.addGiftCardIndex(refusal, RequestCodec.decodeGiftCards(attempt.getRequest()), key)
                .addAllShortages(shortages);
    }

    /** The fast path of an ordinary sale. If it returns false, the operation may still be covered. */
    private static boolean fitsExclusiveParts(EncodedRequest request, Slices slices) {
        long[] keys = new Column(request.getItemKeys()).readAllValues();
        if (keys.length > MAX_SEARCHED_LINE_COUNT
                || request.getRedeemPoints() > 0
                || request.hasGiftCard()
                || request.hasBalanceOperation()) {
            return false;
        }
        // In a separate loop, the cache misses of these reads overlap.
        long[] remaining = new long[keys.length];
        for (int i = 0; i < keys.length; i++) {
            remaining[i] = slices.getExclusive(keys[i]);
        }
        Column quantities = new Column(request.getQuantities());
        for (long key : keys) {
            int firstIndex = 0;
            while (keys[firstIndex] != key) {
                firstIndex++;
            }
            remaining[firstIndex] -= quantities.readValue();
            if (remaining[firstIndex] < 0) {
                return false;
            }
        }
        return true;
    }

    private void checkDebit(long key, long quantity) {
        long exclusive = state.getSlices().getExclusive(key);
        if (exclusive >= quantity) {
            return;
        }
        long spendable = state.getSessionOfKey(key).isLive() ? exclusive : getPartitionedQuantity(key);
        long spentStandby = Math.min(
                Math.min(spendable, quantity) - exclusive, state.getSlices().getStandby(key));
        if (spentStandby > 0) {
            standbyChanges = Objects.requireNonNullElseGet(standbyChanges, StandbyChanges::newBuilder)
                    .addKeys(key)
                    .addQuantities(-spentStandby);
        }
        if (spendable < quantity) {
            shortDebits.add(new ShortDebit(key, quantity, spendable));
        }
    }

    /** A marker of units that are held elsewhere shows only that the chain has one, so it may lack a larger quantity. */
    private boolean needsBorrowForCause(ShortDebit debit) {
        Session session = state.getSessionOfKey(debit.key());
        return state.isAtLeast(FormatVersion.V3)
                && session.isLive()
                && debit.requested() > 1
                && session.soldOutMarkers.getCause(debit.key()) == ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE;
    }

    private boolean isSessionSuspended(long key) {
        return !state.getSessionOfKey(key).isLive()
                && attempt.getSuspendedShardsList().contains(state.getShard(key));
    }

    private long getPartitionedQuantity(long key) {
        return Keys.isAccount(key)
                ? state.getPartitionedPoints(key, attempt.getAllowance(), attempt.getAllowanceIndex())
                : state.getSlices().getSlice(key);
    }

    /** Other stores have sold the goods beyond the balance, and a transfer is how those reach them. It first takes the whole balance. */
    private boolean canTransferRemainder(ShortDebit debit, long coveredQuantity) {
        return state.supports(FormatFeature.UNCOVERED_TRANSFERS)
                && debit.requested() <= state.getStockRecords().getStock(debit.key())
                && getCause(debit.key()) == ShortageCause.SHORTAGE_CAUSE_EXHAUSTED
                && getExhaustedBalance(debit.key()) <= coveredQuantity;
    }

    private boolean hasGoodsForRemainder(ShortDebit debit, long coveredQuantity) {
        if (attempt.getRequest().getIsTransfer()) {
            return canTransferRemainder(debit, coveredQuantity);
        }
        return attempt.getRequest().getHasGoodsInHand()
                && Keys.isItem(debit.key())
                && debit.requested() - coveredQuantity
                        <= state.getStockRecords().getRemainingFoundLimit(debit.key(), getMergedPosition(debit.key()));
    }

    private long getMergedPosition(long key) {
        int shard = state.getShard(key);
        long knownToLeader = shard <= attempt.getMergedPositionsCount() ? attempt.getMergedPositions(shard - 1) : 0;
        return Math.max(knownToLeader, state.getSession(shard).getMergedPosition());
    }

    /**
     * A denial counts the slices that other stores have spent but not reported. The till then offers to pay what is available, so
     * the store first recalls that. An item is exempt: one mistyped quantity would empty every store's slice.
     */
    private boolean obtainsBeforeRefusal(long key) {
        return !Keys.isItem(key) && state.supports(FormatFeature.OBTAINED_AVAILABILITY);
    }

    private ShortDebit raiseToWholeSlice(ShortDebit debit) {
        return state.maySpendWholeSlices()
                ? new ShortDebit(debit.key(), debit.requested(), getPartitionedQuantity(debit.key()))
                : debit;
    }

    private boolean isCoveredInPartition(ShortDebit debit) {
        return isCoveredBy(debit, getPartitionedQuantity(debit.key()));
    }

    private boolean isCoveredBy(ShortDebit debit, long spendable) {
        return spendable >= debit.requested() || hasGoodsForRemainder(debit, spendable);
    }

    private Stream<ShortDebit> streamRefusedDebits() {
        return shortDebits.stream().filter(debit -> !hasGoodsForRemainder(debit, debit.spendable()));
    }

    private Shortage createShortage(ShortDebit debit) {
        return Shortage.newBuilder()
                .setKey(debit.key())
                .setRequested(debit.requested())
                .setAvailable(
                        obtainsBeforeRefusal(debit.key())
                                ? debit.spendable()
                                : Math.max(debit.spendable(), findObtainable(debit.key())))
                .setCause(state.isUpgraded() ? getCause(debit.key()) : ShortageCause.SHORTAGE_CAUSE_UNSPECIFIED)
                .build();
    }

    private ShortageCause getCause(long key) {
        if (state.getMode() == Mode.PARTITIONED) {
            return ShortageCause.SHORTAGE_CAUSE_PARTITIONED;
        }
        int index = findDenialIndex(key);
        if (index != NOT_DENIED) {
            return attempt.getDenialCauses(index);
        }
        SoldOutMarkers markers = state.getSessionOfKey(key).soldOutMarkers;
        return markers.hasMarker(key) ? markers.getCause(key) : ShortageCause.SHORTAGE_CAUSE_BORROW_TIMEOUT;
    }

    private long findObtainable(long key) {
        int index = findDenialIndex(key);
        return index == NOT_DENIED ? NOT_DENIED : attempt.getDenials().getQuantities(index);
    }

    private int findDenialIndex(long key) {
        KeyQuantities denials = attempt.getDenials();
        for (int i = 0; i < denials.getKeysCount(); i++) {
            if (denials.getKeys(i) == key) {
                return i;
            }
        }
        return NOT_DENIED;
    }

    static Long2LongLinkedOpenHashMap sumDebits(EncodedRequest request) {

        Column keys = new Column(request.getItemKeys());
        Column quantities = new Column(request.getQuantities());
        Long2LongLinkedOpenHashMap debits = new Long2LongLinkedOpenHashMap(quantities.countValues() + 2);
        while (keys.hasValue()) {
            debits.addTo(keys.readValue(), quantities.readValue());
        }
        if (request.getRedeemPoints() > 0) {
            debits.put(request.getAccountKey(), request.getRedeemPoints());
        }
        EncodedRequest.BalanceFields balanceFields = request.getBalanceOperation();
        if (balanceFields.getSourceKey() != 0 && balanceFields.getAmount() > 0) {
            debits.put(balanceFields.getSourceKey(), balanceFields.getAmount());
        }
        for (Operation.GiftCardAmount card : RequestCodec.decodeGiftCards(request)) {
            debits.put(card.key(), card.amount());
        }
        return debits;
    }
}
