package com.valmere.escrow.store.log;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;

/**
 * Defines what each log record does to each key. The store's slices and its reports both derive from this class, so
 * they cannot disagree. Immutable.
 */
public final class Effects {
    /** One of the sums of {@link com.valmere.escrow.protocol.KeySum}. */
    public enum Sum {
        SPENT,
        CREDITED,
        RETAINED,
        RELEASED,
        OVERDRAFT,
        UNSOLD
    }

    /** Receives effects. Every quantity is positive. */
    public interface Sink {
        void addEffect(Sum sum, long key, long quantity);
    }

    private final int shardCount;

    public Effects(int shardCount) {
        this.shardCount = shardCount;
    }

    public void forEachEffect(LogRecord record, Sink sink) {
        if (record.hasRelease()) {
            KeyQuantities release = record.getRelease();
            for (int i = 0; i < release.getKeysCount(); i++) {
                addEffect(sink, Sum.RELEASED, release.getKeys(i), release.getQuantities(i));
            }
        } else if (record.hasOutcome() && !record.getOutcome().hasRefusal()) {
            addOperation(sink, record.getOutcome());
        }
    }

    private void addOperation(Sink sink, Outcome outcome) {
        EncodedRequest request = outcome.getRequest();
        switch (RequestCodec.getType(request)) {
            case SALE -> addSale(sink, outcome);
            case VOID -> addVoid(sink, outcome);
            case RETURN -> {
                if (request.getRestock()) {
                    creditLines(sink, outcome, request);
                }
                addEffect(sink, Sum.OVERDRAFT, request.getAccountKey(), request.getReversePoints());
            }
            case DELIVERY -> creditLines(sink, outcome, request);
            case WRITE_OFF -> {
                addLines(sink, Sum.SPENT, request);
                addLines(sink, Sum.UNSOLD, request);
            }
            // These reach the ledger as an intent or a released charge.
            case ACCOUNT_SIGNUP, GIFT_CARD_ISSUE, SUPPLIER_CHARGE -> {}
        }
    }

    private static void addSale(Sink sink, Outcome outcome) {
        EncodedRequest sale = outcome.getRequest();
        addLines(sink, Sum.SPENT, sale);
        addEffect(sink, Sum.SPENT, sale.getAccountKey(), sale.getRedeemPoints() - outcome.getOverdraft());
        addEffect(sink, Sum.OVERDRAFT, sale.getAccountKey(), outcome.getOverdraft());
        addEffect(sink, Sum.CREDITED, sale.getAccountKey(), sale.getEarnPoints());
        addEffect(
                sink, Sum.SPENT, sale.getGiftCard().getKey(), sale.getGiftCard().getAmount());
    }

    private void addVoid(Sink sink, Outcome outcome) {
        EncodedRequest sale = outcome.getVoidedSale();
        creditLines(sink, outcome, sale);
        addLines(sink, Sum.UNSOLD, sale);
        addCredit(sink, outcome, sale.getAccountKey(), sale.getRedeemPoints() - outcome.getOverdraft());
        // Points from the roaming allowance never were in the slice, so they do not return to it.
        addEffect(sink, Sum.CREDITED, sale.getAccountKey(), outcome.getOverdraft());
        addEffect(sink, Sum.OVERDRAFT, sale.getAccountKey(), sale.getEarnPoints());
        addCredit(sink, outcome, sale.getGiftCard().getKey(), sale.getGiftCard().getAmount());
    }

    private void creditLines(Sink sink, Outcome outcome, EncodedRequest request) {
        Column keys = new Column(request.getItemKeys());
        Column quantities = new Column(request.getQuantities());
        while (keys.hasValue()) {
            addCredit(sink, outcome, keys.readValue(), quantities.readValue());
        }
    }

    private void addCredit(Sink sink, Outcome outcome, long key, long quantity) {
        addEffect(sink, Sum.CREDITED, key, quantity);
        if ((outcome.getPartitionedShards() >>> (Keys.getShard(key, shardCount) - 1) & 1) != 0) {
            addEffect(sink, Sum.RETAINED, key, quantity);
        }
    }

    private static void addLines(Sink sink, Sum sum, EncodedRequest request) {
        Column keys = new Column(request.getItemKeys());
        Column quantities = new Column(request.getQuantities());
        while (keys.hasValue()) {
            addEffect(sink, sum, keys.readValue(), quantities.readValue());
        }
    }

    private static void addEffect(Sink sink, Sum sum, long key, long quantity) {
        if (quantity > 0) {
            sink.addEffect(sum, key, quantity);
        }
    }
}
