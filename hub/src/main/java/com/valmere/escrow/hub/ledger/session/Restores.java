package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.RestoreImage;
import com.valmere.escrow.hub.wire.RestorePositions;
import com.valmere.escrow.hub.wire.SessionEpoch;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Remembers the shard's latest restore from a backup, and decides which external actions the <em>lost ledger</em>, the
 * one that ran from the backup until the loss, may have sent.
 *
 * <p>A restore expires every session. A store is <em>replaying</em> until its next epoch begins: what the shard merges
 * of it until then, the lost ledger may have merged too. A store releases its queued charges only after that epoch's
 * first report, so those of the outage are not affected.
 */
public final class Restores {
    private static final String DETAIL = "the hubs were restored from a backup, and may have sent it before";
    private static final long REPLAYING = Long.MAX_VALUE;
    /** The store is not replaying, but its next epoch brings salvaged operations that the lost ledger may have had. */
    private static final long NEXT_EPOCH = REPLAYING - 1;

    private static final long MAX_CLOCK_ERROR_MS = 7 * 24 * 3_600_000L;

    private final Sessions sessions;
    private final LedgerClock clock;

    /** The first epoch since the restore of each store, or one of the two constants. */
    private final SortedMap<Integer, Long> firstEpochByStore = new TreeMap<>();

    /** The replaying stores that were first opened after the restore, and so have no operations to wait for. */
    private final SortedSet<Integer> newStores = new TreeSet<>();

    private final List<RestorePositions> restorePositions = new ArrayList<>();
    private long recordedAtMs;
    private long backupTimeMs;
    private long endActionId;
    private boolean isBackupVersion1;

    public Restores(Sessions sessions, LedgerClock clock) {
        this.sessions = sessions;
        this.clock = clock;
    }

    public boolean hasRestore() {
        return recordedAtMs != 0 || !firstEpochByStore.isEmpty();
    }

    /**
     * Every trusted node reports the same restore. A record with a future time comes from a wrong clock, and is
     * ignored.
     */
    public boolean isRecorded(long trustedAtMs) {
        return trustedAtMs <= recordedAtMs && recordedAtMs <= clock.getWallTimeMs();
    }

    /** The current command must be the first since the backup, whose actions have ids below {@code nextActionId}. */
    public void recordRestore(long nextActionId, boolean isVersion1) {
        // A store that still replays an earlier restore has charges from as early as that backup.
        if (!isAnyStoreReplaying()) {
            backupTimeMs = clock.getPreviousWallTimeMs();
            isBackupVersion1 = isVersion1;
        }
        recordedAtMs = clock.getWallTimeMs();
        endActionId = nextActionId;
        firstEpochByStore.clear();
        newStores.clear();
    }

    /** @param isRestored whether the lost ledger had {@code store}, whose session has just been created */
    public void recordOpening(int store, boolean isRestored) {
        if (isRestored) {
            firstEpochByStore.put(store, REPLAYING);
        } else if (isReplaying(store)) {
            newStores.add(store);
        }
    }

    /** Remembers the backup's positions. A store that was rolled back too can reuse the later ones. */
    public void recordMergedPositions() {
        RestorePositions.Builder restore =
                RestorePositions.newBuilder().setRecordedAtMs(recordedAtMs).setIsBackupVersion1(isBackupVersion1);
        for (Session session : sessions.getAll()) {
            restore.getPositionsBuilder().addStores(session.getStore()).addPositions(session.getMergedPosition());
        }
        restorePositions.add(restore.build());
    }

    /**
     * Lowers the latest restore's positions to those of one trusted node's archive, beyond which a rolled-back store can
     * upload other operations. Adds an entry, because a feed cursor may have passed the previous one. Version 2 has no entries.
     */
    public void recordArchivedPositions(StorePositions archived) {
        if (restorePositions.isEmpty()) {
            return;
        }
        Int2LongMap archivedByStore = new Int2LongOpenHashMap();
        for (int index = 0; index < archived.getStoresCount(); index++) {
            archivedByStore.put(archived.getStores(index), archived.getPositions(index));
        }
        RestorePositions latest = restorePositions.getLast();
        StorePositions.Builder lowered = latest.getPositions().toBuilder();
        for (int index = 0; index < lowered.getStoresCount(); index++) {
            lowered.setPositions(
                    index, Math.min(lowered.getPositions(index), archivedByStore.get(lowered.getStores(index))));
        }
        if (!lowered.build().equals(latest.getPositions())) {
            restorePositions.add(latest.toBuilder()
                    .setRecordedAtMs(latest.getRecordedAtMs() + 1)
                    .setPositions(lowered)
                    .build());
        }
    }

    public List<RestorePositions> listRestoresAfter(long timeMs) {
        return restorePositions.stream()
                .filter(restore -> restore.getRecordedAtMs() > timeMs)
                .toList();
    }

    /** Covers hubs whose disks were all rolled back in place, which no node can detect. */
    public void beginReplayIfRolledBack(Report report) {
        if (isRolledBack(report)) {
            firstEpochByStore.put(report.getStore(), REPLAYING);
            newStores.remove(report.getStore());
        }
    }

    /** Returns whether this shard lacks a position that it has acknowledged to the store of {@code report}. */
    public boolean isRolledBack(Report report) {
        Session session = sessions.find(report.getStore());
        return session != null && report.getAcknowledgedPosition() > session.getMergedPosition();
    }

    /** Declares that the lost ledger of a rollback may have sent the actions with ids below {@code nextActionId}. */
    public void recordRollback(long nextActionId) {
        endActionId = nextActionId;
    }

    /** Makes the next epoch of {@code store} a replay epoch, if its operation of {@code recordTimeMs} may precede the restore. */
    void extendReplayEpochs(int store, long recordTimeMs) {
        if (!isReplaying(store) && mayPrecedeRestore(recordTimeMs)) {
            firstEpochByStore.put(store, NEXT_EPOCH);
        }
    }

    public void finishReplayIfLive(int store) {
        Session session = sessions.find(store);
        if (session != null && session.isLive() && getFirstEpoch(store) >= NEXT_EPOCH) {
            firstEpochByStore.put(store, session.getEpoch());
            newStores.remove(store);
        }
    }

    /** Returns the new {@code action}, marked as possibly attempted if the lost ledger can have had the same action. */
    public ExternalAction reviseNewAction(ExternalAction action) {
        if (action.hasSupplierCharge()) {
            // The two versions derive a charge's key differently, and the lost ledger may have used either.
            // So it may for a reused identity, if it merged the two charges in the other order.
            ActionProgress progress = isBackupVersion1 || action.getIsReusedIdentity()
                    ? markInDoubt(action.getProgress())
                    : openLostAttempt(action.getProgress());
            return mayHaveBeenSent(action.getStore(), action.getSupplierCharge())
                    ? action.toBuilder().setProgress(progress).build()
                    : action;
        }
        // The lost ledger's notice of the same overrun had another idempotency key, so no receiver can deduplicate it.
        return action.getCompensationNotice().getEpoch() <= getFirstEpoch(action.getStore())
                ? action.toBuilder()
                        .setProgress(markInDoubt(action.getProgress()))
                        .build()
                : action;
    }

    /** Returns {@code action}, marked as possibly attempted by the lost ledger if it is unfinished in the backup. */
    public ExternalAction reviseBackedUpAction(ExternalAction action) {
        ActionProgress progress = action.getProgress();
        boolean isPending = progress.getState() == State.STATE_PENDING;
        // An operator may have retried a failed action.
        boolean isFailed = progress.getState() == State.STATE_FAILED && !progress.getIsResolved();
        if (action.getId() >= endActionId || !(isPending || isFailed)) {
            return action;
        }
        return action.toBuilder()
                .setRevision(action.getRevision() + 1)
                .setProgress(isPending ? openLostAttempt(progress) : markInDoubt(progress))
                .build();
    }

    /** A disk may be salvaged long after its store has stopped replaying. */
    private boolean mayHaveBeenSent(int store, SupplierCharge charge) {
        return (isReplaying(store) || mayPrecedeRestore(charge.getSalvagedRecordTimeMs())) && !charge.getIsQueued();
    }

    private boolean mayPrecedeRestore(long recordTimeMs) {
        return recordedAtMs != 0 && recordTimeMs != 0 && recordTimeMs <= recordedAtMs + MAX_CLOCK_ERROR_MS;
    }

    /** Dates the attempt at the backup, so the outbox repeats it only if the receiver remembers keys for that long. */
    private ActionProgress openLostAttempt(ActionProgress progress) {
        return progress.getIsAttemptOpen()
                ? progress
                : progress.toBuilder()
                        .setIsAttemptOpen(true)
                        .setFirstAttemptAtMs(backupTimeMs)
                        .setDetail(DETAIL)
                        .build();
    }

    private static ActionProgress markInDoubt(ActionProgress progress) {
        return progress.toBuilder()
                .setState(State.STATE_IN_DOUBT)
                .setDetail(DETAIL)
                .build();
    }

    public boolean isAnyStoreReplaying() {
        return sessions.getAll().stream().anyMatch(this::isAwaited);
    }

    boolean isAwaited(Session session) {
        return !session.isRetired() && isReplaying(session.getStore()) && !newStores.contains(session.getStore());
    }

    public boolean isReplaying(int store) {
        return getFirstEpoch(store) == REPLAYING;
    }

    /** Returns whether the reports of {@code store} in {@code epoch} can have operations that the lost ledger had merged. */
    public boolean isReplayEpoch(int store, long epoch) {
        return epoch <= getFirstEpoch(store);
    }

    private long getFirstEpoch(int store) {
        return firstEpochByStore.getOrDefault(store, recordedAtMs == 0 ? 0 : REPLAYING);
    }

    public void saveTo(LedgerImage.Builder image) {
        if (hasRestore()) {
            RestoreImage.Builder restore = image.getRestoreBuilder()
                    .setRecordedAtMs(recordedAtMs)
                    .setBackupTimeMs(backupTimeMs)
                    .setIsBackupVersion1(isBackupVersion1)
                    .addAllRestores(restorePositions)
                    .addAllNewStores(newStores)
                    .setEndActionId(endActionId);
            firstEpochByStore.forEach((store, epoch) -> restore.addFirstEpochs(
                    SessionEpoch.newBuilder().setStore(store).setEpoch(epoch)));
        }
    }

    public void restoreFrom(LedgerImage image) {
        RestoreImage restore = image.getRestore();
        recordedAtMs = restore.getRecordedAtMs();
        backupTimeMs = restore.getBackupTimeMs();
        endActionId = restore.getEndActionId();
        restorePositions.addAll(restore.getRestoresList());
        newStores.addAll(restore.getNewStoresList());
        isBackupVersion1 = restore.getIsBackupVersion1();
        restore.getFirstEpochsList().forEach(first -> firstEpochByStore.put(first.getStore(), first.getEpoch()));
    }
}
