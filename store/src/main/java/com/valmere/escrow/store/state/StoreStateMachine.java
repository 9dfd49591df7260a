package com.valmere.escrow.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.StateFileVerifier;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.store.log.LogFiles;
import com.valmere.escrow.store.wire.IncarnationChange;
import com.valmere.escrow.store.wire.ModeChange;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies a store's commands, alike on the leader, on followers and during replay. It has no clock and no randomness,
 * and reaches the disk only through the event log.
 */
public final class StoreStateMachine implements StateMachine<Result> {

    private final int store;
    private final int shardCount;
    private final LogFiles files;
    private final CommandCodec commandCodec = new CommandCodec();
    private volatile @Nullable StoreState state;
    private Runnable restartListener = () -> {};
    private Consumer<Outcome> outcomeListener = _ -> {};

    public StoreStateMachine(int store, int shardCount, LogFiles files) {
        if (shardCount > StoreState.MAX_SHARD_COUNT) {
            throw new IllegalArgumentException(
                    "shardCount must be at most " + StoreState.MAX_SHARD_COUNT + ", got " + shardCount);
        }
        this.store = store;
        this.shardCount = shardCount;
        this.files = files;
    }

    /** Sets the listener that runs when a restart point, a snapshot or a reset has replaced the state. */
    public void setRestartListener(Runnable listener) {
        restartListener = listener;
    }

    /** Sets the listener that gets each outcome that an attempt records. */
    public void setOutcomeListener(Consumer<Outcome> listener) {
        outcomeListener = listener;
    }

    /**
     * Returns the current state. A restart point replaces the object, and so does a snapshot, but never on a leader.
     */
    public StoreState getState() {
        StoreState current = state;
        if (current == null) {
            throw new IllegalStateException("the state has not been restored");
        }
        return current;
    }

    /** Returns null while a snapshot is being restored. Thread-safe. */
    public @Nullable StoreState findState() {
        return state;
    }

    public CommandCodec getCommandCodec() {
        return commandCodec;
    }

    public boolean hasState() {
        return state != null;
    }

    @Override
    public int getMaxFormatVersion() {
        return FormatVersion.CURRENT;
    }

    @Override
    public Result apply(long index, ByteString bytes) {
        StoreCommand command = parseCommand(index, bytes);
        StoreState current = getState();
        current.beginCommand(command);
        if (FormatFeature.FINGERPRINT_CHAIN.isSupportedBy(current.getFormatVersion())) {
            current.getLog().getHashChain().enable();
        }
        return switch (command.getKindCase()) {
            case ATTEMPT ->
                current.isSuperseded()
                        ? Result.Rejected.SUPERSEDED
                        : announceOutcome(new Evaluation(current, store, command.getAttempt()).applyAttempt());
            case DIRECTIVES -> new Directives(current, command.getWallTimeMs()).applyBatch(command.getDirectives());
            case MODE_CHANGE -> changeMode(current, command.getModeChange());
            case ADOPT_INCARNATION -> adoptIncarnation(current, command.getAdoptIncarnation());
            case PROGRESS -> {
                if (FormatFeature.BACKED_UP_RETENTION.isSupportedBy(current.getFormatVersion())) {
                    current.getLog()
                            .advanceBackedUpPosition(command.getProgress().getBackedUpPosition());
                }
                if (FormatFeature.REPOSITORY_CHANGES.isSupportedBy(current.getFormatVersion())) {
                    for (int i = 0; i < command.getProgress().getRepositoryChangesCount(); i++) {
                        current.getSession(i + 1)
                                .advanceRepositoryChange(command.getProgress().getRepositoryChanges(i));
                    }
                }
                current.applyProgress(command.getProgress());
                yield Result.Applied.NO_DECISIONS;
            }
            case RELEASE_GIFT_CARDS -> {
                Releases.releaseGiftCards(current, command.getReleaseGiftCards());
                yield Result.Applied.NO_DECISIONS;
            }
            case BLOCK_BALANCES -> {
                command.getBlockBalances().getKeysList().forEach(current.getBlockedBalances()::addKey);
                yield Result.Applied.NO_DECISIONS;
            }
            case UPGRADE -> Result.Applied.NO_DECISIONS;
            case DISCARD_PENDING_SKU -> {
                if (!current.isSuperseded() && !current.isRestarting()) {
                    current.getPendingDeliveries()
                            .discardLines(command, current.isAtLeast(FormatVersion.V3))
                            .forEach(current.getAppender()::appendOperation);
                }
                yield Result.Applied.NO_DECISIONS;
            }
            case RESTART_POINT -> restartIfAccepted(current, command.getRestartPoint());
            case RESTART_POINT_PART ->
                Restarts.addPart(current, command.getRestartPointPart())
                        .map(restartPoint -> restartIfAccepted(current, restartPoint))
                        .orElse(Result.Applied.NO_DECISIONS);
            case RESTART_TILLS -> {
                if (Restarts.acceptsRestartPoint(current, command.getRestartTills())) {
                    current.getLog().expireTills(command.getRestartTills());
                }
                yield Result.Applied.NO_DECISIONS;
            }
            case SUPERSEDE -> {
                current.markSuperseded(command.getSupersede());
                yield Result.Applied.NO_DECISIONS;
            }
            case KIND_NOT_SET ->
                throw new IllegalStateException("the command at index " + index + " has no known kind");
        };
    }

    @Override
    public Snapshot captureSnapshot() {
        return getState().captureSnapshot();
    }

    @Override
    public void restoreSnapshot(InputStream input) throws IOException {
        discardState();
        state = StoreState.readFrom(input, shardCount, files);
        restartListener.run();
    }

    @Override
    public StateFileVerifier getFileVerifier() {
        return files;
    }

    @Override
    public void reset() throws IOException {
        discardState();
        state = StoreState.createEmpty(shardCount, files);
        restartListener.run();
    }

    @Override
    public void onSnapshotDurable() throws IOException {
        getState().getLog().deleteOmittedFiles();
    }

    private Result restartIfAccepted(StoreState current, RestartPoint restartPoint) {
        if (Restarts.acceptsRestartPoint(current, restartPoint)) {
            state = Restarts.restartFrom(current, restartPoint);
            restartListener.run();
        }
        return Result.Applied.NO_DECISIONS;
    }

    private static Result changeMode(StoreState current, ModeChange change) {
        if (!current.isLogFinal()) {
            Session session = current.getSession(change.getShard());
            session.changeMode(
                    change.getEpoch(),
                    ModeCodec.decodeMode(change.getTarget()),
                    current.getLog().getPosition());
            if (session.getMode() == Mode.CONNECTED
                    && !change.getDefersSettlement()
                    && current.supports(FormatFeature.COMPENSATION_COPIES)) {
                session.getCompensationLog().markSettled(session.getEpochStartPosition());
            }
            current.getAppender().releaseChargesIfConnected();
            current.finishRestartIfConnected();
        }
        return Result.Applied.NO_DECISIONS;
    }

    private Result adoptIncarnation(StoreState current, IncarnationChange change) {
        Session session = current.getSession(change.getShard());
        if (FormatFeature.SESSION_RESETS.isSupportedBy(current.getFormatVersion())
                && change.getIncarnation() > session.getIncarnation()) {
            long position = current.getLog().getPosition();
            session.adoptIncarnation(change, position);
            current.getSpending(change.getShard()).beginIncarnation(position);
            current.getLog().clearBackedUpPosition();
            // The nodes of the home shard hold the archive, so it was restored with them.
            if (change.getShard() == Keys.getHomeShard(store, shardCount)) {
                current.clearArchivedPosition();
            }
        }
        return Result.Applied.NO_DECISIONS;
    }

    private Result announceOutcome(Result result) {
        if (result instanceof Result.Recorded recorded && !recorded.isReplayed()) {
            outcomeListener.accept(recorded.record().getOutcome());
        }
        return result;
    }

    private void discardState() throws IOException {
        if (hasState()) {
            getState().getLog().closeLog();
            state = null;
        }
    }

    private StoreCommand parseCommand(long index, ByteString bytes) {
        StoreCommand command;
        try {
            command = commandCodec.decodeCommand(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the command at index " + index + " is malformed", e);
        }
        if (command.getFormatVersion() < FormatVersion.V1 || command.getFormatVersion() > FormatVersion.CURRENT) {
            throw new IllegalStateException("the command at index " + index + " has format version "
                    + command.getFormatVersion() + ", expected 1 to " + FormatVersion.CURRENT);
        }
        return command;
    }
}
