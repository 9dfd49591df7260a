package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.Renewal;
import com.valmere.escrow.protocol.wire.RenewalBatch;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.store.history.UploadCursor;
import com.valmere.escrow.store.link.ReportWindow.Acknowledgement;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.IncarnationChange;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.ModeChange;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's end of the escrow sessions. It turns replies and lapsed leases into the commands that move each {@link
 * Session} through its modes. Soft state, for one term of leadership, confined to the event loop.
 */
public final class HubLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(HubLink.class);

    private final class ShardLink implements DirectiveFeed.Listener, SessionResetter.Listener {
        final int shard;
        final Session session;
        final DirectiveFeed directives;
        final SessionResetter resetter;

        @Nullable
        Mode pendingMode;

        /** The last epoch in which the shard said that the claims are closed and the fence's directives applied. */
        long settledEpoch;

        boolean defersSettlement;
        boolean isMemoryLow;

        ShardLink(int shard) {
            this.shard = shard;
            this.session = state.getSession(shard);
            this.directives = new DirectiveFeed(context.id().group(), shard, state, committer, bulkBatches, this);
            this.resetter = new SessionResetter(context, state, committer, reporter, shard, this);
        }

        @Override
        public void onIncarnationFound(IncarnationChange change) {
            reconnector.requireReply(shard);
            reporter.restartStream(shard, change.getIncarnation(), change.getMergedPosition());
            archive.adoptIncarnation(shard, change.getIncarnation());
            progress.clearAllowanceIndexes(shard);
        }

        @Override
        public void onIncarnationAdopted() {
            handleModeChange(this);
            reporter.sendProbe(shard);
        }

        @Override
        public boolean hasWaitingSale() {
            return getBorrows().hasBorrowInFlight(shard);
        }

        @Override
        public void onBatchSubmitted(List<Directive> batch) {
            getBorrows().anticipateGrants(shard, batch);
        }

        @Override
        public void onBatchApplied(List<Directive> batch, Result.Applied result) {
            getBorrows().handleDirectives(shard, batch);
            result.decidedIntents().forEach(decisionListener);
            reporter.acknowledgeDirectives(shard, batch);
        }
    }

    private final class RenewalOwner implements LeaseRenewer.Owner {
        @Override
        public Renewal.@Nullable Builder createRenewal(int shard) {
            Session session = state.getSession(shard);
            return mayBePartitioned(shard)
                    ? null
                    : Renewal.newBuilder().setEpoch(session.getEpoch()).setIncarnation(session.getIncarnation());
        }

        @Override
        public boolean isConnected() {
            return state.getMode() == Mode.CONNECTED;
        }
    }

    private final NodeContext context;
    private final StoreState state;
    private final Committer committer;
    private final Leases leases;
    private final LeaseRenewer renewer;
    private final CursorVerifier cursorVerifier;
    private final ArchiveCursor archive;
    private final Reporter reporter;
    private final ProgressRecorder progress;
    private final BalanceReader balances;
    private final GiftCardReleaser giftCardReleaser;
    private final Suspensions suspensions;
    private final Reconnector reconnector;
    private final Consumer<LogRecord> decisionListener;
    private final Runnable leaseListener;
    private final TaskQueue bulkBatches = new TaskQueue(1);
    private final List<ShardLink> links;
    private final EventLoop.Timer tickTimer;
    private long homeReplyCount;
    private boolean isCutOff;

    /**
     * @param decisionListener gets the outcome of each decided intent
     * @param leaseListener runs when the followers should learn the leases
     */
    public HubLink(
            NodeContext context,
            StoreState state,
            Committer committer,
            LinkResources resources,
            Consumer<LogRecord> decisionListener,
            Runnable leaseListener) {
        this.context = context;
        this.state = state;
        this.committer = committer;
        this.leases = resources.leases();
        this.cursorVerifier = new CursorVerifier(state, committer);
        this.archive = new ArchiveCursor(
                state,
                Keys.getHomeShard(context.id().group(), context.shardCount()),
                cursorVerifier,
                this::handleArchived);
        this.reporter = new Reporter(context, state, committer, resources, archive);
        this.progress = new ProgressRecorder(
                context.loop(), state, committer, reporter, archive, resources.allowances()::getLedgerIndex);
        this.balances = new BalanceReader(context, state, reporter, resources);
        this.giftCardReleaser = resources.giftCardReleaser();
        this.suspensions = new Suspensions(context, state, leases, reporter);
        this.reconnector = new Reconnector(context, state, committer, reporter, resources, suspensions);
        this.decisionListener = decisionListener;
        this.leaseListener = leaseListener;
        this.links = IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(ShardLink::new)
                .toList();
        this.renewer = new LeaseRenewer(context, leases, resources.gateways(), new RenewalOwner());
        this.tickTimer = context.loop().scheduleRepeatedly(context.timeouts().reportIntervalMs(), this::handleTick);
        context.loop().execute(this::handleTick);
    }

    public Borrows getBorrows() {
        return reporter.getBorrows();
    }

    /** Returns how many replies of the store's home shard this leader has received. */
    public long getHomeReplyCount() {
        return homeReplyCount;
    }

    public UploadCursor getUploadCursor() {
        return archive;
    }

    public BalanceReader getBalances() {
        return balances;
    }

    /** Returns the store's mode. It is partitioned from the moment that a lease lapses, even if that cannot commit. */
    public Mode getMode() {
        expireLeases();
        long nowMs = context.loop().getMonotonicTimeMs();
        return links.stream().anyMatch(link -> link.pendingMode == Mode.PARTITIONED || isLeaseLapsed(link, nowMs))
                ? Mode.PARTITIONED
                : state.getMode();
    }

    /** Returns whether a command that is submitted now may find the session partitioned. */
    public boolean mayBePartitioned(int shard) {
        ShardLink link = links.get(shard - 1);
        return !link.session.isLive() || link.pendingMode == Mode.PARTITIONED;
    }

    /** Returns whether the store is connected, and a shard has little memory left for it. */
    public boolean isHubMemoryLow() {
        return state.getMode() == Mode.CONNECTED && links.stream().anyMatch(link -> link.isMemoryLow);
    }

    /** Returns whether the session is in recovery and may yet receive the items that it missed. */
    public boolean isCatchingUp(int shard) {
        ShardLink link = links.get(shard - 1);
        return link.session.getMode() == Mode.RECOVERY && link.settledEpoch != link.session.getEpoch();
    }

    /** Returns the position that {@code shard} has merged, as far as this leader knows. */
    public long getMergedPosition(int shard) {
        return reporter.getWindow(shard).getMergedPosition();
    }

    /** Returns the number of events that some shard has not merged, as far as this leader knows. */
    public long getUnmergedEventCount() {
        return links.stream()
                .mapToLong(link -> state.getLog().getPosition()
                        - reporter.getWindow(link.shard).getMergedPosition())
                .reduce(0, Math::max);
    }

    /** Submits the partition of each session whose lease has lapsed. It precedes any command submitted afterwards. */
    public void expireLeases() {
        long nowMs = context.loop().getMonotonicTimeMs();
        for (ShardLink link : links) {
            if (isLeaseLapsed(link, nowMs)) {
                endLease(link, LeaseLoss.LAPSED);
            }
        }
    }

    /**
     * Ends the lease for {@code key}, whose borrow has timed out, if no shard has answered through any hub meanwhile. The
     * sale's last attempt may then spend the whole slice. One silent shard is not enough: it may only be electing a leader
     * or overloaded, and a new epoch from every borrowing store would add to that load.
     */
    public void endLeaseIfCutOff(long key) {
        ShardLink link = links.get(state.getShard(key) - 1);
        if (link.session.isLive()
                && renewer.getSilenceMs() >= context.timeouts().borrowTimeoutMs()) {
            isCutOff = true;
            endLease(link, LeaseLoss.CUT_OFF);
        }
    }

    /** Returns whether {@link #endLeaseIfCutOff} has ended a lease, and no shard has answered since. */
    public boolean isCutOff() {
        return isCutOff;
    }

    /**
     * Ends the lease with {@code shard} at a store that is partitioned from another one, so that the next attempt may spend whole
     * slices. The shard gets that spending in a new epoch, which opens the claims for it.
     */
    public void suspendSession(int shard) {
        ShardLink link = links.get(shard - 1);
        if (!mayBePartitioned(shard)) {
            reconnector.addSuspension(shard);
            endLease(link, LeaseLoss.SUSPENDED);
        }
    }

    /** Begins the next epoch of a suspended session, for a sale that has to borrow, without waiting for a reply. */
    public void resumeSession(int shard) {
        if (reconnector.resumeOnCurrentLease(shard)) {
            changeMode(links.get(shard - 1), Mode.RECOVERY);
        }
    }

    /** Returns the shards that still answer, and whose sessions {@link #suspendSession} has ended. */
    public List<Integer> listSuspendedShards() {
        return isCutOff ? List.of() : suspensions.listReachableShards();
    }

    /** Borrows ahead of a sale. The borrow times out like a sale's, so that the sale need not detect a cut itself. */
    public void prefetchKey(long key, long quantity) {
        if (getBorrows().prefetchKey(key, quantity)) {
            BorrowTimer.startTimer(context.loop(), context.timeouts().borrowTimeoutMs(), () -> endLeaseIfCutOff(key));
        }
    }

    public void requestReport(int shard) {
        if (state.getSession(shard).isLive()) {
            reporter.requestReport(shard);
        }
    }

    public void handleMessage(NodeId gateway, HubMessage message) {
        for (Reply reply : message.getRepliesList()) {
            if (reply.getStore() == context.id().group()
                    && reply.getShard() >= 1
                    && reply.getShard() <= links.size()
                    && committer.negotiateVersion(reply)) {
                if (reply.getShard() == Keys.getHomeShard(reply.getStore(), links.size())) {
                    homeReplyCount++;
                }
                handleReply(gateway, links.get(reply.getShard() - 1), reply);
            }
        }
    }

    public void handleRenewals(RenewalBatch grants) {
        if (renewer.handleGrants(grants)) {
            isCutOff = false;
            leaseListener.run();
        }
    }

    public void stop() {
        renewer.stop();
        tickTimer.cancel();
    }

    private boolean isLeaseLapsed(ShardLink link, long nowMs) {
        return link.session.isLive() && leases.isLapsed(link.shard, nowMs);
    }

    private void handleArchived() {
        links.forEach(this::finishRecoveryIfDone);
    }

    private void handleTick() {
        if (!committer.isStopped()) {
            expireLeases();
            reporter.sendDueReports();
            progress.recordProgressIfDue();
            giftCardReleaser.releaseIdleSlices(state, committer::submitCommand);
            leaseListener.run();
        }
    }

    private void handleReply(NodeId gateway, ShardLink link, Reply reply) {
        if (!link.resetter.admitReply(reply) || !cursorVerifier.verifyCursor(reply)) {
            return;
        }
        link.isMemoryLow = reply.getIsMemoryLow();
        link.directives.commitBalanceBlocks(reply, state);
        archive.handleVerifiedReply(reply);
        progress.recordRepositoryChange(reply);
        boolean isFirstAnswer = !reporter.getWindow(link.shard).isCursorKnown();
        boolean isAnswer = reporter.handleReply(gateway, reply) != Acknowledgement.NONE;
        long roundTripMs = context.loop().getMonotonicTimeMs() - reply.getRenewalTimeMs();
        if (isAnswer) {
            reporter.getWindow(link.shard).recordRoundTrip(roundTripMs);
        }
        if (reply.hasRenewalTimeMs() || reply.hasReceipt()) {
            isCutOff = false;
            renewer.recordAnswer();
        }
        long leaseExpiryTimeMs = reply.getRenewalTimeMs() + context.timeouts().leaseMs();
        balances.handleProgress(link.shard);
        if (!link.session.isLive()) {
            reconnector.addRestartPointPage(gateway, reply);
            if (isAnswer
                    && leaseExpiryTimeMs > context.loop().getMonotonicTimeMs()
                    && reconnector.acquireLease(gateway, reply, leaseExpiryTimeMs, link.resetter)) {
                renewer.renewByReport(link.shard, reply.getRenewalTimeMs());
                leaseListener.run();
                changeMode(link, Mode.RECOVERY);
            }
            return;
        }
        if (reporter.getWindow(link.shard).hasValidReceipt(reply, link.session.getEpoch())) {
            renewer.renewByReport(link.shard, reply.getReceipt().getSendTimeMs());
        }
        if (isAnswer && isFirstAnswer) {
            reporter.requestReport(link.shard);
        }
        if (reply.getEpoch() != link.session.getEpoch()) {
            return;
        }
        if (reply.getMode() == SessionMode.SESSION_MODE_PARTITIONED) {
            endLease(link, LeaseLoss.EXPIRED);
            return;
        }
        if (isAnswer) {
            renewer.renewByReport(link.shard, reply.getRenewalTimeMs());
            if (roundTripMs >= context.timeouts().reportIntervalMs()) {
                // The renewal has missed one tick's notice. On such a link, a successor needs the whole remaining
                // lease.
                leaseListener.run();
            }
        }
        link.directives.addDirectives(reply);
        reconnector.endTurn(link.shard);
        if (reply.getMode() == SessionMode.SESSION_MODE_CONNECTED) {
            link.settledEpoch = reply.getEpoch();
            link.defersSettlement = reply.getDefersSettlement();
            finishRecoveryIfDone(link);
        }
    }

    private void finishRecoveryIfDone(ShardLink link) {
        Session session = link.session;
        if (session.getMode() == Mode.RECOVERY
                && link.settledEpoch == session.getEpoch()
                && archive.getArchivedPosition()
                        >= Math.min(session.getEpochStartPosition(), reporter.getReportablePosition())) {
            changeMode(link, Mode.CONNECTED);
        }
    }

    private void endLease(ShardLink link, LeaseLoss cause) {
        if (link.pendingMode != Mode.PARTITIONED) {
            LOGGER.info(
                    "lost the lease with shard {} in epoch {} and mode {}: {}; {}",
                    link.shard,
                    link.session.getEpoch(),
                    link.session.getMode().getApiName(),
                    cause.getLabel(),
                    renewer.describeLease(link.shard));
            changeMode(link, Mode.PARTITIONED);
        }
    }

    private void changeMode(ShardLink link, Mode target) {
        if (link.pendingMode == target || link.pendingMode == Mode.PARTITIONED) {
            return;
        }
        if (target == Mode.PARTITIONED) {
            progress.flushSpending();
        }
        link.pendingMode = target;
        ModeChange.Builder change = ModeChange.newBuilder()
                .setShard(link.shard)
                .setEpoch(link.session.getEpoch())
                .setTarget(ModeCodec.encodeMode(target))
                .setDefersSettlement(link.defersSettlement);
        committer.submitCommand(StoreCommand.newBuilder().setModeChange(change)).whenComplete((_, failure) -> {
            if (link.pendingMode == target) {
                link.pendingMode = null;
            }
            if (failure == null && !committer.isStopped()) {
                handleModeChange(link);
            }
        });
    }

    private void handleModeChange(ShardLink link) {
        Mode mode = link.session.getMode();
        LOGGER.info(
                "the session with shard {} is {} in epoch {}", link.shard, mode.getApiName(), link.session.getEpoch());
        reconnector.clearAttempt(link.shard);
        switch (mode) {
            case PARTITIONED -> reporter.getBorrows().abandonBorrows(link.shard);
            case RECOVERY -> reporter.requestReport(link.shard);
            // The end of recovery releases the queued supplier charges.
            case CONNECTED -> requestReport(Keys.getHomeShard(context.id().group(), links.size()));
        }
    }
}
