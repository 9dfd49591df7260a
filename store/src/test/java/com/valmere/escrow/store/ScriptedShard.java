package com.valmere.escrow.store;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Fragment;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One shard's end of a session: it keeps the cursor and the fence, records what it merges, and decides nothing. */
final class ScriptedShard {
    final List<Borrow> borrows = new ArrayList<>();
    final List<Intent> intents = new ArrayList<>();
    final List<SupplierCharge> charges = new ArrayList<>();
    final List<Report> acceptedReports = new ArrayList<>();
    SessionMode mode = SessionMode.SESSION_MODE_PARTITIONED;
    int formatVersion = FormatVersion.CURRENT;
    boolean isAvailable = true;
    boolean hasOpenClaim;
    long awaitedDirective = Long.MAX_VALUE;
    long epoch;
    long mergedPosition;

    private final int shard;
    private final Map<Long, KeySum> totals = new HashMap<>();
    private final List<Report> fragments = new ArrayList<>();
    private final List<Report> stagedReports = new ArrayList<>();
    private final List<Directive> pendingDirectives = new ArrayList<>();
    long cursor;
    int receivedReportCount;

    private int cursorFingerprint;
    private long lastDirective;

    ScriptedShard(int shard) {
        this.shard = shard;
    }

    KeySum getTotals(long key) {
        return totals.computeIfAbsent(key, _ -> new KeySum());
    }

    boolean hasPendingDirectives() {
        return !pendingDirectives.isEmpty();
    }

    void addDirective(Directive.Builder directive) {
        pendingDirectives.add(directive.setNumber(++lastDirective).build());
    }

    Reply handleReport(Report report) {
        boolean isUnfenced = report.getEpoch() > epoch
                || (report.getEpoch() == epoch && mode != SessionMode.SESSION_MODE_PARTITIONED);
        receivedReportCount++;
        if (report.getStartPosition() == cursor && (report.getIsPartial() || isUnfenced) && collectFragment(report)) {
            cursorFingerprint = report.getEndPosition() == cursor ? cursorFingerprint : report.getEndFingerprint();
            cursor = report.getEndPosition();
            stagedReports.add(report);
            acceptedReports.add(report);
            if (!report.getIsPartial()) {
                mergeReports(report);
            }
        }
        return createReply().setRenewalTimeMs(report.getSendTimeMs()).build();
    }

    /** Returns whether {@code report} completes its range. */
    private boolean collectFragment(Report report) {
        if (report.getFragment().getIndex() == 0) {
            fragments.clear();
        }
        if (report.getFragment().getIndex() != fragments.size()) {
            return false;
        }
        if (KeyRangeSums.hasNextFragment(report)) {
            fragments.add(report);
            return false;
        }
        stagedReports.addAll(fragments);
        fragments.clear();
        return true;
    }

    Reply.Builder createReply() {
        return Reply.newBuilder()
                .setStagedFragment(
                        fragments.isEmpty()
                                ? Fragment.getDefaultInstance()
                                : fragments.getLast().getFragment())
                .setStore(StoreFixture.STORE)
                .setShard(shard)
                .setFormatVersion(formatVersion)
                .setEpoch(epoch)
                .setMode(mode)
                .setCursor(cursor)
                .setCursorFingerprint(cursorFingerprint)
                .setMergedPosition(mergedPosition)
                .setLedgerIndex(acceptedReports.size())
                .setAwaitedDirective(Math.min(awaitedDirective, lastDirective))
                .addAllDirectives(pendingDirectives);
    }

    private void mergeReports(Report last) {
        pendingDirectives.removeIf(directive -> directive.getNumber() <= last.getAppliedDirective());
        if (last.getEpoch() > epoch) {
            epoch = last.getEpoch();
            pendingDirectives.clear();
            lastDirective = last.getAppliedDirective();
        }
        mode = hasOpenClaim ? SessionMode.SESSION_MODE_RECOVERY : SessionMode.SESSION_MODE_CONNECTED;
        for (Report report : stagedReports) {
            KeySumsReader.forEach(report.getSums(), this::addSums);
            intents.addAll(report.getIntentsList());
            charges.addAll(report.getSupplierChargesList());
        }
        stagedReports.clear();
        mergedPosition = cursor;
        borrows.addAll(last.getBorrowsList());
    }

    private void addSums(KeySum sum) {
        KeySum total = getTotals(sum.key);
        total.spent += sum.spent;
        total.credited += sum.credited;
        total.retained += sum.retained;
        total.released += sum.released;
        total.overdraft += sum.overdraft;
        total.unsold += sum.unsold;
        total.standbyChange += sum.standbyChange;
        total.stockChange += sum.stockChange;
        total.found += sum.found;
        total.isDelivered |= sum.isDelivered;
        total.isCounted |= sum.isCounted;
    }
}
