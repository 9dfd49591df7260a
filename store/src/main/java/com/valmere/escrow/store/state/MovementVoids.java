package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.ReplacedMovement;
import java.util.List;
import java.util.Objects;

/** Voids a delivery or a write-off as if it had never been booked. */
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
        long position = getReplacedMovement().getPosition();
        return FormatFeature.COUNT_DIFFERENCES.isSupportedBy(
                        original.getOutcome().getFormatVersion())
                && position > state.getRestartPoint().getPosition()
                && RequestCodec.decodeLines(original.getOutcome().getRequest()).stream()
                        .allMatch(line ->
                                records.loadRecord(line.itemKey()).getHistory().hasMovement(position))
                && listBookedResolutions().stream().allMatch(MovementVoids::canUndo);
    }

    /** Returns the original with the position of its step. That of a rebooking is the step of the operation that it has replaced. */
    ReplacedMovement getReplacedMovement() {
        Outcome outcome = original.getOutcome();
        ReplacedMovement.Builder movement = outcome.hasReplacedMovement()
                ? outcome.getReplacedMovement().toBuilder()
                : ReplacedMovement.newBuilder()
                        .setPosition(original.getPosition())
                        .setRecordedAtMs(outcome.getRecordedAtMs());
        return movement.setIdentity(RequestCodec.encodeOriginal(0, RequestCodec.getIdentity(outcome.getRequest())))
                .build();
    }

    /** Applies and logs the void of {@code outcome}, and then those of the delivery's pending lines. Requires {@link #canUndo}. */
    LogRecord appendVoid(Outcome.Builder outcome) {
        LogRecord appended = appendLineVoid(outcome);
        voidPendingLines();
        return appended;
    }

    /** Like {@link #appendVoid}, but logs the void of {@code outcome} last, so that the rebooking directly follows it. */
    void appendReplacementVoid(Outcome.Builder outcome) {
        voidPendingLines();
        appendLineVoid(outcome);
    }

    private LogRecord appendLineVoid(Outcome.Builder outcome) {
        LogRecord.Builder logRecord = LogRecord.newBuilder();
        EncodedRequest request = original.getOutcome().getRequest();
        outcome.setVoidedMovement(request.toBuilder().clearPendingLines().clearOriginal());
        new MovementRevision(state, getReplacedMovement(), outcome, logRecord).applyVoid(original.getOutcome());
        LogRecord appended = state.getAppender().appendOutcome(logRecord, outcome);
        if (request.getType() == EncodedRequest.Type.TYPE_WRITE_OFF) {
            Credits.protectCredits(state, appended);
        }
        return appended;
    }

    private void voidPendingLines() {
        listBookedResolutions().forEach(MovementVoids::appendOwnVoid);
        state.getPendingDeliveries()
                .discardDelivery(RequestCodec.getIdentity(original.getOutcome().getRequest()))
                .forEach(state.getAppender()::appendOperation);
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
