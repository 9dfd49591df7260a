package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockEffect.Kind;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.protocol.StockTotals;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.log.StockCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import java.util.Objects;

/**
 * Voids a delivery or a write-off as if it had never been booked. A later count has already shown the true stock, so it then
 * absorbs the void, and the record stays.
 */
record MovementVoids(StoreState state, LogRecord original) {
    static boolean isMovement(EncodedRequest request) {
        return request.getType() == EncodedRequest.Type.TYPE_DELIVERY
                || request.getType() == EncodedRequest.Type.TYPE_WRITE_OFF;
    }

    /**
     * Returns whether the records still have the original, and its booked pending lines, as a step. None from before version 4
     * or the last restart point is one.
     */
    boolean canUndo() {
        StockRecords records = state.getStockRecords();
        return FormatFeature.COUNT_DIFFERENCES.isSupportedBy(
                        original.getOutcome().getFormatVersion())
                && original.getPosition() > state.getRestartPoint().getPosition()
                && RequestCodec.decodeLines(original.getOutcome().getRequest()).stream()
                        .allMatch(line ->
                                records.loadRecord(line.itemKey()).getHistory().hasMovement(original.getPosition()))
                && listBookedResolutions().stream().allMatch(MovementVoids::canUndo);
    }

    /** Applies and logs the void of {@code outcome}, and then those of the delivery's pending lines. Requires {@link #canUndo}. */
    LogRecord appendVoid(Outcome.Builder outcome) {
        LogRecord.Builder logRecord = LogRecord.newBuilder();
        EncodedRequest request = original.getOutcome().getRequest();
        outcome.setVoidedMovement(request.toBuilder().clearPendingLines().clearOriginal());
        undoLines(outcome, logRecord);
        LogRecord appended = state.getAppender().appendOutcome(logRecord, outcome);
        if (request.getType() == EncodedRequest.Type.TYPE_WRITE_OFF) {
            Credits.protectCredits(state, appended);
        }
        listBookedResolutions().forEach(MovementVoids::appendOwnVoid);
        state.getPendingDeliveries()
                .discardDelivery(RequestCodec.getIdentity(request))
                .forEach(state.getAppender()::appendOperation);
        return appended;
    }

    private void undoLines(Outcome.Builder outcome, LogRecord.Builder logRecord) {
        EncodedRequest request = original.getOutcome().getRequest();
        boolean isDelivery = request.getType() == EncodedRequest.Type.TYPE_DELIVERY;
        Long2LongMap quantities = Coverage.sumDebits(request);
        StockRecords records = state.getStockRecords();
        StockTotals effects = new StockTotals();
        for (Line line : RequestCodec.decodeLines(request)) {
            long key = line.itemKey();
            long quantity = quantities.remove(key);
            if (quantity == 0) {
                continue;
            }
            StockRecord record = records.loadRecord(key);
            long oldBook = record.getBook();
            long change = isDelivery ? -quantity : quantity;
            long stampMs = state.supports(FormatFeature.DRAW_CAUSES)
                    ? original.getOutcome().getRecordedAtMs()
                            + state.getAppender().getClockCorrectionMs()
                    : 0;
            record.listRevisions(original.getPosition(), change, false)
                    .forEach(revision ->
                            outcome.addRevisions(revision.toBuilder().setStampMs(revision.getIsCount() ? 0 : stampMs)));
            record.applyEarlierChange(original.getPosition(), change, effects);
            if (isDelivery) {
                effects.accept(new StockEffect(key, Kind.WITHDRAWN, quantity));
                Releases.addVoidRelease(state, outcome, logRecord, key, record.getStock());
            } else if (record.getStock() > records.getStock(key)) {
                outcome.getRetainedBuilder().addKeys(key).addQuantities(record.getStock() - records.getStock(key));
            }
            if (record.getBook() != oldBook) {
                records.endCorrectionWindow(key);
            }
            records.saveRecord(key, record);
        }
        StockCodec.decodeEffects(original.getOutcome()).stream()
                .filter(effect -> effect.kind() == Kind.DELIVERED)
                .forEach(effects::subtractEffect);
        outcome.setStockEffects(StockCodec.encodeEffects(outcome, effects.listEffects()));
    }

    private void appendOwnVoid() {
        Identity resolution = RequestCodec.getIdentity(original.getOutcome().getRequest());
        Identity identity = Identity.ofHash(PendingLine.TILL, resolution.computeHash());
        TillRequest request = new TillRequest(identity, new Operation.VoidSale(resolution), null, null);
        appendVoid(state.getAppender().createOutcome(RequestCodec.encodeRequest(request)));
    }

    /** Returns the deliveries that have booked the original's pending lines, and are not voided. */
    private List<MovementVoids> listBookedResolutions() {
        EncodedRequest request = original.getOutcome().getRequest();
        List<PendingDeliveryLine> pendingLines =
                RequestCodec.decodeOperation(request) instanceof Operation.Delivery delivery
                        ? PendingLines.listLines(RequestCodec.getIdentity(request), delivery)
                        : List.of();
        return pendingLines.stream()
                .map(PendingLines::computeResolutionIdentity)
                .filter(identity -> state.getLog().findLastReversal(identity) == null)
                .map(state.getLog()::findOutcome)
                .filter(Objects::nonNull)
                .filter(record ->
                        !record.getOutcome().getRequest().getItemKeys().isEmpty())
                .map(record -> new MovementVoids(state, record))
                .toList();
    }
}
