package com.valmere.escrow.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An accepted operation, as the event log and the archive hold it.
 *
 * @param voidedSale for a void of a recorded sale, that sale, so that the history alone shows what the void undid
 * @param foundLines for a sale with goods in hand, the units that it booked as found
 * @param hasRequestId whether its feed id and a charge's idempotency key derive from the whole request, as they do if a store
 *     recorded it at format version 3. Earlier operations keep their released ids. No fingerprint or digest covers it.
 */
public record RecordedOperation(
        long position,
        long recordedAtMs,
        Mode mode,
        TillRequest request,
        Operation.@Nullable Sale voidedSale,
        List<Line> foundLines,
        boolean hasRequestId,
        StockOutcome stock) {
    /** Returns the lines of the operation, or of the one that it voids. */
    public List<Line> getLines() {
        Operation voided = voidedSale == null ? stock.voidedMovement() : voidedSale;
        return switch (voided == null ? request.operation() : voided) {
            case Operation.Sale sale -> sale.lines();
            case Operation.VoidSale _ -> List.of();
            case Operation.Return saleReturn -> saleReturn.lines();
            case Operation.Delivery delivery -> delivery.lines();
            case Operation.WriteOff writeOff -> writeOff.lines();
            case Operation.Count count -> count.lines();
            case Operation.ItemBlock block -> block.lines();
            case Operation.AccountSignup _, Operation.GiftCardIssue _, Operation.SupplierCharge _, BalanceOperation _ ->
                List.of();
        };
    }

    public RecordedOperation withPosition(long newPosition) {
        return new RecordedOperation(
                newPosition, recordedAtMs, mode, request, voidedSale, foundLines, hasRequestId, stock);
    }

    public RecordedOperation withStock(StockOutcome newStock) {
        return new RecordedOperation(
                position, recordedAtMs, mode, request, voidedSale, foundLines, hasRequestId, newStock);
    }

    /** Returns whether this is a void that found nothing to undo. */
    public boolean isUnmatchedVoid() {
        return request.operation() instanceof Operation.VoidSale
                && voidedSale == null
                && stock.voidedMovement() == null;
    }

    public RecordedOperation(
            long position,
            long recordedAtMs,
            Mode mode,
            TillRequest request,
            Operation.@Nullable Sale voidedSale,
            List<Line> foundLines,
            boolean hasRequestId) {
        this(position, recordedAtMs, mode, request, voidedSale, foundLines, hasRequestId, StockOutcome.NONE);
    }

    public RecordedOperation(
            long position,
            long recordedAtMs,
            Mode mode,
            TillRequest request,
            Operation.@Nullable Sale voidedSale,
            List<Line> foundLines) {
        this(position, recordedAtMs, mode, request, voidedSale, foundLines, false);
    }

    public RecordedOperation(
            long position, long recordedAtMs, Mode mode, TillRequest request, Operation.@Nullable Sale voidedSale) {
        this(position, recordedAtMs, mode, request, voidedSale, List.of());
    }
}
