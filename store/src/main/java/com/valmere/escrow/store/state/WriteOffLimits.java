package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.Shortage;
import com.valmere.escrow.store.wire.UnlocatedStock;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Limits a write-off to the store's record and the chain's unlocated stock. A slice or a borrow can also cover goods that lie at
 * other stores, which a sale may promise, but which this store cannot have lost or sent. Changes nothing.
 */
final class WriteOffLimits {
    private final StoreState state;
    private final List<Line> unreadLines = new ArrayList<>();
    private final List<Shortage> shortages = new ArrayList<>();

    WriteOffLimits(StoreState state, Attempt attempt) {
        this.state = state;
        Map<Long, UnlocatedStock> reads = attempt.getUnlocatedStocksList().stream()
                .collect(Collectors.toMap(UnlocatedStock::getKey, read -> read, (_, later) -> later));
        for (Long2LongMap.Entry debit : Coverage.sumDebits(attempt.getRequest()).long2LongEntrySet()) {
            if (debit.getLongValue() > state.getStockRecords().getStock(debit.getLongKey())) {
                checkExcess(debit.getLongKey(), debit.getLongValue(), reads.get(debit.getLongKey()));
            }
        }
    }

    /** Returns the lines whose unlocated stock the leader must read before the write-off can be decided. */
    List<Line> listUnreadLines() {
        return unreadLines;
    }

    Refusal.@Nullable Builder findRefusal() {
        return shortages.isEmpty()
                ? null
                : Refusals.of(Refusal.Code.CODE_INSUFFICIENT_STOCK).addAllShortages(shortages);
    }

    private void checkExcess(long key, long requested, @Nullable UnlocatedStock read) {
        long stock = state.getStockRecords().getStock(key);
        if (read != null && read.hasBalance()) {
            if (requested > stock + read.getUnlocated()) {
                // Other operations can have changed the record since the read.
                long balance = read.getBalance() - read.getStock() + stock;
                ShortageCause cause = requested > balance
                        ? ShortageCause.SHORTAGE_CAUSE_EXHAUSTED
                        : ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE;
                addShortage(key, requested, Math.min(stock + read.getUnlocated(), balance), cause);
            }
        } else if (!state.getSessionOfKey(key).isLive()) {
            // Without a cap, the whole slice of an item that was never located here is unlocated stock.
            OptionalLong unlocated = state.getStockRecords().isLocated(key)
                    ? OptionalLong.of(0)
                    : state.getStockRecords().findUnlocatedCap(key);
            if (unlocated.isPresent() && requested > stock + unlocated.getAsLong()) {
                long available = Math.min(
                        stock + unlocated.getAsLong(), state.getSlices().getSlice(key));
                addShortage(key, requested, available, ShortageCause.SHORTAGE_CAUSE_PARTITIONED);
            }
        } else if (read == null) {
            unreadLines.add(new Line(key, requested, Line.NO_PRICE));
        } else {
            long available = Math.min(stock, state.getSlices().getExclusive(key));
            addShortage(key, requested, available, ShortageCause.SHORTAGE_CAUSE_BORROW_TIMEOUT);
        }
    }

    private void addShortage(long key, long requested, long available, ShortageCause cause) {
        shortages.add(Shortage.newBuilder()
                .setKey(key)
                .setRequested(requested)
                .setAvailable(Math.max(0, available))
                .setCause(state.getMode() == Mode.PARTITIONED ? ShortageCause.SHORTAGE_CAUSE_PARTITIONED : cause)
                .build());
    }
}
