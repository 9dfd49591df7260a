package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.UnitOrigins;
import com.valmere.escrow.protocol.wire.OpenOrder;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.store.log.Column;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.Shortage;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link Fulfillment} of one sale. A replacement logs two adjacent events: the void of its order, and then the sale,
 * which spends the units that the void has credited. So only the net increase needs a slice.
 */
final class Orders {
    private final StoreState state;
    private final EncodedRequest sale;
    private final Fulfillment fulfillment;
    private final @Nullable OpenOrder replaced;
    private final UnitOrigins.Split split;
    private final Long2LongMap debits;
    private final Long2LongMap credits;

    Orders(StoreState state, EncodedRequest sale) {
        this.state = state;
        this.sale = sale;
        this.fulfillment = RequestCodec.decodeFulfillment(sale);
        this.replaced =
                fulfillment.replaces() == null ? null : state.getOpenOrders().findOrder(fulfillment.replaces());
        this.split = replaced == null
                ? new UnitOrigins.Split(List.of(), List.of())
                : UnitOrigins.splitOrder(replaced, RequestCodec.decodeLines(sale));
        this.debits = Coverage.sumDebits(sale);
        this.credits = replaced == null ? Long2LongMaps.EMPTY_MAP : Coverage.sumDebits(encodeOrder(replaced));
    }

    /** Returns the item's units in the store, ordered ones included, that can cover the net increase of {@code sale}. */
    static long getPhysicalStock(StoreState state, EncodedRequest sale, long itemKey) {
        long credited = RequestCodec.isReplacement(sale) ? new Orders(state, sale).credits.get(itemKey) : 0;
        return state.getStockRecords().getStock(itemKey) + state.getOpenOrders().getQuantity(itemKey) - credited;
    }

    /** Makes {@code outcome} the void of {@code order}, which need not be in the log any more. */
    static Outcome.Builder setVoidedOrder(Outcome.Builder outcome, OpenOrder order, UnitOrigins.Split split) {
        return outcome.setVoidedSale(encodeOrder(order))
                .setVoidedSalePosition(order.getPosition())
                .addAllKeptUnits(split.kept())
                .addAllVoidedUnits(split.voided());
    }

    /** Logs the void of each open order, which a retired store could neither hand over nor void. */
    static void voidOpenOrders(StoreState state) {
        for (OpenOrder order : List.copyOf(state.getOpenOrders().listOrders())) {
            Identity identity = OpenOrders.getIdentity(order);
            TillRequest request = new TillRequest(
                    Identity.ofHash(Identity.RETIREMENT_TILL, identity.computeHash()),
                    new Operation.VoidSale(identity),
                    null,
                    null);
            Outcome.Builder outcome = state.getAppender().createOutcome(RequestCodec.encodeRequest(request));
            state.getAppender()
                    .appendOutcome(
                            LogRecord.newBuilder(),
                            setVoidedOrder(outcome, order, UnitOrigins.splitOrder(order, List.of())));
        }
    }

    /** Returns null if only the slices remain to be checked. Changes nothing. */
    Refusal.@Nullable Builder findRefusal() {
        if (fulfillment.replaces() != null && replaced == null) {
            return Refusals.of(new Reversals(state, fulfillment.replaces()).explainMissingOrder());
        }
        // An order ends only by a void, which would restock the returned units again.
        if (fulfillment.isOrder() && new Reversals(state, RequestCodec.getIdentity(sale)).hasEarlyReturn(sale)) {
            return Refusals.of(Refusal.Code.CODE_EXCEEDS_ORIGINAL);
        }
        List<Shortage> shortages = fulfillment.isLocalOnly() ? listLocalShortages() : List.of();
        if (!shortages.isEmpty()) {
            return Refusals.of(Refusal.Code.CODE_INSUFFICIENT_STOCK).addAllShortages(shortages);
        }
        int lineCount = Math.max(
                new Column(sale.getQuantities()).countValues(), split.kept().size());
        return fulfillment.isOrder() && !state.getOpenOrders().hasCapacityFor(lineCount, replaced)
                ? Refusals.of(Refusal.Code.CODE_TOO_MANY_ORDERS)
                : null;
    }

    /** Returns {@code attempt} with one line for each item of which the sale needs more than the replaced order holds. */
    Attempt createNetAttempt(Attempt attempt) {
        if (replaced == null) {
            return attempt;
        }
        List<Line> netLines = streamIncreasedKeys()
                .mapToObj(key -> new Line(key, debits.get(key) - credits.get(key), Line.NO_PRICE))
                .toList();
        return attempt.toBuilder()
                .setRequest(RequestCodec.encodeLines(sale.toBuilder(), netLines))
                .build();
    }

    /** Converts the shortages of the {@linkplain #createNetAttempt net attempt} to the sale's own quantities. */
    Refusal.Builder addCredits(Refusal.Builder refusal) {
        return Refusals.addCredits(refusal, credits);
    }

    /** Logs the void of the replaced order, if there is one. The caller must log {@code saleOutcome} in {@code saleRecord} next. */
    void voidReplacedOrder(LogRecord.Builder saleRecord, Outcome.Builder saleOutcome) {
        if (replaced == null) {
            return;
        }
        Outcome.Builder outcome = setVoidedOrder(
                state.getAppender().createReplacementVoid(sale, OpenOrders.getIdentity(replaced)), replaced, split);
        saleOutcome.addAllKeptUnits(split.kept());
        long position = state.getAppender()
                .appendOutcome(LogRecord.newBuilder(), outcome)
                .getPosition();
        for (Long2LongMap.Entry credit : credits.long2LongEntrySet()) {
            long key = credit.getLongKey();
            long kept = Math.min(credit.getLongValue(), debits.get(key));
            // A void credits the standby part.
            if (kept > 0) {
                saleRecord.getStandbyChangesBuilder().addKeys(key).addQuantities(-kept);
            }
            if (credit.getLongValue() > kept) {
                Credits.protectItemCredit(state, key, credit.getLongValue() - kept, position);
            }
        }
    }

    /** Call it once the sale is logged. */
    void releaseMissingUnits() {
        releaseMissingUnits(state, credits, key -> credits.get(key) - debits.get(key));
    }

    /** Call it once the void of {@code order} is logged. */
    static void releaseMissingUnits(StoreState state, EncodedRequest order) {
        Long2LongMap credits = Coverage.sumDebits(order);
        releaseMissingUnits(state, credits, credits::get);
    }

    /** Units that only raise a negative record are not in the store, as after a count below the ordered quantity. A cut-off store must not sell them. */
    private static void releaseMissingUnits(StoreState state, Long2LongMap credits, LongUnaryOperator netCreditOfKey) {
        LogRecord.Builder record = LogRecord.newBuilder();
        for (long key : credits.keySet().toLongArray()) {
            long missing = netCreditOfKey.applyAsLong(key)
                    - Math.max(0, state.getStockRecords().getStock(key));
            if (missing > 0) {
                record.getReleaseBuilder().addKeys(key).addQuantities(missing);
                record.getStandbyChangesBuilder().addKeys(key).addQuantities(-missing);
            }
        }
        if (record.hasRelease()) {
            state.getAppender().appendRecord(record);
        }
    }

    private List<Shortage> listLocalShortages() {
        StockRecords records = state.getStockRecords();
        return streamIncreasedKeys()
                .filter(key -> debits.get(key) > credits.get(key) + records.getStock(key))
                .mapToObj(key -> Shortage.newBuilder()
                        .setKey(key)
                        .setRequested(debits.get(key))
                        .setAvailable(credits.get(key) + Math.max(0, records.getStock(key)))
                        .setCause(ShortageCause.SHORTAGE_CAUSE_NOT_IN_STORE)
                        .build())
                .toList();
    }

    private LongStream streamIncreasedKeys() {
        return LongStream.of(debits.keySet().toLongArray())
                .filter(key -> Keys.isItem(key) && debits.get(key) > credits.get(key));
    }

    private static EncodedRequest encodeOrder(OpenOrder order) {
        return RequestCodec.encodeRequest(
                new TillRequest(OpenOrders.getIdentity(order), OpenOrders.decodeSale(order), null, null));
    }
}
