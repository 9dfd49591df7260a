package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockEffect.Kind;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.store.log.Column;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.log.StockCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.Outcome;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** From version 4, applies the lines of an accepted operation to the stock records, and adds the effects to its outcome. */
final class Movements {
    private final StockRecords records;
    private final OpenOrders orders;
    private final long position;
    private final Outcome.Builder outcome;
    private final List<StockEffect> effects = new ArrayList<>(0);

    private Movements(StockRecords records, OpenOrders orders, long position, Outcome.Builder outcome) {
        this.records = records;
        this.orders = orders;
        this.position = position;
        this.outcome = outcome;
    }

    /** Does nothing for a count, a rebooking, or the void of a delivery or a write-off: {@link Counts} and {@link MovementRevision} apply those. */
    static void applyOutcome(StockRecords records, OpenOrders orders, long position, Outcome.Builder outcome) {
        if (outcome.hasReplacedMovement()) {
            return;
        }
        Movements movements = new Movements(records, orders, position, outcome);
        movements.applyOperation();
        if (!movements.effects.isEmpty()) {
            outcome.setStockEffects(StockCodec.encodeEffects(outcome, movements.effects));
        }
    }

    private void applyOperation() {
        EncodedRequest request = outcome.getRequest();
        switch (RequestCodec.getType(request)) {
            case SALE -> applySale(request);
            case VOID -> applyVoid(outcome.getVoidedSale());
            case RETURN -> {
                if (request.getRestock()) {
                    moveLines(request, 1);
                    fillOrders(request, Coverage.sumDebits(request));
                }
            }
            case DELIVERY -> applyDelivery(request);
            case WRITE_OFF -> moveVoidableLines(request, -1);
            case COUNT,
                    ITEM_BLOCK,
                    ACCOUNT_SIGNUP,
                    GIFT_CARD_ISSUE,
                    SUPPLIER_CHARGE,
                    POINT_ADJUSTMENT,
                    ACCOUNT_BLOCK,
                    GIFT_CARD_LOAD,
                    GIFT_CARD_TRANSFER,
                    GIFT_CARD_BLOCK -> {}
        }
    }

    private void applySale(EncodedRequest sale) {
        if (!outcome.hasFound()) {
            moveLines(sale, -1);
            return;
        }
        KeyQuantities found = outcome.getFound();
        Long2LongMap debits = Coverage.sumDebits(sale);
        for (int i = 0; i < found.getKeysCount(); i++) {
            debits.mergeLong(found.getKeys(i), -found.getQuantities(i), Long::sum);
        }
        streamKeys(sale).distinct().forEach(key -> records.applyMovement(key, -debits.get(key), effects::add));
        for (int i = 0; i < found.getKeysCount(); i++) {
            StockRecord record = records.loadRecord(found.getKeys(i));
            record.applyFind(
                    found.getQuantities(i),
                    outcome.getFinalFound(i),
                    orders.getQuantity(found.getKeys(i)),
                    effects::add);
            records.saveRecord(found.getKeys(i), record);
        }
    }

    /**
     * A replacement keeps its units ordered. The void of a sale since the last count fills no order either: while orders lacked goods,
     * that sale took none, except those of the order that it replaced.
     */
    private void applyVoid(EncodedRequest sale) {
        moveLines(sale, 1);
        long salePosition = outcome.getVoidedSalePosition();
        Long2LongMap quantities = Coverage.sumDebits(sale);
        if (sale.getIsOrder()) {
            outcome.getKeptUnitsList()
                    .forEach(kept -> quantities.mergeLong(kept.getKey(), -kept.getQuantity(), Long::sum));
        } else if (!RequestCodec.isReplacement(sale)) {
            streamKeys(sale)
                    .filter(key -> records.getCountPosition(key) < salePosition)
                    .forEach(quantities::remove);
        }
        fillOrders(sale, quantities);
    }

    /** A correction of the last count can still make the open orders unfilled, so any of them needs the fill. */
    private void fillOrders(EncodedRequest request, Long2LongMap quantities) {
        if (!FormatFeature.UNFILLED_ORDERS.isSupportedBy(outcome.getFormatVersion())) {
            return;
        }
        streamKeys(request)
                .distinct()
                .filter(key ->
                        quantities.get(key) > 0 && (orders.getQuantity(key) > 0 || records.hasUnfilledOrders(key)))
                .forEach(key -> {
                    StockRecord record = records.loadRecord(key);
                    record.applyFill(quantities.get(key), effects::add);
                    records.saveRecord(key, record);
                });
    }

    private void applyDelivery(EncodedRequest delivery) {
        receiveLines(records, delivery, effects::add);
        moveVoidableLines(delivery, 1);
    }

    /** Applies the effects of {@code delivery} that do not depend on its position. */
    static void receiveLines(StockRecords records, EncodedRequest delivery, Consumer<StockEffect> effects) {
        streamKeys(delivery).forEach(records::markReceived);
        // A transfer adds no stock to the chain, so a flash sale's item remains one.
        if (!delivery.getIsTransfer()) {
            RequestCodec.decodeLines(delivery)
                    .forEach(line -> effects.accept(new StockEffect(line.itemKey(), Kind.DELIVERED, line.quantity())));
        }
    }

    private void moveVoidableLines(EncodedRequest request, int sign) {
        Long2LongMap quantities = Coverage.sumDebits(request);
        streamKeys(request).distinct().forEach(key -> {
            StockRecord record = records.loadRecord(key);
            record.applyVoidableMovement(position, sign * quantities.get(key), effects::add);
            records.saveRecord(key, record);
            records.endCorrectionWindow(key);
        });
    }

    private void moveLines(EncodedRequest request, int sign) {
        Column keys = new Column(request.getItemKeys());
        Column quantities = new Column(request.getQuantities());
        while (keys.hasValue()) {
            records.applyMovement(keys.readValue(), sign * quantities.readValue(), effects::add);
        }
    }

    private static LongStream streamKeys(EncodedRequest request) {
        return LongStream.of(new Column(request.getItemKeys()).readAllValues());
    }
}
