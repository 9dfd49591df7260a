package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.wire.SumPage;
import com.valmere.escrow.hub.wire.SumPage.Kind;
import com.valmere.escrow.protocol.BalanceChanges;
import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.KeySums;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What operations did to each key, by the rules of the public API. It shares no code with the reports that feed the
 * ledger, so that the two check each other. Not thread-safe.
 */
public final class HistorySums {
    private static final List<Kind> KINDS = List.of(
            Kind.KIND_SOLD,
            Kind.KIND_CHANGE,
            Kind.KIND_ISSUE,
            Kind.KIND_LATER_ISSUE,
            Kind.KIND_FOUND,
            Kind.KIND_DRAWN,
            Kind.KIND_GAIN,
            Kind.KIND_LOSS,
            Kind.KIND_BLOCK,
            Kind.KIND_SHORTFALL_CAUSE);
    private static final int PAGE_ROW_COUNT = 65_536;

    private final Long2LongOpenHashMap sold = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap changes = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap issues = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap laterIssues = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap openFound = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap drawn = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap gains = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap losses = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap blocks = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap shortfallCauses = new Long2LongOpenHashMap();

    /** Adds the effect of {@code recorded} on the keys for which {@code isWithinCut} is true. */
    public void addOperation(RecordedOperation recorded, LongPredicate isWithinCut) {
        boolean isInHand = recorded.request().operation() instanceof Operation.Sale sale && sale.hasGoodsInHand();
        recorded.stock().effects().forEach(effect -> addEffect(effect, isInHand, isWithinCut));
        BalanceChanges.forEachChange(recorded, (kind, key, amount) -> addBalanceChange(kind, key, amount, isWithinCut));
        switch (recorded.request().operation()) {
            case Operation.Sale sale -> {
                addSale(sale, 1, isWithinCut);
                addLines(changes, recorded.foundLines(), 1, isWithinCut);
                addLines(shortfallCauses, recorded.foundLines(), 1, isWithinCut);
            }
            case Operation.VoidSale _ -> {
                addSale(recorded.voidedSale(), -1, isWithinCut);
                Operation movement = recorded.stock().voidedMovement();
                if (movement != null) {
                    addLines(
                            changes, recorded.getLines(), movement instanceof Operation.Delivery ? -1 : 1, isWithinCut);
                }
            }
            case Operation.Return saleReturn ->
                addLines(changes, saleReturn.lines(), saleReturn.restock() ? 1 : 0, isWithinCut);
            case Operation.Delivery delivery -> addLines(changes, delivery.lines(), 1, isWithinCut);
            case Operation.WriteOff writeOff -> {
                addLines(changes, writeOff.lines(), -1, isWithinCut);
                addLines(shortfallCauses, writeOff.lines(), 1, isWithinCut);
            }
            // The shard records the effect of a count as an adjustment.
            case Operation.Count _ -> {}
            case BalanceOperation change ->
                add(blocks, change.source().key(), change.blocksSource() ? 1 : 0, isWithinCut);
            // An empty card has no balance change, but the audit must find its issue.
            case Operation.GiftCardIssue(Operation.GiftCardAmount card) ->
                addBalanceChange(BalanceChanges.Kind.GIFT_CARD_ISSUED, card.key(), 0, isWithinCut);
            case Operation.AccountSignup _, Operation.SupplierCharge _, Operation.ItemBlock _ -> {}
        }
    }

    public Long2LongOpenHashMap getSums(Kind kind) {
        return switch (kind) {
            case KIND_SOLD -> sold;
            case KIND_CHANGE -> changes;
            case KIND_ISSUE -> issues;
            case KIND_LATER_ISSUE -> laterIssues;
            case KIND_FOUND -> openFound;
            case KIND_DRAWN -> drawn;
            case KIND_GAIN -> gains;
            case KIND_LOSS -> losses;
            case KIND_BLOCK -> blocks;
            case KIND_SHORTFALL_CAUSE -> shortfallCauses;
            case KIND_BOOK, UNRECOGNIZED -> throw new IllegalArgumentException("unknown kind of sum");
        };
    }

    /** Returns the nonzero change of each key's balance, without the amounts of gift-card issues. */
    public Long2LongSortedMap computeBalanceChanges() {
        Long2LongSortedMap changeByKey = new Long2LongAVLTreeMap(changes);
        sold.forEach((key, quantity) -> changeByKey.mergeLong(key, -quantity, Long::sum));
        changeByKey.values().removeIf((long change) -> change == 0);
        return changeByKey;
    }

    /** Adds sums that a salvage has recorded in the ledger, and that are in no operation of the history. */
    void addKeySums(KeySums sums) {
        KeySumsReader.forEach(sums, sum -> {
            long soldChange = Keys.isItem(sum.key) ? sum.spent + sum.found - sum.unsold : 0;
            add(sold, sum.key, soldChange, _ -> true);
            add(changes, sum.key, sum.credited - sum.spent + soldChange, _ -> true);
            add(openFound, sum.key, sum.openFound, _ -> true);
            add(drawn, sum.key, sum.drawn, _ -> true);
            for (CountDifference difference : sum.differences) {
                add(gains, sum.key, difference.getGain(), _ -> true);
                add(losses, sum.key, difference.getLoss(), _ -> true);
            }
        });
    }

    void addPage(SumPage page) {
        Long2LongOpenHashMap sums = getSums(page.getKind());
        for (int row = 0; row < page.getKeysCount(); row++) {
            addExact(sums, page.getKeys(row), page.getValues(row));
        }
    }

    /** Adds each sum to the element of {@code sumsByShard} that belongs to its key's shard. */
    public void addToShards(List<HistorySums> sumsByShard) {
        for (Kind kind : KINDS) {
            for (Long2LongMap.Entry entry : Long2LongMaps.fastIterable(getSums(kind))) {
                HistorySums target = sumsByShard.get(Keys.getShard(entry.getLongKey(), sumsByShard.size()) - 1);
                addExact(target.getSums(kind), entry.getLongKey(), entry.getLongValue());
            }
        }
    }

    List<SumPage> createPages() {
        List<SumPage> pages = new ArrayList<>();
        for (Kind kind : KINDS) {
            Long2LongOpenHashMap sums = getSums(kind);
            long[] keys = sums.keySet().toLongArray();
            // Sorted, because rows in hash order would make the receiver's hash table degenerate while it grows.
            Arrays.sort(keys);
            for (int start = 0; start < keys.length; start += PAGE_ROW_COUNT) {
                SumPage.Builder page = SumPage.newBuilder().setKind(kind);
                Arrays.stream(keys, start, Math.min(start + PAGE_ROW_COUNT, keys.length))
                        .forEach(key -> page.addKeys(key).addValues(sums.get(key)));
                pages.add(page.build());
            }
        }
        return pages;
    }

    private void addEffect(StockEffect effect, boolean isInHand, LongPredicate isWithinCut) {
        switch (effect.kind()) {
            case OPEN_FOUND -> add(openFound, effect.itemKey(), effect.quantity(), isWithinCut);
            case DRAWN -> {
                add(drawn, effect.itemKey(), effect.quantity(), isWithinCut);
                add(shortfallCauses, effect.itemKey(), isInHand ? Math.max(0, effect.quantity()) : 0, isWithinCut);
            }
            case WITHDRAWN -> add(shortfallCauses, effect.itemKey(), effect.quantity(), isWithinCut);
            case GAIN -> {
                add(gains, effect.itemKey(), effect.quantity(), isWithinCut);
                add(shortfallCauses, effect.itemKey(), Math.max(0, -effect.quantity()), isWithinCut);
            }
            case LOSS -> add(losses, effect.itemKey(), effect.quantity(), isWithinCut);
            default -> {}
        }
    }

    private void addSale(Operation.@Nullable Sale sale, int sign, LongPredicate isWithinCut) {
        if (sale == null) {
            return;
        }
        addLines(sold, sale.lines(), sign, isWithinCut);
    }

    private void addBalanceChange(BalanceChanges.Kind kind, long key, long amount, LongPredicate isWithinCut) {
        if (kind == BalanceChanges.Kind.GIFT_CARD_ISSUED) {
            (isWithinCut.test(key) ? issues : laterIssues).addTo(key, amount);
        } else {
            add(changes, key, kind.getSign() * amount, isWithinCut);
        }
    }

    private static void addLines(Long2LongOpenHashMap sums, List<Line> lines, int sign, LongPredicate isWithinCut) {
        for (Line line : lines) {
            add(sums, line.itemKey(), sign * line.quantity(), isWithinCut);
        }
    }

    private static void add(Long2LongOpenHashMap sums, long key, long quantity, LongPredicate isWithinCut) {
        if (quantity != 0 && isWithinCut.test(key)) {
            addExact(sums, key, quantity);
        }
    }

    private static void addExact(Long2LongOpenHashMap sums, long key, long quantity) {
        long previous = sums.addTo(key, quantity);
        var _ = Math.addExact(previous, quantity);
    }
}
