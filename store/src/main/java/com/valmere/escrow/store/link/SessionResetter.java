package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Reset;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.IncarnationChange;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one shard through its restores. The store adopts the shard's new incarnation, which partitions the session, and then
 * sends its {@link Reset} a fragment at a time. It sells throughout. Soft state, for one term of leadership, confined to the
 * event loop.
 */
final class SessionResetter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionResetter.class);

    private static final long BUILD_RETRY_DELAY_MS = 10_000;
    private static final long ERROR_INTERVAL_MS = 60_000;

    /** The rest of the link to the shard. */
    interface Listener {
        /** Runs before the change is submitted, so that no later command holds what the lost incarnation acknowledged. */
        void onIncarnationFound(IncarnationChange change);

        void onIncarnationAdopted();
    }

    private final NodeContext context;
    private final StoreState state;
    private final Committer committer;
    private final Reporter reporter;
    private final int shard;
    private final Session session;
    private final Listener listener;

    /** The highest incarnation that a reply has named. */
    private long incarnation;

    /** The highest index that the shard has called backed up, in the last incarnation whose reset has ended. */
    private long backedUpIndex;

    private long backedUpIncarnation;
    private List<Reset> fragments = List.of();
    private boolean isAdopting;
    private boolean isBuilding;
    private long nextBuildTimeMs = Long.MIN_VALUE;
    private long lastSendTimeMs = Long.MIN_VALUE;
    private long nextErrorTimeMs = Long.MIN_VALUE;

    SessionResetter(
            NodeContext context,
            StoreState state,
            Committer committer,
            Reporter reporter,
            int shard,
            Listener listener) {
        this.context = context;
        this.state = state;
        this.committer = committer;
        this.reporter = reporter;
        this.shard = shard;
        this.session = state.getSession(shard);
        this.listener = listener;
        this.incarnation = session.getIncarnation();
    }

    /** Returns whether {@code reply} is from the incarnation that the store has adopted. Adopts a higher one. */
    boolean admitReply(Reply reply) {
        if (reply.getIncarnation() < incarnation) {
            if (reply.hasRenewalTimeMs()) {
                logRollback(reply);
            }
            return false;
        }
        if (reply.getIncarnation() > session.getIncarnation()) {
            adoptIncarnation(reply);
            return false;
        }
        if (reporter.getWindow(shard).isRolledBack(reply)) {
            logRollback(reply);
            return false;
        }
        if (!reply.hasResetRequest()) {
            fragments = List.of();
            backedUpIndex = Math.max(backedUpIncarnation == incarnation ? backedUpIndex : 0, reply.getBackedUpIndex());
            backedUpIncarnation = incarnation;
        }
        return true;
    }

    /** Continues the reset that {@code answer} requests. The session must be partitioned, and the cursor verified. */
    void continueReset(Reply answer) {
        if (fragments.isEmpty()) {
            buildFragments(answer);
        } else if (answer.getRenewalTimeMs() >= lastSendTimeMs) {
            sendNextFragment(answer);
        }
    }

    private void adoptIncarnation(Reply reply) {
        if (!FormatFeature.SESSION_RESETS.isSupportedBy(committer.getFormatVersion())) {
            logError("shard " + shard
                    + " was restored; the session is partitioned until all three nodes of this store are"
                    + " upgraded, and every shard answers");
            return;
        }
        if (isAdopting) {
            return;
        }
        isAdopting = true;
        incarnation = reply.getIncarnation();
        fragments = List.of();
        IncarnationChange change = IncarnationChange.newBuilder()
                .setShard(shard)
                .setIncarnation(incarnation)
                .setMergedPosition(Math.min(session.getMergedPosition(), reply.getMergedPosition()))
                .build();
        listener.onIncarnationFound(change);
        committer
                .submitCommand(StoreCommand.newBuilder().setAdoptIncarnation(change))
                .whenComplete((_, failure) -> {
                    isAdopting = false;
                    if (failure == null && !committer.isStopped()) {
                        LOGGER.info(
                                "shard {} is in incarnation {}, and has merged position {}",
                                shard,
                                change.getIncarnation(),
                                reply.getMergedPosition());
                        listener.onIncarnationAdopted();
                    }
                });
    }

    private void buildFragments(Reply answer) {
        if (isBuilding || context.loop().getMonotonicTimeMs() < nextBuildTimeMs) {
            return;
        }
        isBuilding = true;
        long epoch = session.getEpoch();
        ResetBuilder builder = new ResetBuilder(state, answer);
        context.loop().runInBackground(builder::buildFragments).whenComplete((built, failure) -> {
            isBuilding = false;
            if (failure != null) {
                nextBuildTimeMs = context.loop().getMonotonicTimeMs() + BUILD_RETRY_DELAY_MS;
                logError("cannot build the reset for shard " + shard
                        + "; if its backup is older than this store's log, run" + " 'escrow store salvage': "
                        + failure);
            } else if (!committer.isStopped()
                    && incarnation == answer.getIncarnation()
                    && session.getEpoch() == epoch) {
                fragments = built;
                sendNextFragment(answer);
            }
        });
    }

    private void sendNextFragment(Reply answer) {
        lastSendTimeMs = context.loop().getMonotonicTimeMs();
        int index = KeyRangeSums.getNextFragmentIndex(
                fragments.getFirst().getFragment(), answer.getResetRequest().getStagedFragment());
        reporter.sendReset(
                shard,
                fragments.get(index).toBuilder()
                        .setBackedUpIndex(backedUpIndex != 0 ? backedUpIndex : session.getBackedUpIndex())
                        .setBackedUpIncarnation(
                                backedUpIndex != 0 ? backedUpIncarnation : session.getBackedUpIncarnation())
                        .setReconnectionIndex(session.getReconnectionIndex())
                        .build());
    }

    private void logRollback(Reply answer) {
        logError("shard " + shard + " answers from incarnation " + answer.getIncarnation() + " with merged position "
                + answer.getMergedPosition()
                + ", which precedes what it has acknowledged; if its nodes run from old copies,"
                + " restore the hubs with 'escrow backup restore', or without a backup run 'escrow host trust'");
    }

    private void logError(String message) {
        long nowMs = context.loop().getMonotonicTimeMs();
        if (nowMs >= nextErrorTimeMs) {
            nextErrorTimeMs = nowMs + ERROR_INTERVAL_MS;
            LOGGER.error("{}", message);
        }
    }
}
