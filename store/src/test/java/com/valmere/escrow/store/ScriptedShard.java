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
import com.valmere.escrow.protocol.wire.Reset;
import com.valmere.escrow.protocol.wire.ResetRequest;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One shard's end of a session: it keeps the cursor and the fence, records what it merges, and decides nothing. */
final class ScriptedShard {
    final List<Borrow> borrows = new ArrayList<>();
    final List<Intent> intents = new ArrayList<>();
    final List<SupplierCharge> charges = new ArrayList<>();
    final List<Report> acceptedReports = new ArrayList<>();
    final List<Reset> resetFragments = new ArrayList<>();
    SessionMode mode = SessionMode.SESSION_MODE_PARTITIONED;
    int formatVersion = FormatVersion.CURRENT;
    boolean isAvailable = true;
    boolean isBackingUp = true;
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

    private long cursorHash;
    private long lastDirective;
    private long incarnation;

    /** Null unless the shard awaits a reset. */
    private ResetRequest.Builder resetRequest;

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

    /** Returns the action that restores the shard to its present cursor. */
    Consumer<ResetRequest> createBackup() {
        long savedPosition = mergedPosition;
        long savedHash = cursorHash;
        return request -> {
            incarnation++;
            cursor = savedPosition;
            mergedPosition = savedPosition;
            cursorHash = savedHash;
            mode = SessionMode.SESSION_MODE_PARTITIONED;
            pendingDirectives.clear();
            resetRequest = request.toBuilder();
        };
    }

    Reply handleReport(Report report) {
        if (report.getIncarnation() != incarnation || resetRequest != null) {
            collectReset(report);
            return createReply().setRenewalTimeMs(report.getSendTimeMs()).build();
        }
        boolean isUnfenced = report.getEpoch() > epoch
                || (report.getEpoch() == epoch && mode != SessionMode.SESSION_MODE_PARTITIONED);
        receivedReportCount++;
        if (report.getStartPosition() == cursor && (report.getIsPartial() || isUnfenced) && collectFragment(report)) {
            cursorHash = report.getEndPosition() == cursor ? cursorHash : report.getEndHash();
            cursor = report.getEndPosition();
            stagedReports.add(report);
            acceptedReports.add(report);
            if (!report.getIsPartial()) {
                mergeReports(report);
            }
        }
        return createReply().setRenewalTimeMs(report.getSendTimeMs()).build();
    }

    private void collectReset(Report report) {
        Fragment fragment = report.getReset().getFragment();
        if (!report.hasReset() || report.getIncarnation() != incarnation) {
            return;
        }
        if (fragment.getIndex() == 0) {
            resetFragments.clear();
        }
        if (fragment.getIndex() == resetFragments.size()) {
            resetFragments.add(report.getReset());
            resetRequest =
                    resetFragments.size() == fragment.getCount() ? null : resetRequest.setStagedFragment(fragment);
        }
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
        Reply.Builder reply = Reply.newBuilder();
        if (resetRequest != null) {
            reply.setResetRequest(resetRequest);
        }
        return reply.setIncarnation(incarnation)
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
                .setCursorHash(cursorHash)
                .setBackedUpIndex(isBackingUp ? acceptedReports.size() : 0)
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
        total.delivered += sum.delivered;
        total.drawn += sum.drawn;
        total.openFound += sum.openFound;
        total.foundSinceCount += sum.foundSinceCount;
        total.withdrawn += sum.withdrawn;
        total.countTotal += sum.countTotal;
        total.differences = Stream.concat(total.differences.stream(), sum.differences.stream())
                .toList();
        total.isDelivered |= sum.isDelivered;
        total.isCounted |= sum.isCounted;
    }
}
