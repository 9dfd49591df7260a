package com.valmere.escrow.hub.session;

import com.valmere.escrow.hub.routing.CommandSubmitter;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.SessionEpoch;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the leader's monotonic clock into commands: a session expires, and later becomes reclaimable. Each command
 * names its epoch, so a late one does nothing. Confined to the node's event loop.
 */
final class SessionTimers {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionTimers.class);

    private final NodeContext context;
    private final CommandSubmitter submitter;
    private final SessionMetrics metrics;

    SessionTimers(NodeContext context, CommandSubmitter submitter, SessionMetrics metrics) {
        this.context = context;
        this.submitter = submitter;
        this.metrics = metrics;
    }

    /** Gives the store a whole session timeout from now. */
    static void grantGracePeriod(StoreLink link, long nowMs) {
        link.silenceTimerStartMs = nowMs;
        link.fenceWaitStartMs = nowMs;
        link.window.restartTimers(nowMs);
    }

    void checkSession(StoreLink link, SessionView session, long nowMs) {
        if (!link.isAwaitingFence(session) || session.getMode() == SessionMode.SESSION_MODE_PARTITIONED) {
            link.fenceWaitStartMs = nowMs;
        }
        if (link.hasSubmittedTimeout) {
            return;
        }
        if (session.getMode() == SessionMode.SESSION_MODE_PARTITIONED) {
            checkReclaimDelay(link, session, nowMs);
        } else if (link.hasSubmittedBulkReport || link.isDeferred) {
            // The store is waiting for this shard, and its acknowledgements are in that report.
            grantGracePeriod(link, nowMs);
        } else {
            checkSessionTimeout(link, session, nowMs);
        }
    }

    private void checkSessionTimeout(StoreLink link, SessionView session, long nowMs) {
        long silenceMs = nowMs - link.silenceTimerStartMs;
        long stallMs = Math.max(link.window.getStallMs(nowMs), nowMs - link.fenceWaitStartMs);
        if (Math.max(silenceMs, stallMs) >= context.timeouts().sessionTimeoutMs()) {
            LOGGER.info(
                    "Expiring epoch {} of store {}: no report for {} ms, no directive applied for {} ms",
                    session.getEpoch(),
                    link.store,
                    silenceMs,
                    stallMs);
            metrics.expiryCounter.accept(1);
            submitTimeout(link, LedgerCommand.newBuilder().setExpireSession(getSessionEpoch(session)));
        }
    }

    private void checkReclaimDelay(StoreLink link, SessionView session, long nowMs) {
        if (link.partitionedEpoch != session.getEpoch()) {
            link.partitionedEpoch = session.getEpoch();
            link.partitionedAtMs = nowMs;
        }
        if (!session.getIsReclaimable()
                && !session.getIsRetired()
                && nowMs - link.partitionedAtMs >= context.timeouts().reclaimDelayMs()) {
            submitTimeout(link, LedgerCommand.newBuilder().setAllowReclaim(getSessionEpoch(session)));
        }
    }

    private static SessionEpoch.Builder getSessionEpoch(SessionView session) {
        return SessionEpoch.newBuilder().setStore(session.getStore()).setEpoch(session.getEpoch());
    }

    private void submitTimeout(StoreLink link, LedgerCommand.Builder command) {
        link.hasSubmittedTimeout = true;
        Runnable finish = () -> link.hasSubmittedTimeout = false;
        Futures.runAfter(context.loop(), submitter.submit(command.build()), _ -> finish.run(), finish);
    }
}
