package com.valmere.escrow.store.log;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.OutcomeOrBuilder;
import com.valmere.escrow.store.wire.StandbyChanges;

/**
 * Defines what each log record does to each key. The store's slices, its stock records and its reports all derive from
 * this class, so they cannot disagree. Immutable.
 */
public final class Effects {
    /** One of the fields of {@link com.valmere.escrow.protocol.KeySum}. */
    public enum Sum {
        SPENT,
        CREDITED,
        RETAINED,
        RELEASED,
        OVERDRAFT,
        UNSOLD,
        WRITTEN_OFF,
        STANDBY_CHANGE,
        STOCK_CHANGE,
        /** {@link #SPENT} and the opposite {@link #STOCK_CHANGE}, so that a sale's line is one effect. */
        SPENT_STOCK,
        /** Found units from version 4 on. The remaining constants are their predecessors, which {@link StockEffect} replaces. */
        FOUND_UNITS,
        FOUND,
        DELIVERED,
        /** Replaces the stock record with the quantity, which may be 0. */
        COUNTED
    }

    /** Receives effects, in an order in which no part of a slice is ever negative. */
    public interface Sink {
        void addEffect(Sum sum, long key, long quantity);

        default void addStockEffect(StockEffect effect) {}
    }

    private final int shardCount;

    public Effects(int shardCount) {
        this.shardCount = shardCount;
    }

    public void forEachEffect(LogRecord record, Sink sink) {
        forEachSum(record, sink);
        StockCodec.decodeEffects(record.getOutcome()).forEach(sink::addStockEffect);
    }

    /** Like {@link #forEachEffect}, without the stock effects. */
    public void forEachSum(LogRecord record, Sink sink) {
        StandbyChanges changes = record.getStandbyChanges();
        for (int i = 0; i < changes.getKeysCount(); i++) {
            addEffect(sink, Sum.STANDBY_CHANGE, changes.getKeys(i), changes.getQuantities(i));
        }
        if (record.hasRelease()) {
            addRelease(sink, record.getRelease());
        } else if (record.hasOutcome() && !record.getOutcome().hasRefusal()) {
            addOperation(sink, record.getOutcome());
        }
    }

    private void addOperation(Sink sink, Outcome outcome) {
        EncodedRequest request = outcome.getRequest();
        if (outcome.hasReplacedMovement()) {
            addRevision(sink, outcome, request, 1);
            return;
        }
        switch (RequestCodec.getType(request)) {
            case SALE -> addSale(sink, outcome);
            case VOID -> {
                addVoid(sink, outcome);
                addRevision(sink, outcome, outcome.getVoidedMovement(), -1);
            }
            case RETURN -> addReturn(sink, outcome);
            case DELIVERY -> {
                creditLines(sink, outcome, request);
                // A transfer adds no stock to the chain, so a flash sale's item remains one.
                if (hasStockRecords(outcome) && !hasStockEffects(outcome) && !request.getIsTransfer()) {
                    addLines(sink, Sum.DELIVERED, request);
                }
            }
            case WRITE_OFF -> {
                addUncovered(sink, outcome.getUncovered());
                debitLines(sink, outcome);
                addLines(sink, Sum.UNSOLD, request);
                if (FormatFeature.WRITE_OFF_SUMS.isSupportedBy(outcome.getFormatVersion())) {
                    addLines(sink, Sum.WRITTEN_OFF, request);
                }
            }
            case COUNT -> {
                addRelease(sink, outcome.getRelease());
                if (!hasStockEffects(outcome)) {
                    addLines(sink, Sum.COUNTED, request);
                }
            }
            case POINT_ADJUSTMENT, GIFT_CARD_LOAD, GIFT_CARD_TRANSFER ->
                addBalanceOperation(sink, request.getBalanceOperation());
            // These reach the ledger as an intent or a released charge.
            case ACCOUNT_SIGNUP, GIFT_CARD_ISSUE, SUPPLIER_CHARGE, ACCOUNT_BLOCK, GIFT_CARD_BLOCK, ITEM_BLOCK -> {}
        }
    }

    /** These units come from no slice, so they offset the debit of the lines that follows. */
    private static void addUncovered(Sink sink, KeyQuantities uncovered) {
        for (int i = 0; i < uncovered.getKeysCount(); i++) {
            sink.addEffect(Sum.SPENT, uncovered.getKeys(i), -uncovered.getQuantities(i));
            sink.addEffect(Sum.OVERDRAFT, uncovered.getKeys(i), uncovered.getQuantities(i));
        }
    }

    /** The credit goes to the pool, like earned points. */
    private static void addBalanceOperation(Sink sink, EncodedRequest.BalanceFields fields) {
        if (fields.getSourceKey() != 0) {
            addEffect(sink, Sum.SPENT, fields.getSourceKey(), fields.getAmount());
        }
        if (fields.getTargetKey() != 0) {
            addEffect(sink, Sum.CREDITED, fields.getTargetKey(), fields.getAmount());
        }
    }

    private static void addSale(Sink sink, Outcome outcome) {
        EncodedRequest sale = outcome.getRequest();
        KeyQuantities found = outcome.getFound();
        // Found units come from neither the slice nor the stock record, so they offset the debit of the lines.
        for (int i = 0; i < found.getKeysCount(); i++) {
            sink.addEffect(Sum.SPENT_STOCK, found.getKeys(i), -found.getQuantities(i));
        }
        debitLines(sink, outcome);
        // The shard compares a find with the stock record that the rest of its sale leaves.
        for (int i = 0; i < found.getKeysCount(); i++) {
            sink.addEffect(
                    hasStockEffects(outcome) ? Sum.FOUND_UNITS : Sum.FOUND, found.getKeys(i), found.getQuantities(i));
        }
        addEffect(sink, Sum.SPENT, sale.getAccountKey(), sale.getRedeemPoints() - outcome.getOverdraft());
        addEffect(sink, Sum.OVERDRAFT, sale.getAccountKey(), outcome.getOverdraft());
        addEffect(sink, Sum.CREDITED, sale.getAccountKey(), sale.getEarnPoints());
        for (Operation.GiftCardAmount card : RequestCodec.decodeGiftCards(sale)) {
            addEffect(sink, Sum.SPENT, card.key(), card.amount());
        }
    }

    private void addVoid(Sink sink, Outcome outcome) {
        EncodedRequest sale = outcome.getVoidedSale();
        creditLines(sink, outcome, sale);
        addLines(sink, Sum.UNSOLD, sale);
        addRefund(sink, outcome, sale, sale.getRedeemPoints());
        addEffect(sink, Sum.OVERDRAFT, sale.getAccountKey(), sale.getEarnPoints());
    }

    /** @param sign -1 for the void of {@code movement}, and 1 if that is a rebooking */
    private static void addRevision(Sink sink, Outcome outcome, EncodedRequest movement, int sign) {
        boolean isDelivery = movement.getType() == EncodedRequest.Type.TYPE_DELIVERY;
        for (Line line : RequestCodec.decodeLines(movement)) {
            long change = sign * (isDelivery ? line.quantity() : -line.quantity());
            sink.addEffect(Sum.CREDITED, line.itemKey(), change);
            sink.addEffect(Sum.STOCK_CHANGE, line.itemKey(), change);
        }
        addRelease(sink, outcome.getRelease());
        KeyQuantities retained = outcome.getRetained();
        for (int i = 0; i < retained.getKeysCount(); i++) {
            sink.addEffect(Sum.RETAINED, retained.getKeys(i), retained.getQuantities(i));
            sink.addEffect(Sum.STANDBY_CHANGE, retained.getKeys(i), retained.getQuantities(i));
        }
    }

    private void addReturn(Sink sink, Outcome outcome) {
        EncodedRequest request = outcome.getRequest();
        if (request.getRestock()) {
            creditLines(sink, outcome, request);
        }
        addEffect(sink, Sum.OVERDRAFT, request.getAccountKey(), request.getReversePoints());
        if (outcome.hasReturnedTotals()) {
            addRefund(sink, outcome, request, request.getRestorePoints());
        } else {
            // Only the hubs can check this refund against its original, so it is not spendable before they have it.
            addEffect(sink, Sum.CREDITED, request.getAccountKey(), request.getRestorePoints());
            for (Operation.GiftCardAmount card : RequestCodec.decodeGiftCards(request)) {
                addEffect(sink, Sum.CREDITED, card.key(), card.amount());
            }
        }
    }

    private void addRefund(Sink sink, Outcome outcome, EncodedRequest request, long points) {
        addCredit(sink, outcome, request.getAccountKey(), points - outcome.getOverdraft());
        // Points from the roaming allowance never were in the slice, so they do not return to it.
        addEffect(sink, Sum.CREDITED, request.getAccountKey(), outcome.getOverdraft());
        for (Operation.GiftCardAmount card : RequestCodec.decodeGiftCards(request)) {
            addCredit(sink, outcome, card.key(), card.amount());
        }
    }

    private static void debitLines(Sink sink, Outcome outcome) {
        addLines(sink, hasStockRecords(outcome) ? Sum.SPENT_STOCK : Sum.SPENT, outcome.getRequest());
    }

    private void creditLines(Sink sink, Outcome outcome, EncodedRequest request) {
        Column keys = new Column(request.getItemKeys());
        Column quantities = new Column(request.getQuantities());
        while (keys.hasValue()) {
            long key = keys.readValue();
            long quantity = quantities.readValue();
            if (hasStockRecords(outcome)) {
                sink.addEffect(Sum.CREDITED, key, quantity);
                sink.addEffect(Sum.RETAINED, key, quantity);
                sink.addEffect(Sum.STANDBY_CHANGE, key, quantity);
                sink.addEffect(Sum.STOCK_CHANGE, key, quantity);
            } else {
                addCredit(sink, outcome, key, quantity);
            }
        }
    }

    private void addCredit(Sink sink, Outcome outcome, long key, long quantity) {
        addEffect(sink, Sum.CREDITED, key, quantity);
        // A live session may already be cut off, so from version 3 no refund waits for a grant.
        if (outcome.getFormatVersion() >= FormatVersion.V3
                || (outcome.getPartitionedShards() >>> (Keys.getShard(key, shardCount) - 1) & 1) != 0) {
            addEffect(sink, Sum.RETAINED, key, quantity);
            if (Keys.isAccount(key) && outcome.getFormatVersion() > FormatVersion.V1) {
                addEffect(sink, Sum.STANDBY_CHANGE, key, quantity);
            }
        }
    }

    private static void addRelease(Sink sink, KeyQuantities release) {
        for (int i = 0; i < release.getKeysCount(); i++) {
            addEffect(sink, Sum.RELEASED, release.getKeys(i), release.getQuantities(i));
        }
    }

    private static void addLines(Sink sink, Sum sum, EncodedRequest request) {
        Column keys = new Column(request.getItemKeys());
        Column quantities = new Column(request.getQuantities());
        while (keys.hasValue()) {
            sink.addEffect(sum, keys.readValue(), quantities.readValue());
        }
    }

    private static void addEffect(Sink sink, Sum sum, long key, long quantity) {
        if (quantity != 0) {
            sink.addEffect(sum, key, quantity);
        }
    }

    /** Returns whether the store applied {@code outcome} to its stock records before it logged it, with the resulting effects. */
    public static boolean hasStockEffects(OutcomeOrBuilder outcome) {
        return FormatFeature.COUNT_DIFFERENCES.isSupportedBy(outcome.getFormatVersion());
    }

    private static boolean hasStockRecords(Outcome outcome) {
        return outcome.getFormatVersion() > FormatVersion.V1;
    }
}
