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
        boolean hasRequestId) {
    /** Returns the lines of the operation, or of the sale that it voids. */
    public List<Line> getLines() {
        return switch (request.operation()) {
            case Operation.Sale sale -> sale.lines();
            case Operation.VoidSale _ -> voidedSale == null ? List.of() : voidedSale.lines();
            case Operation.Return saleReturn -> saleReturn.lines();
            case Operation.Delivery delivery -> delivery.lines();
            case Operation.WriteOff writeOff -> writeOff.lines();
            case Operation.Count count -> count.lines();
            case Operation.AccountSignup _, Operation.GiftCardIssue _, Operation.SupplierCharge _ -> List.of();
        };
    }

    public RecordedOperation withPosition(long newPosition) {
        return new RecordedOperation(newPosition, recordedAtMs, mode, request, voidedSale, foundLines, hasRequestId);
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
