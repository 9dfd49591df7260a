package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.RecentSequences;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.CompensationCopy;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.ItemBlock;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.Reset;
import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.protocol.wire.TillRange;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a report before it changes anything, so that a faulty store cannot halt or corrupt a shard. */
public final class ReportValidator implements Consumer<KeySum> {
    /** Above what the longest texts of a request can take in UTF-8. */
    private static final int MAX_CHARGE_SIZE_BYTES = 4 << 10;

    /** Above what the longest till name and a sequence can take. */
    private static final int MAX_TILL_SIZE_BYTES = 4 * Limits.MAX_TILL_LENGTH + 32;

    /** A JSON number represents every lower integer. */
    private static final long MAX_STAMP_MS = 1L << 53;

    private final EscrowTable table;
    private final boolean isNetChange;
    private @Nullable String firstDefect;

    private ReportValidator(EscrowTable table, boolean isNetChange) {
        this.isNetChange = isNetChange;
        this.table = table;
    }

    /**
     * Describes the first invalid field of {@code report}, if it has one.
     *
     * @param isNetChange whether a salvage has computed the sums as a difference, so that its spending may be negative
     */
    public static Optional<String> findDefect(Report report, Session session, EscrowTable table, boolean isNetChange) {
        ReportValidator validator = new ReportValidator(table, isNetChange);
        validator.checkReport(report, session);
        validator.checkTills(report);
        validator.checkObservations(report);
        return Optional.ofNullable(validator.firstDefect);
    }

    /** Describes the first invalid field of the {@code Reset} in {@code report}, whose catalog page {@code table} must include. */
    public static Optional<String> findResetDefect(Report report, EscrowTable table) {
        ReportValidator validator = new ReportValidator(table, false);
        validator.checkReset(report.getReset());
        validator.checkField(
                report.getAppliedDirective() >= 0 && report.getAppliedDirective() < Quantities.LIMIT,
                "applied_directive",
                report.getAppliedDirective());
        return Optional.ofNullable(validator.firstDefect);
    }

    private void checkReset(Reset reset) {
        int keyCount = reset.getKeysCount();
        checkField(
                reset.getSlicesCount() == keyCount && reset.getStandbyPartsCount() == keyCount, "key count", keyCount);
        for (int i = 0; i < keyCount && firstDefect == null; i++) {
            long key = reset.getKeys(i);
            checkField(
                    table.isValidKey(key) && (i == 0 || Long.compareUnsigned(reset.getKeys(i - 1), key) < 0),
                    "key",
                    key);
            requireQuantity("slice", reset.getSlices(i));
            requireQuantity("standby part", Math.abs(reset.getStandbyParts(i)));
            checkField(reset.getStandbyParts(i) <= reset.getSlices(i), "standby part", reset.getStandbyParts(i));
        }
        for (ItemBlock block : reset.getBlocksList()) {
            checkField(Keys.isItem(block.getKey()) && table.isValidKey(block.getKey()), "blocked key", block.getKey());
        }
        reset.getAcceptedIntentsList().forEach(this::checkIntent);
        reset.getPendingIssuesList().forEach(this::checkIntent);
        for (CompensationCopy copy : reset.getCompensationsList()) {
            checkField(table.isValidKey(copy.getKey()), "compensation key", copy.getKey());
            checkField(copy.getId() > 0 && copy.getId() < MAX_STAMP_MS, "compensation id", copy.getId());
            requireQuantity("compensation quantity", copy.getQuantity());
            requireStamp(copy.getRecordedAtMs());
            requireTotal("compensation debited_total", copy.getDebitedTotal());
            requireTotal("compensation debt", copy.getDebt());
        }
    }

    private void checkTills(Report report) {
        checkField(report.getTillsCount() <= RecentSequences.MAX_TILL_COUNT, "till count", report.getTillsCount());
        report.getTillsList().forEach(this::checkTill);
    }

    private void checkTill(TillRange till) {
        checkField(till.getSerializedSize() <= MAX_TILL_SIZE_BYTES, "till size", till.getSerializedSize());
        checkField(till.getMaxSequence() >= 0, "max_sequence", till.getMaxSequence());
    }

    private void checkIntent(Intent intent) {
        checkField(table.isValidKey(intent.getKey()) && !Keys.isItem(intent.getKey()), "intent key", intent.getKey());
        requireQuantity("intent amount", intent.getAmount());
        checkTill(intent.getIssue());
    }

    private void checkObservations(Report report) {
        for (StockObservation observation : report.getSums().getObservationsList()) {
            long quantity = observation.getQuantity();
            requireQuantity("observation quantity", observation.getIsCount() ? Math.abs(quantity) : quantity);
            requireStamp(observation.getRecordedAtMs());
            requireQuantity("prior_stock_change", Math.abs(observation.getPriorStockChange()));
        }
    }

    private void checkReport(Report report, Session session) {
        checkField(report.getEndPosition() >= report.getStartPosition(), "end_position", report.getEndPosition());
        checkField(
                report.getAppliedDirective() <= session.getDirectives().getLastNumber(),
                "applied_directive",
                report.getAppliedDirective());

        checkField(
                report.getCatalogSize() >= 0 && report.getCatalogSize() <= table.getItemCount(),
                "catalog_size",
                report.getCatalogSize());
        report.getIntentsList().forEach(this::checkIntent);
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
        requireQuantity(
                "sum",
                sum.released | sum.overdraft | sum.uncountedFound | (isNetChange ? Math.abs(sum.spent) : sum.spent));
        requireQuantity(
                "signed sum",
                Math.abs(sum.credited)
                        | Math.abs(sum.retained)
                        | Math.abs(sum.unsold)
                        | Math.abs(sum.unsettledDebit)
                        | Math.abs(sum.standbyChange)
                        | Math.abs(sum.stockChange));
        if (Keys.isItem(sum.key)) {
            checkStockSums(sum);
        }
    }

    private void checkStockSums(KeySum sum) {
        requireQuantity(
                "found",
                Math.abs(sum.found) | Math.abs(sum.foundSinceCount) | Math.abs(sum.openFound) | Math.abs(sum.drawn));
        requireQuantity(
                "stock sum",
                Math.abs(sum.delivered)
                        | Math.abs(sum.withdrawn)
                        | Math.abs(sum.coveredFound)
                        | Math.abs(sum.countTotal)
                        | Math.abs(sum.connectedSpent)
                        | Math.abs(sum.settledSpent)
                        | Math.abs(sum.writtenOff)
                        | Math.abs(sum.unfilled)
                        | Math.abs(sum.drawnInHand)
                        | Math.abs(sum.countedStock));
        requireStamp(sum.lastDrawMs);
        for (BookRevision revision : sum.revisions) {
            requireQuantity("revision", Math.abs(revision.getChange()));
            requireStamp(revision.getStampMs());
        }
        for (CountDifference difference : sum.differences) {
            requireQuantity(
                    "count difference",
                    Math.abs(difference.getGain())
                            | Math.abs(difference.getLoss())
                            | Math.abs(difference.getCleared())
                            | Math.abs(difference.getUnfilled()));
            requireStamp(difference.getStampMs());
        }
    }

    private void requireStamp(long stampMs) {
        checkField(stampMs >= 0 && stampMs < MAX_STAMP_MS, "stamp", stampMs);
    }

    private void requireTotal(String field, long total) {
        checkField(total >= -Quantities.LIMIT && total <= Quantities.LIMIT, field, total);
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
