package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Renewal;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.link.AwaitedDirectives;
import com.valmere.escrow.store.link.LeaseRenewer;
import com.valmere.escrow.store.link.Leases;
import com.valmere.escrow.store.link.ReportSettings;
import com.valmere.escrow.store.link.ReportWindow;
import com.valmere.escrow.store.link.ReportWindow.Acknowledgement;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An emulated store's end of one session. Like a real store, it holds a lease, has several reports in flight, and stages
 * a backlog before it begins a new epoch. Confined to the store's event loop.
 */
final class EmulatedSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(EmulatedSession.class);
    private static final long NOT_STAGING = -1;
    private static final int MAX_UNSTAGED_EVENT_COUNT = ReportSettings.DEFAULT.maxUnstagedEventCount();

    private record OpenBorrow(Borrow request, long startTimeMs, Recorder timesMs) {}

    private final NodeContext context;
    private final int shard;
    private final Observations observations;
    private final Leases leases;
    private final LeaseRenewer renewer;
    private final ReportWindow window = new ReportWindow(0);
    private final AwaitedDirectives awaitedDirectives = new AwaitedDirectives();
    private final UnmergedSums sums = new UnmergedSums();
    private final Long2ObjectMap<OpenBorrow> openBorrowByKey = new Long2ObjectOpenHashMap<>();
    private final List<Borrow> unsentBorrows = new ArrayList<>();
    private SessionMode mode = SessionMode.SESSION_MODE_PARTITIONED;
    private long epoch;
    private long appliedDirective;
    private int catalogSize;
    private long bulkMarker;
    private long stagingTarget = NOT_STAGING;
    private long ledgerIndex;
    private boolean isDue;
    private boolean hasUnreportedRelease;

    EmulatedSession(NodeContext context, int shard, Observations observations, Leases leases, LeaseRenewer renewer) {
        this.context = context;
        this.shard = shard;
        this.observations = observations;
        this.leases = leases;
        this.renewer = renewer;
    }

    int getShard() {
        return shard;
    }

    boolean isLive() {
        return mode != SessionMode.SESSION_MODE_PARTITIONED;
    }

    boolean isConnected() {
        return mode == SessionMode.SESSION_MODE_CONNECTED;
    }

    Renewal.@Nullable Builder createRenewal() {
        return isLive() ? Renewal.newBuilder().setEpoch(epoch) : null;
    }

    long getMergedPosition() {
        return window.getMergedPosition();
    }

    long getLedgerIndex() {
        return ledgerIndex;
    }

    ReportWindow getWindow() {
        return window;
    }

    UnmergedSums getSums() {
        return sums;
    }

    /** A sale's borrow replaces a prefetch of the same key. */
    void requestBorrow(long key, long quantity, boolean isPrefetch) {
        OpenBorrow earlier = openBorrowByKey.get(key);
        if (earlier == null || (earlier.request().getIsPrefetch() && !isPrefetch)) {
            Borrow request = Borrow.newBuilder()
                    .setKey(key)
                    .setQuantity(quantity)
                    .setIsPrefetch(isPrefetch)
                    .build();
            Recorder borrowTimesMs =
                    isConnected() ? observations.borrowTimesMs() : observations.recoveryBorrowTimesMs();
            openBorrowByKey.put(
                    key,
                    new OpenBorrow(request, getTimeMs(), isPrefetch ? observations.prefetchTimesMs() : borrowTimesMs));
            unsentBorrows.add(request);
            isDue = true;
        }
    }

    void finishBorrow(long key) {
        OpenBorrow borrow = openBorrowByKey.remove(key);
        if (borrow != null) {
            borrow.timesMs().recordValue(getTimeMs() - borrow.startTimeMs());
        }
    }

    void setCatalogSize(int value) {
        catalogSize = value;
    }

    boolean hasWaitingSale() {
        return !openBorrowByKey.isEmpty()
                && openBorrowByKey.values().stream()
                        .anyMatch(borrow -> !borrow.request().getIsPrefetch());
    }

    void markReleased() {
        hasUnreportedRelease = true;
    }

    void checkLease() {
        long ageMs = getLeaseAgeMs();
        if (isConnected()) {
            observations.leaseAgesMs().recordValue(ageMs);
        }
        if (isLive() && ageMs >= context.timeouts().leaseMs()) {
            loseLease();
        }
    }

    void enterPartitionedMode() {
        mode = SessionMode.SESSION_MODE_PARTITIONED;
        stagingTarget = NOT_STAGING;
        isDue = false;
        openBorrowByKey.clear();
        unsentBorrows.clear();
    }

    /** Returns the report that is due, if any. At a tick, it returns a probe if no report is possible. */
    Report.@Nullable Builder takeReport(long position, boolean isTick) {
        isDue |= isTick && isLive();
        if (isTick) {
            expireBorrows();
        }
        if (!isDue || !window.isOpen()) {
            return isTick ? createProbe() : null;
        }
        Report.Builder report =
                createProbe().setAppliedDirective(appliedDirective).setCatalogSize(catalogSize);
        sums.closeRange(position);
        sums.fillReport(report, window.getStagedFragment());
        isDue = isLive() && (report.hasFragment() || report.getEndPosition() < position);
        if (isLive() && !isDue) {
            report.setIsPartial(false)
                    .setIsUrgent((hasUnreportedRelease && awaitedDirectives.isReportDue(appliedDirective))
                            || hasWaitingSale())
                    .addAllBorrows(unsentBorrows);
            hasUnreportedRelease = false;
            awaitedDirectives.markReported(appliedDirective);
            unsentBorrows.clear();
        }
        return report;
    }

    void handleReply(Reply reply, long position, Consumer<Directive> directiveConsumer) {
        Acknowledgement acknowledgement = window.handleReply(reply);
        if (reply.hasRenewalTimeMs() || reply.hasReceipt()) {
            renewer.recordAnswer();
        }
        sums.discardRanges(window.getMergedPosition());
        ledgerIndex = Math.max(ledgerIndex, reply.getLedgerIndex());
        if (reply.getBulkMarker() != 0) {
            bulkMarker = reply.getBulkMarker();
        }
        if (acknowledgement == Acknowledgement.REWOUND && isLive()) {
            unsentBorrows.clear();
            openBorrowByKey.values().forEach(borrow -> unsentBorrows.add(borrow.request()));
            isDue = true;
        }
        if (acknowledgement != Acknowledgement.NONE && (!isLive() || reply.getEpoch() == epoch)) {
            renewer.renewByReport(shard, reply.getRenewalTimeMs());
        }
        if (isLive() && window.hasValidReceipt(reply, epoch)) {
            renewer.renewByReport(shard, reply.getReceipt().getSendTimeMs());
        }
        if (!isLive() && acknowledgement != Acknowledgement.NONE) {
            reconnectSession(reply, position);
        } else if (isLive() && reply.getEpoch() == epoch) {
            applyReply(reply, directiveConsumer);
        }
    }

    /** Records an unanswered borrow with the time until its timeout was detected. */
    private void expireBorrows() {
        for (OpenBorrow borrow : List.copyOf(openBorrowByKey.values())) {
            if (getTimeMs() - borrow.startTimeMs() >= context.timeouts().borrowTimeoutMs()) {
                finishBorrow(borrow.request().getKey());
            }
        }
    }

    private void applyReply(Reply reply, Consumer<Directive> directiveConsumer) {
        if (reply.getMode() == SessionMode.SESSION_MODE_PARTITIONED) {
            loseLease();
            return;
        }
        if (!isConnected()) {
            mode = reply.getMode();
        }
        for (Directive directive : reply.getDirectivesList()) {
            if (directive.getNumber() == appliedDirective + 1) {
                appliedDirective++;
                directiveConsumer.accept(directive);
            }
        }
        awaitedDirectives.handleReply(reply);
        isDue |= awaitedDirectives.isReportDue(appliedDirective);
    }

    private void reconnectSession(Reply reply, long position) {
        if (stagingTarget == NOT_STAGING) {
            stagingTarget = position;
        }
        if (stagingTarget - reply.getCursor() > MAX_UNSTAGED_EVENT_COUNT) {
            isDue = stagingTarget - window.getNextStartPosition() > MAX_UNSTAGED_EVENT_COUNT;
        } else if (getLeaseAgeMs() <= context.timeouts().leaseMs() / 2) {
            mode = SessionMode.SESSION_MODE_RECOVERY;
            epoch++;
            isDue = true;
        }
    }

    private void loseLease() {
        LongAdder lossCount = isConnected() ? observations.lostLeaseCount() : observations.lostRecoveryCount();
        lossCount.increment();
        // Thousands of lines would stall the driver.
        if (Long.bitCount(lossCount.sum()) == 1) {
            LOGGER.warn(
                    "{} lost its lease with shard {} as loss {} of this phase: {}",
                    context.id(),
                    shard,
                    lossCount,
                    renewer.describeLease(shard));
        }
        enterPartitionedMode();
    }

    private Report.Builder createProbe() {
        return Report.newBuilder()
                .setStore(context.id().group())
                .setShard(shard)
                .setFormatVersion(FormatVersion.CURRENT)
                .setEpoch(epoch)
                .setIsPartial(true)
                .setStartPosition(window.getNextStartPosition())
                .setEndPosition(window.getNextStartPosition())
                .setBulkMarker(bulkMarker)
                .setSendTimeMs(getTimeMs());
    }

    private long getLeaseAgeMs() {
        return getTimeMs() + context.timeouts().leaseMs() - leases.getExpiryTimeMs(shard);
    }

    private long getTimeMs() {
        return context.loop().getMonotonicTimeMs();
    }
}
