package com.valmere.escrow.hub.session;

import static java.util.Objects.requireNonNull;

import com.valmere.escrow.hub.gateway.ReportBatcher;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.routing.CommandCosts;
import com.valmere.escrow.hub.routing.CommandSubmitter;
import com.valmere.escrow.hub.routing.MergePriority;
import com.valmere.escrow.hub.session.StoreLink.ReceivedReport;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each store's reports through the Raft log in arrival order, and has them answered. A store has at most one bulk
 * report in the {@link CommandSubmitter}, so its queue serves the stores round-robin. Its later reports wait behind
 * that one, and get a receipt that renews the lease. A dropped report is repeated by its store.
 * Confined to the node's event loop.
 */
final class ReportQueue {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReportQueue.class);

    static final int MAX_REPORT_COUNT_PER_STORE = 8;
    private static final int MAX_WAITING_COST = 4_000_000;
    private static final int MAX_RENEWAL_COUNT = 100_000;

    private record Renewal(StoreLink link, ReceivedReport received, boolean isWaiting) {}

    private final EventLoop loop;
    private final Ledger ledger;
    private final Replica<?> replica;
    private final CommandSubmitter submitter;
    private final ReplySender replySender;
    private final SessionMetrics metrics;
    private final Deque<StoreLink> deferredLinks = new ArrayDeque<>();
    private List<Renewal> unconfirmedRenewals = new ArrayList<>();
    private boolean isConfirmingLeadership;
    private int waitingCost;

    ReportQueue(
            EventLoop loop,
            Ledger ledger,
            Replica<?> replica,
            CommandSubmitter submitter,
            ReplySender replySender,
            SessionMetrics metrics) {
        this.loop = loop;
        this.ledger = ledger;
        this.replica = replica;
        this.submitter = submitter;
        this.replySender = replySender;
        this.metrics = metrics;
    }

    void addReport(StoreLink link, ReceivedReport received) {
        if (isRedundantHedge(link, received.report())) {
            return;
        }
        removeSupersededReports(link, received.report());
        int cost = CommandCosts.getCost(received.report());
        boolean mustWait = link.hasSubmittedBulkReport || link.isDeferred;
        if (mustWait) {
            addRenewal(new Renewal(link, received, true));
        }
        if (link.submittedReportCount + link.waitingReports.size() >= MAX_REPORT_COUNT_PER_STORE
                || (mustWait && cost > MAX_WAITING_COST - waitingCost)) {
            metrics.droppedReportCounter.accept(1);
            return;
        }
        link.waitingReports.add(received);
        link.lastSendTimeMs = received.report().getSendTimeMs();
        waitingCost += cost;
        if (!shouldDefer(link)) {
            processWaitingReports(link);
        } else if (!link.isDeferred) {
            link.isDeferred = true;
            deferredLinks.add(link);
        }
    }

    /** An overloaded shard queues routine reports here, where borrows and renewals can overtake them, and not in its log. */
    private boolean shouldDefer(StoreLink link) {
        return (!deferredLinks.isEmpty() || !submitter.hasDeferrableCapacity())
                && link.waitingReports.stream().map(ReceivedReport::report).allMatch(ReportQueue::isDeferrable)
                && needsCommand(link, link.waitingReports.element().report());
    }

    private static boolean isDeferrable(Report report) {
        return report.getIsPartial()
                ? report.getStartPosition() == report.getEndPosition() && !report.hasReset()
                : ReportBatcher.isRoutine(report) && report.getBorrowsCount() == 0;
    }

    private void resumeDeferredLinks() {
        while (!deferredLinks.isEmpty() && submitter.hasDeferrableCapacity()) {
            StoreLink link = deferredLinks.remove();
            link.isDeferred = false;
            processWaitingReports(link);
        }
    }

    /** The ledger can validate a report only after it has applied the store's earlier ones. */
    private boolean needsCommand(StoreLink link, Report report) {
        return link.submittedReportCount > 0 || ledger.changesState(report);
    }

    /** If the original is late because this shard is slow, its copies would only fill the store's queue. */
    private static boolean isRedundantHedge(StoreLink link, Report report) {
        return report.getIsHedge() && link.submittedReportCount > 0 && report.getSendTimeMs() <= link.lastSendTimeMs;
    }

    /** A store that gets no reply repeats its report, over the same range or a longer one. */
    private void removeSupersededReports(StoreLink link, Report newer) {
        while (!link.waitingReports.isEmpty()
                && isSuperseded(link.waitingReports.getLast().report(), newer)) {
            waitingCost -= CommandCosts.getCost(link.waitingReports.removeLast().report());
        }
    }

    private static boolean isSuperseded(Report older, Report newer) {
        return older.getBorrowsCount() == 0
                && (!older.hasReset() || newer.hasReset())
                && newer.getEpoch() >= older.getEpoch()
                && newer.getStartPosition() <= older.getStartPosition()
                && newer.getEndPosition() >= older.getEndPosition();
    }

    private void processWaitingReports(StoreLink link) {
        while (!link.hasSubmittedBulkReport && !link.waitingReports.isEmpty()) {
            ReceivedReport received = link.waitingReports.remove();
            waitingCost -= CommandCosts.getCost(received.report());
            if (needsCommand(link, received.report())) {
                submitReport(link, received);
            } else {
                metrics.renewalCounter.accept(1);
                addRenewal(new Renewal(link, received, false));
            }
        }
    }

    private void addRenewal(Renewal renewal) {
        if (unconfirmedRenewals.size() < MAX_RENEWAL_COUNT) {
            unconfirmedRenewals.add(renewal);
            confirmRenewals();
        }
    }

    private void submitReport(StoreLink link, ReceivedReport received) {
        SessionView session = requireNonNull(ledger.getSession(link.store));
        int stagedCost = received.report().getIsPartial() ? 0 : session.getStagedEntryCount();
        boolean hasBacklog = CommandCosts.isBulk(CommandCosts.getCost(received.report()) + stagedCost);
        int fenceCost = CommandCosts.getFenceCost(received.report(), session, ledger.getItemCount());
        // A fragment of a reset visits every item, even if it has no key.
        int resetCost = received.report().hasReset() ? 1 + ledger.getItemCount() : 0;
        boolean isBulk = hasBacklog || fenceCost > 0 || resetCost > 0;
        boolean isShort = !hasBacklog || link.acceptsDirectives(session);
        link.submittedReportCount++;
        link.hasSubmittedBulkReport = isBulk;
        Runnable releaseSlot = () -> {
            link.submittedReportCount--;
            resumeDeferredLinks();
            if (isBulk) {
                link.hasSubmittedBulkReport = false;
                processWaitingReports(link);
            }
        };
        LedgerCommand command =
                LedgerCommand.newBuilder().setMergeReport(received.report()).build();
        Futures.runAfter(
                loop,
                isBulk
                        ? submitter.submitBulk(
                                command, stagedCost + fenceCost + resetCost, () -> getPriority(link, isShort))
                        : submitSmallReport(link, command),
                result -> {
                    if (result.getStatus() == CommandResult.Status.STATUS_CONFLICT) {
                        LOGGER.warn("Ignored a report of store {}: {}", link.store, result.getDetail());
                    } else {
                        metrics.committedReportCounter.accept(1);
                        replySender.answerReport(link, received);
                    }
                    releaseSlot.run();
                },
                () -> {
                    metrics.droppedReportCounter.accept(1);
                    releaseSlot.run();
                });
    }

    private CompletableFuture<CommandResult> submitSmallReport(StoreLink link, LedgerCommand command) {
        return isAwaited(link, command.getMergeReport())
                ? submitter.submit(command)
                : submitter.submitDeferrable(command);
    }

    private MergePriority getPriority(StoreLink link, boolean isShort) {
        if (isShort) {
            return MergePriority.SHORT_REPORT;
        }
        return link.isBorrowing(loop.getMonotonicTimeMs()) ? MergePriority.WAITING_SALE : MergePriority.NORMAL;
    }

    /** Returns whether a till may be waiting for the merge of {@code report}. */
    private boolean isAwaited(StoreLink link, Report report) {
        return report.getIntentsCount() > 0
                || ReportBatcher.hasWaitingSale(report)
                || (report.getIsUrgent() && link.isBorrowing(loop.getMonotonicTimeMs()));
    }

    /** A deposed leader must not renew a lease. One read barrier rules that out for all renewals that preceded it. */
    private void confirmRenewals() {
        if (isConfirmingLeadership || unconfirmedRenewals.isEmpty()) {
            return;
        }
        List<Renewal> renewals = unconfirmedRenewals;
        unconfirmedRenewals = new ArrayList<>();
        isConfirmingLeadership = true;
        Runnable confirmNextRenewals = () -> {
            isConfirmingLeadership = false;
            confirmRenewals();
        };
        Futures.runAfter(
                loop,
                replica.awaitReadBarrier(),
                _ -> {
                    // A follower's barrier succeeds too, but the new leader has not heard from these stores.
                    if (replica.isLeader()) {
                        renewals.forEach(this::renewLease);
                    }
                    confirmNextRenewals.run();
                },
                confirmNextRenewals);
    }

    private void renewLease(Renewal renewal) {
        if (renewal.isWaiting()) {
            replySender.sendReceipt(renewal.link(), renewal.received());
        } else {
            replySender.answerReport(renewal.link(), renewal.received());
        }
    }
}
