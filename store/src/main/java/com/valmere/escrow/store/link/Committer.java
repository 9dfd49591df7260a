package com.valmere.escrow.store.link;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.store.state.CommandCodec;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.GiftCardSeed;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stamps the time and the format version into commands and submits them, for one term of leadership.
 *
 * <p>The retention clock continues from its replicated value at the pace of the monotonic clock. A jump of the wall
 * clock does not move it, and time without a leader does not count, so an outcome can only expire late.
 */
public final class Committer {
    private static final int SEED_SIZE_BYTES = 32;

    private final NodeContext context;
    private final EventLoop loop;
    private final StoreState state;
    private final Replica<Result> replica;
    private final long retentionOffsetMs;
    private final long termStartMs;
    private final CommandCodec codec;
    private final HubClock hubClock;
    private final VersionSelector versions;
    private boolean isUpgrading;
    private boolean isStopped;

    public Committer(
            NodeContext context, Replica<Result> replica, StoreState state, CommandCodec codec, HubClock hubClock) {
        this.hubClock = hubClock;
        this.context = context;
        this.loop = context.loop();
        this.state = state;
        this.replica = replica;
        this.codec = codec;
        this.termStartMs = loop.getWallTimeMs();
        this.versions = new VersionSelector(replica, state);
        this.retentionOffsetMs = state.getRetentionTimeMs() - loop.getMonotonicTimeMs();
    }

    public CompletableFuture<Result> submitCommand(StoreCommand.Builder command) {
        if (isStopped) {
            return CompletableFuture.failedFuture(createStoppedException());
        }
        if (!command.hasAttempt() && needsGiftCardSeed()) {
            // Branches of the log that need a new seed must choose the same one, or a retry would fund a second card.
            command.getGiftCardSeedBuilder()
                    .setValue(context.network().findGroupSecret().orElseGet(this::generateSeed))
                    .setRevocationCount(context.network().getGroupRevocationCount());
        }
        if (command.getAttempt().getRequest().getType() == EncodedRequest.Type.TYPE_COUNT
                && versions.selectVersion() >= FormatVersion.V3) {
            command.setTermStartMs(termStartMs);
        }
        if (command.hasAttempt() && FormatFeature.CORRECTED_COUNT_STAMPS.isSupportedBy(versions.selectVersion())) {
            command.setClockCorrectionMs(hubClock.getCorrectionMs());
        }
        return replica.submit(codec.encodeCommand(command.setFormatVersion(versions.selectVersion())
                .setWallTimeMs(loop.getWallTimeMs())
                .setRetentionTimeMs(retentionOffsetMs + loop.getMonotonicTimeMs())
                .build()));
    }

    /** Returns null below version 3, and from the revocation of a node until a new seed is committed. */
    public @Nullable GiftCardSeed findGiftCardSeed() {
        return state.findGiftCardSeed(context.network().getGroupRevocationCount());
    }

    private ByteString generateSeed() {
        byte[] seed = new byte[SEED_SIZE_BYTES];
        context.random().nextBytes(seed);
        return ByteString.copyFrom(seed);
    }

    private boolean needsGiftCardSeed() {
        return versions.selectVersion() >= FormatVersion.V3 && findGiftCardSeed() == null;
    }

    /** Returns the version of the next command. */
    int getFormatVersion() {
        return versions.selectVersion();
    }

    /** Upgrades and seeds even an idle store once {@code reply} allows it. Returns false if the reply's shard is too old to use. */
    boolean negotiateVersion(Reply reply) {
        boolean isAdmitted = versions.admitReply(reply);
        if (!isUpgrading && (versions.isUpgradeDue() || (state.isAtLeast(FormatVersion.V3) && needsGiftCardSeed()))) {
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
