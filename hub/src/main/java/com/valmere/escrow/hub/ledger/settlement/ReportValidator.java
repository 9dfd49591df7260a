package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.RecentSequences;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.protocol.wire.TillRange;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a report before it changes anything, so that a faulty store cannot halt or corrupt a shard. */
final class ReportValidator implements Consumer<KeySum> {
    /** Above what the longest texts of a request can take in UTF-8. */
    private static final int MAX_CHARGE_SIZE_BYTES = 4 << 10;

    /** Above what the longest till name and a sequence can take. */
    private static final int MAX_TILL_SIZE_BYTES = 4 * Limits.MAX_TILL_LENGTH + 32;

    private final EscrowTable table;
    private @Nullable String firstDefect;

    private ReportValidator(EscrowTable table) {
        this.table = table;
    }

    /** Describes the first invalid field of {@code report}, if it has one. */
    static Optional<String> findDefect(Report report, Session session, EscrowTable table) {
        ReportValidator validator = new ReportValidator(table);
        validator.checkReport(report, session);
        return Optional.ofNullable(validator.firstDefect);
    }

    /** Describes the first invalid count, find or till of {@code report}. A shard below version 3 does not read them. */
    static Optional<String> findVersion3Defect(Report report, EscrowTable table) {
        ReportValidator validator = new ReportValidator(table);
        validator.checkField(
                report.getTillsCount() <= RecentSequences.MAX_TILL_COUNT, "till count", report.getTillsCount());
        for (TillRange till : Stream.concat(
                        report.getTillsList().stream(),
                        report.getIntentsList().stream().map(Intent::getIssue))
                .toList()) {
            validator.checkField(
                    till.getSerializedSize() <= MAX_TILL_SIZE_BYTES, "till size", till.getSerializedSize());
            validator.checkField(till.getMaxSequence() >= 0, "max_sequence", till.getMaxSequence());
        }
        for (StockObservation observation : report.getSums().getObservationsList()) {
            long quantity = observation.getQuantity();
            validator.requireQuantity("observation quantity", observation.getIsCount() ? Math.abs(quantity) : quantity);
            validator.requireQuantity("prior_stock_change", Math.abs(observation.getPriorStockChange()));
        }
        return Optional.ofNullable(validator.firstDefect);
    }

    private void checkReport(Report report, Session session) {
        checkField(report.getEndPosition() >= report.getStartPosition(), "end_position", report.getEndPosition());
        checkField(
                report.getAppliedDirective() <= session.getDirectives().getLastNumber(),
                "applied_directive",
                report.getAppliedDirective());
        checkField(
                report.getAppliedDirectiveEpoch() <= session.getEpoch(),
                "applied_directive_epoch",
                report.getAppliedDirectiveEpoch());
        checkField(
                report.getCatalogSize() >= 0 && report.getCatalogSize() <= table.getItemCount(),
                "catalog_size",
                report.getCatalogSize());
        for (Intent intent : report.getIntentsList()) {
            checkField(
                    table.isValidKey(intent.getKey()) && !Keys.isItem(intent.getKey()), "intent key", intent.getKey());
            requireQuantity("intent amount", intent.getAmount());
        }
        for (SupplierCharge charge : report.getSupplierChargesList()) {
            checkField(
                    charge.getSerializedSize() <= MAX_CHARGE_SIZE_BYTES,
                    "supplier charge size",
                    charge.getSerializedSize());
        }
        for (Borrow borrow : report.getBorrowsList()) {
            checkField(table.isValidKey(borrow.getKey()), "borrow key", borrow.getKey());
            requireQuantity("borrow quantity", borrow.getQuantity());
        }
        try {
            KeySumsReader.forEach(report.getSums(), this);
        } catch (IllegalArgumentException _) {
            checkField(false, "key_count", report.getSums().getKeyCount());
        }
    }

    @Override
    public void accept(KeySum sum) {
        checkField(table.isValidKey(sum.key), "key", sum.key);
        requireQuantity("sum", sum.spent | sum.credited | sum.retained | sum.released | sum.overdraft | sum.unsold);
        requireQuantity("found", sum.found | sum.uncountedFound | (sum.found - sum.uncountedFound));
        requireQuantity(
                "signed sum", Math.abs(sum.standbyChange) | Math.abs(sum.stockChange) | Math.abs(sum.countedStock));
        checkField(sum.retained <= sum.credited, "retained", sum.retained);
    }

    private void requireQuantity(String field, long quantity) {
        checkField(quantity >= 0 && quantity < Quantities.LIMIT, field, quantity);
    }

    private void checkField(boolean isValid, String field, long value) {
        if (!isValid && firstDefect == null) {
            firstDefect = "the report has an invalid " + field + ": " + value;
        }
    }
}
