package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockEffect.Kind;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.StockTotals;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.log.StockCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.ReplacedMovement;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Applies a void or a rebooking to the stock records at the position of an earlier delivery or write-off, and completes the record
 * that the caller then logs. A later count has already shown the true stock, so it absorbs the change, and the record stays. Used once.
 */
final class MovementRevision {
    private final StoreState state;
    private final StockRecords records;
    private final ReplacedMovement movement;
    private final Outcome.Builder outcome;
    private final LogRecord.Builder logRecord;
    private final StockTotals effects = new StockTotals();
    /** Of a rebooked delivery: the voided units that had already left the slices, because some store has sold them. */
    private final Long2LongOpenHashMap unreleasedUnits = new Long2LongOpenHashMap();

    MovementRevision(
            StoreState state, ReplacedMovement movement, Outcome.Builder outcome, LogRecord.Builder logRecord) {
        this.state = state;
        this.records = state.getStockRecords();
        this.movement = movement;
        this.outcome = outcome;
        this.logRecord = logRecord;
    }

    void applyVoid(Outcome original) {
        boolean isDelivery = original.getRequest().getType() == EncodedRequest.Type.TYPE_DELIVERY;
        for (Long2LongMap.Entry line : Coverage.sumDebits(original.getRequest()).long2LongEntrySet()) {
            reviseRecord(line.getLongKey(), isDelivery ? -line.getLongValue() : line.getLongValue());
            if (isDelivery) {
                effects.accept(new StockEffect(line.getLongKey(), Kind.WITHDRAWN, line.getLongValue()));
            }
        }
        StockCodec.decodeEffects(original).stream()
                .filter(effect -> effect.kind() == Kind.DELIVERED)
                .forEach(effects::subtractEffect);
        saveEffects();
    }

    void applyRebooking() {
        EncodedRequest request = outcome.setReplacedMovement(movement).getRequest();
        boolean isDelivery = request.getType() == EncodedRequest.Type.TYPE_DELIVERY;
        if (isDelivery) {
            Movements.receiveLines(records, request, effects);
            sumUnreleasedUnits();
        }
        for (Long2LongMap.Entry line : Coverage.sumDebits(request).long2LongEntrySet()) {
            reviseRecord(line.getLongKey(), isDelivery ? line.getLongValue() : -line.getLongValue());
        }
        saveEffects();
    }

    private void sumUnreleasedUnits() {
        LogRecord voiding = state.getLog().findLastReversal(RequestCodec.decodeIdentity(movement.getIdentity()));
        if (voiding != null) {
            unreleasedUnits.putAll(Coverage.sumDebits(voiding.getOutcome().getVoidedMovement()));
            RequestCodec.decodeQuantities(voiding.getOutcome().getRelease())
                    .forEach(line -> unreleasedUnits.addTo(line.itemKey(), -line.quantity()));
        }
    }

    private void reviseRecord(long key, long change) {
        StockRecord record = records.loadRecord(key);
        long oldBook = record.getBook();
        long stampMs = state.supports(FormatFeature.DRAW_CAUSES)
                ? movement.getRecordedAtMs() + state.getAppender().getClockCorrectionMs()
                : 0;
        record.listRevisions(movement.getPosition(), change, false)
                .forEach(revision ->
                        outcome.addRevisions(revision.toBuilder().setStampMs(revision.getIsCount() ? 0 : stampMs)));
        record.applyEarlierChange(movement.getPosition(), change, effects);
        if (change < 0) {
            Releases.addVoidRelease(state, outcome, logRecord, key, record.getStock());
        } else {
            retainIncrease(key, record.getStock());
        }
        if (record.getBook() != oldBook) {
            records.endCorrectionWindow(key);
        }
        records.saveRecord(key, record);
    }

    /** The units of a rebooked delivery that were sold from the voided one, or that only raise a negative record, join no slice. */
    private void retainIncrease(long key, long newStock) {
        long increase = newStock - records.getStock(key);
        long retained = outcome.hasReplacedMovement()
                ? Math.min(increase - Math.max(0, unreleasedUnits.get(key)), newStock)
                : increase;
        if (retained > 0) {
            outcome.getRetainedBuilder().addKeys(key).addQuantities(retained);
        }
    }

    private void saveEffects() {
        outcome.setStockEffects(StockCodec.encodeEffects(outcome, effects.listEffects()));
    }
}
