package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.store.state.CommandCodec;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Stamps the time and the format version into commands and submits them, for one term of leadership.
 *
 * <p>The retention clock continues from its replicated value at the pace of the monotonic clock. A jump of the wall
 * clock does not move it, and time without a leader does not count, so an outcome can only expire late.
 */
public final class Committer {
    private final EventLoop loop;
    private final Replica<Result> replica;
    private final long retentionOffsetMs;
    private final CommandCodec codec;
    private final VersionSelector versions;
    private boolean isUpgrading;
    private boolean isStopped;

    public Committer(EventLoop loop, Replica<Result> replica, StoreState state, CommandCodec codec) {
        this.loop = loop;
        this.replica = replica;
        this.codec = codec;
        this.versions = new VersionSelector(replica, state);
        this.retentionOffsetMs = state.getRetentionTimeMs() - loop.getMonotonicTimeMs();
    }

    public CompletableFuture<Result> submitCommand(StoreCommand.Builder command) {
        if (isStopped) {
            return CompletableFuture.failedFuture(createStoppedException());
        }
        return replica.submit(codec.encodeCommand(command.setFormatVersion(versions.selectVersion())
                .setWallTimeMs(loop.getWallTimeMs())
                .setRetentionTimeMs(retentionOffsetMs + loop.getMonotonicTimeMs())
                .build()));
    }

    /** Returns the version of the next command. */
    int getFormatVersion() {
        return versions.selectVersion();
    }

    /** Upgrades even an idle store once {@code reply} allows it. Returns false if the reply's shard is too old to use. */
    boolean negotiateVersion(Reply reply) {
        boolean isAdmitted = versions.admitReply(reply);
        if (!isUpgrading && versions.isUpgradeDue()) {
            isUpgrading = true;
            submitCommand(StoreCommand.newBuilder().setUpgrade(true)).whenComplete((_, _) -> isUpgrading = false);
        }
        return isAdmitted;
    }

    /** Runs {@code read} once the state reflects everything committed before the call, if this term still lasts. */
    public <T> CompletableFuture<T> readState(Supplier<T> read) {
        return replica.awaitReadBarrier().thenApply(_ -> {
            if (isStopped) {
                throw createStoppedException();
            }
            try {
                return read.get();
            } catch (CorruptStateException e) {
                replica.reportCorruption(e);
                throw new UnavailableException("the leader found a damaged file, and is replacing it");
            }
        });
    }

    public boolean isStopped() {
        return isStopped;
    }

    public void stop() {
        isStopped = true;
    }

    public static UnavailableException createStoppedException() {
        return new UnavailableException("the store's leader changed before it could answer");
    }
}
