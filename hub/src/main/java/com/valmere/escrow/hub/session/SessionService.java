package com.valmere.escrow.hub.session;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.routing.CommandSubmitter;
import com.valmere.escrow.hub.routing.StoreContacts;
import com.valmere.escrow.hub.session.StoreLink.ReceivedReport;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LinkList;
import com.valmere.escrow.hub.wire.ReportBatch;
import com.valmere.escrow.hub.wire.RoutedReport;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shard leader's end of every store's session. It keeps only soft state, which it discards whenever leadership
 * changes: a new leader therefore gives every store a whole session timeout and a whole reclaim delay. Confined to the
 * node's event loop.
 */
public final class SessionService implements StoreContacts {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionService.class);
    private static final long SWEEP_INTERVAL_MS = 200;

    /** A larger chain takes several sweeps, which only delays its timeouts. */
    private static final int MAX_STORES_PER_SWEEP = 4_096;

    /** A sweep that is this late means that the leader itself was stalled, and may not have read the reports yet. */
    private static final long MAX_SWEEP_GAP_MS = 1_500;

    private final NodeContext context;
    private final Ledger ledger;
    private final Replica<?> replica;
    private final CommandSubmitter submitter;
    private final ReplySender replySender;
    private final ReportQueue reportQueue;
    private final SessionTimers timers;
    private final DirectiveRelay relay;
    private final PushPacer pushPacer;
    private final RenewalPermits permits;
    private final Int2ObjectOpenHashMap<StoreLink> links = new Int2ObjectOpenHashMap<>();
    private IntIterator unsweptStores = IntIterators.EMPTY_ITERATOR;
    private long lastSweepAtMs;
    private boolean hasSubmittedTick;

    /** @param backedUpIndex returns the value of {@code Reply.backed_up_index} */
    public SessionService(
            NodeContext context,
            Ledger ledger,
            Replica<?> replica,
            CommandSubmitter submitter,
            LongSupplier backedUpIndex) {
        this.context = context;
        this.ledger = ledger;
        this.replica = replica;
        this.submitter = submitter;
        SessionMetrics metrics = new SessionMetrics(context.metrics());
        this.replySender = new ReplySender(context, ledger, backedUpIndex, metrics);
        this.reportQueue = new ReportQueue(context.loop(), ledger, replica, submitter, replySender, metrics);
        this.relay = new DirectiveRelay(context, ledger);
        this.pushPacer = new PushPacer(context.loop(), this::pushUpdate);
        this.timers = new SessionTimers(context, submitter, metrics);

        this.permits = new RenewalPermits(ledger, context.timeouts());
        context.network().subscribe(Channel.SHARD_REPORT, this::handleReports);
        context.network().subscribe(Channel.SHARD_BULK_REPORT, this::handleReports);
        replica.addLeadershipListener(this::discardSoftState);
        submitter.addCommitListener(this::pushUpdates);
        ledger.setUrgentDirectiveListener(this::handleUrgentDirective);
        context.loop().scheduleRepeatedly(SWEEP_INTERVAL_MS, this::sweepSessions);
        context.loop().scheduleRepeatedly(Ledger.TICK_INTERVAL_MS, this::submitTickIfNeeded);
        context.loop().scheduleRepeatedly(DirectiveRelay.ANNOUNCEMENT_INTERVAL_MS, this::announceStoreLeaders);
    }

    /** Returns what this leader has heard from each store, in store order. */
    public LinkList.Builder listLinks() {
        long nowMs = context.loop().getMonotonicTimeMs();
        LinkList.Builder list = LinkList.newBuilder();
        for (int store : ledger.getStores()) {
            list.addLinks(getLink(store).createView(requireNonNull(ledger.getSession(store)), nowMs));
        }
        return list;
    }

    public RenewalPermits getRenewalPermits() {
        return permits;
    }

    public boolean hasBulkDirectivesInTransit() {
        return links.values().stream().anyMatch(link -> link.window.isNewestBatchInTransit());
    }

    private void discardSoftState() {
        links.clear();
        unsweptStores = IntIterators.EMPTY_ITERATOR;
        replySender.discardLinks();
        permits.revokeAllPermits();
        if (replica.isLeader()) {
            // The leases have aged during the election, and the stores' repeated reports may delay the first sweep.
            for (int store : ledger.getStores()) {
                permits.updatePermit(getLink(store), requireNonNull(ledger.getSession(store)));
            }
        }
    }

    private StoreLink getLink(int store) {
        return links.computeIfAbsent(
                store,
                _ -> new StoreLink(
                        store, replySender.createWindow(), context.loop().getMonotonicTimeMs()));
    }

    /**
     * Returns whether the supplier charges of {@code store} must wait for the end of its recovery. A store releases a
     * charge at once until its lease lapses, so a backlog can contain one. A new leader awaits a live session's next report.
     */
    @Override
    public boolean defersCharges(int store) {
        SessionView session = ledger.getSession(store);
        if (session == null || session.getIsRetiring()) {
            return false;
        }
        StoreLink link = links.get(store);
        if (session.getDefersCharges()) {
            return true;
        }
        return (link == null || link.defersCharges == null)
                ? session.getMode() != SessionMode.SESSION_MODE_PARTITIONED
                : link.defersCharges;
    }

    @Override
    public boolean hasReported(int store) {
        StoreLink link = links.get(store);
        return link != null && link.hasMergedReport();
    }

    private void handleReports(NodeId gateway, ByteString payload) throws InvalidProtocolBufferException {
        if (!replica.isLeader()) {
            return;
        }
        long nowMs = context.loop().getMonotonicTimeMs();
        for (RoutedReport routed : ReportBatch.parseFrom(payload).getReportsList()) {
            handleReport(new ReceivedReport(new Route(gateway, routed.getReplica()), routed.getReport(), nowMs));
        }
    }

    private void handleReport(ReceivedReport received) {
        Report report = received.report();
        SessionView session = ledger.getSession(report.getStore());
        if (session == null) {
            return;
        }
        StoreLink link = getLink(report.getStore());
        if (report.getIncarnation() < ledger.getIncarnation() || !hasSupportedVersion(report)) {
            replySender.refuseReport(link, received);
            return;
        }
        // An old copy's probes must not keep alive the session of the branch that it replaced.
        if (report.getEpoch() >= session.getEpoch()
                && !report.hasDivergence()
                && report.getIncarnation() == ledger.getIncarnation()) {
            logUndetectedLapse(link, session, received);
            link.recordContact(received, context.timeouts().borrowTimeoutMs());
        }
        relayThroughFollower(link);
        reportQueue.addReport(link, received);
        permits.updatePermit(link, session);
    }

    /** Logs the first report of an epoch whose predecessor this shard has not expired. */
    private static void logUndetectedLapse(StoreLink link, SessionView session, ReceivedReport received) {
        if (received.report().getEpoch() > Math.max(session.getEpoch(), link.getRouteEpoch())
                && session.getMode() != SessionMode.SESSION_MODE_PARTITIONED) {
            Route oldRoute = link.getRoute();
            LOGGER.info(
                    "Store {} has ended its lease of epoch {} in mode {}; its gateway was {}, and is {}",
                    link.store,
                    session.getEpoch(),
                    session.getMode(),
                    oldRoute == null ? null : oldRoute.gateway(),
                    received.route().gateway());
        }
    }

    /** A new store probes without a version, and takes that of the first answer. An older one upgrades when it has heard every shard. */
    private static boolean hasSupportedVersion(Report report) {
        return report.getFormatVersion() >= FormatVersion.V3
                || (report.getEpoch() == 0
                        && report.getIsPartial()
                        && report.getEndPosition() == report.getStartPosition());
    }

    private void relayThroughFollower(StoreLink link) {
        Route route = link.getFollowerRoute();
        if (route != null) {
            context.loop().execute(() -> relay.sendDirectives(link.store, route));
        }
    }

    private void handleUrgentDirective(int store) {
        if (replica.isLeader()) {
            StoreLink link = getLink(store);
            link.markBorrowing(
                    context.loop().getMonotonicTimeMs() + context.timeouts().borrowTimeoutMs());
            relayThroughFollower(link);
            Route route = link.getRoute();
            if (route != null && route.gateway().replica() == context.id().replica()) {
                return;
            }
        }
        if (replica.isReady()) {
            relay.relayDirectives(store);
        }
    }

    private void announceStoreLeaders() {
        if (replica.isLeader()) {
            relay.announceStoreLeaders(links.values());
        }
    }

    private void pushUpdates() {
        if (replica.isLeader()) {
            for (int store : ledger.drainUpdatedStores()) {
                if (getLink(store).isBorrowing(context.loop().getMonotonicTimeMs())) {
                    pushUpdate(store);
                } else {
                    pushPacer.requestPush(store);
                }
            }
        }
    }

    private void pushUpdate(int store) {
        // The ledger may have been reset while the push waited.
        if (replica.isLeader() && ledger.getSession(store) != null) {
            replySender.pushUpdate(getLink(store));
        }
    }

    private void sweepSessions() {
        long nowMs = context.loop().getMonotonicTimeMs();
        boolean wasStalled = nowMs - lastSweepAtMs > MAX_SWEEP_GAP_MS;
        lastSweepAtMs = nowMs;
        if (!replica.isLeader()) {
            return;
        }
        if (wasStalled) {
            links.values().forEach(link -> SessionTimers.grantGracePeriod(link, nowMs));
        }
        if (!unsweptStores.hasNext()) {
            unsweptStores = IntIterators.wrap(ledger.getStores());
        }
        for (int count = 0; count < MAX_STORES_PER_SWEEP && unsweptStores.hasNext(); count++) {
            int store = unsweptStores.nextInt();
            StoreLink link = getLink(store);
            SessionView session = requireNonNull(ledger.getSession(store));
            link.window.update(session, nowMs);

            timers.checkSession(link, session, nowMs);
            permits.updatePermit(link, session);
            replySender.resendIfOverdue(link, nowMs);
        }
    }

    private void submitTickIfNeeded() {
        // An idle shard needs a command to record its upgrade, for which the stores wait.
        boolean isUpgradeDue = ledger.getFormatVersion() != FormatVersion.NONE
                && submitter.getFormatVersion() > ledger.getFormatVersion();
        if (replica.isLeader() && !hasSubmittedTick && (ledger.needsTick() || isUpgradeDue)) {
            hasSubmittedTick = true;
            LedgerCommand tick = LedgerCommand.newBuilder()
                    .setTick(Tick.getDefaultInstance())
                    .build();
            Runnable finish = () -> hasSubmittedTick = false;
            Futures.runAfter(context.loop(), submitter.submit(tick), _ -> finish.run(), finish);
        }
    }
}
