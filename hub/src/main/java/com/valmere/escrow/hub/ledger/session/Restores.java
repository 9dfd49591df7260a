package com.valmere.escrow.hub.ledger.session;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.RestoreImage;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.Reset;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The shard's incarnation, and which stores it still lacks since the restore that began it. The <em>lost ledger</em> is the
 * one that continued from the restored state before the loss.
 *
 * <p>A store is <em>missing</em> from a restore until the shard has merged its backlog, or it is rebuilt or retired. A restore is
 * <em>lossy</em> if the lost ledger may have had outputs that this state lacks. A missing store is <em>awaited</em> unless
 * {@link Reconnections} shows that the lost ledger has not served it.
 */
public final class Restores {
    private static final long MISSING = Long.MAX_VALUE;

    /** The store was rebuilt, so only its claims remain for its next epoch. */
    private static final long NEXT_EPOCH = MISSING - 1;

    /** Record ids start at the incarnation, so a faulty store must not cause an overflow. As a time, it is in the year 2527. */
    private static final long MAX_ADOPTED_INCARNATION = 1L << 44;

    /** Long enough for the reachable stores to reset, and short enough for a compensation within 60 s. */
    private static final long GRACE_PERIOD_MS = 30_000;

    private final Sessions sessions;
    private final Reconnections reconnections;
    private final LedgerClock clock;

    /** Each store's first epoch in this incarnation, or one of the two constants. */
    private final SortedMap<Integer, Long> firstEpochByStore = new TreeMap<>();

    private final BitSet missingStores = new BitSet();

    /** The Raft index of the first restore that each missing store has missed. */
    private final SortedMap<Integer, Long> missingSinceIndexByStore = new TreeMap<>();

    /** Has no first_epochs, and no columns of missing stores. */
    private RestoreImage restore = RestoreImage.getDefaultInstance();

    public Restores(Sessions sessions, Reconnections reconnections, LedgerClock clock) {
        this.sessions = sessions;
        this.reconnections = reconnections;
        this.clock = clock;
    }

    public Reconnections getReconnections() {
        return reconnections;
    }

    public long getIncarnation() {
        return restore.getIncarnation();
    }

    /** Returns the Raft index at which the incarnation began. */
    public long getLedgerIndex() {
        return restore.getLedgerIndex();
    }

    /** Returns the number of items when the incarnation began. */
    public int getCatalogSize() {
        return restore.getCatalogSize();
    }

    /** Returns the number of items that every missing store numbers as this shard does. */
    public int getSharedCatalogSize() {
        return restore.hasSharedCatalogSize() ? restore.getSharedCatalogSize() : getCatalogSize();
    }

    /** Returns whether no store has yet confirmed the end of the restored log, although one was connected then. */
    public boolean awaitsFirstReset() {
        return restore.getAwaitsFirstReset() && streamStoresAwaitingReset().anyMatch(this::isAwaited);
    }

    public void recordReset(Session session, Reset reset) {
        RestoreImage.Builder next = restore.toBuilder();
        // An inactive store has received nothing from the end of the log.
        if (isAwaited(session.getStore())) {
            next.clearAwaitsFirstReset();
        }
        if (restore.getGraceEndMs() == 0) {
            next.setGraceEndMs(clock.getElapsedMs() + GRACE_PERIOD_MS);
        }
        restore = next.build();
        if (reset.getReconnectionIndex() >= missingSinceIndexByStore.getOrDefault(session.getStore(), 0L)) {
            reconnections.activateAll();
        }
    }

    /** Call it when {@code session} may have become partitioned for good. A missing store stays awaited. */
    public void deactivateIfPartitioned(Session session) {
        if (!isMissing(session.getStore())) {
            reconnections.deactivateIfPartitioned(session);
        }
    }

    /** Like {@link #findStoreWithLostKeys}, but a forced retirement does not end the wait, because the store's history may name a lost item. */
    public OptionalInt findStoreWithLostItems() {
        return isLossy() ? streamUnreportedStores().findFirst() : OptionalInt.empty();
    }

    /** Returns the missing stores, with those that were retired by force after the restore. */
    private IntStream streamUnreportedStores() {
        BitSet openStores = getOpenStoresAtRestore();
        return missingStores.stream().filter(store -> !sessions.get(store).isRetired() || openStores.get(store));
    }

    private BitSet getOpenStoresAtRestore() {
        return BitSet.valueOf(restore.getOpenStoresAtRestore().asReadOnlyByteBuffer());
    }

    /** Returns whether the sender of {@code reset} was told that the repository had entries which the restored log lacks. */
    public boolean lacksBackedUpIndex(Reset reset) {
        // A lossy restore has accepted the loss of its predecessors' entries.
        return reset.getBackedUpIndex() >= getLedgerIndex()
                && reset.getBackedUpIncarnation() < getIncarnation()
                && reset.getBackedUpIncarnation() >= getLossyRestoreTimeMs();
    }

    /** Call it after the lossy incarnation that follows a store's evidence has begun. The loss dates from the earlier restore. */
    public void backdateLoss() {
        restore = restore.toBuilder().setBackupTimeMs(restore.getSharedTimeMs()).build();
    }

    public boolean isLossy() {
        return restore.getIsLossy();
    }

    /** Returns the time of the last lossy restore, or 0. */
    public long getLossyRestoreTimeMs() {
        return restore.getRecordedAtMs();
    }

    /** Returns the time of the last command in the backup of the last lossy restore. */
    public long getBackupTimeMs() {
        return restore.getBackupTimeMs();
    }

    /** Returns the first action id that the backup of the last lossy restore lacks. */
    public long getEndActionId() {
        return restore.getEndActionId();
    }

    public boolean awaitsFinishRestore() {
        return restore.getAwaitsFinishRestore();
    }

    /** Returns the store that has shown this state to be an old copy which was started without a restore, or 0. */
    public int getRollbackReportingStore() {
        return restore.getRollbackReportingStore();
    }

    /** Returns whether {@code report} is the first whose store has received a later state of this shard. */
    public boolean revealsRollback(Report report) {
        Session session = sessions.find(report.getStore());
        if (session == null || getRollbackReportingStore() != 0 || getLostReportsStore() != 0) {
            return false;
        }
        return report.getIncarnation() == getIncarnation()
                ? report.getAcknowledgedPosition() > session.getMergedPosition() || hasLostDirective(report, session)
                : report.getIncarnation() > getIncarnation();
    }

    /** A grant moves no merged position. A reset and a rebuild renumber the directives. */
    private static boolean hasLostDirective(Report report, Session session) {
        return report.getAppliedDirectiveTimeMs() != 0
                && report.getEpoch() >= session.getEpoch()
                && !session.awaitsReset()
                && session.hasStockRecords()
                && session.getDirectives()
                        .lacksDirective(report.getAppliedDirective(), report.getAppliedDirectiveTimeMs());
    }

    public void recordRollback(int reportingStore) {
        restore = restore.toBuilder().setRollbackReportingStore(reportingStore).build();
    }

    /** Like {@link #getRollbackReportingStore}, for a shard whose repository can prove that it has lost no output. */
    public int getLostReportsStore() {
        return restore.getLostReportsStore();
    }

    public void recordLostReports(int reportingStore) {
        restore = restore.toBuilder().setLostReportsStore(reportingStore).build();
    }

    /** Call it when the shard leaves its repository, because another one cannot prove that. */
    public void assumeLostOutputs() {
        if (getLostReportsStore() != 0) {
            recordRollback(getLostReportsStore());
            recordLostReports(0);
        }
    }

    /** Call it before a restore expires the sessions. A shard that has run from an old copy may have expired some by itself. */
    public void recordPartitionedStores() {
        if (sessions.getAll().stream().anyMatch(Session::isLive)) {
            restore = restore.toBuilder().setAwaitsFirstReset(true).build();
        }
        if (getIncarnation() == 0 && getRollbackReportingStore() == 0 && getLostReportsStore() == 0) {
            BitSet stores = new BitSet();
            sessions.getAll().forEach(session -> stores.set(session.getStore(), !session.isLive()));
            restore = restore.toBuilder()
                    .setStoresPartitionedInBackup(ByteString.copyFrom(stores.toByteArray()))
                    .build();
        }
    }

    /** Returns whether the sender of {@code report} may have received a block in incarnation 0 that this shard has lost. */
    public boolean mayHaveLostUnversionedBlock(Report report) {
        // A shard issues no directive in an epoch that it has expired.
        return report.getEpoch() > sessions.get(report.getStore()).getEpoch()
                || !BitSet.valueOf(restore.getStoresPartitionedInBackup().asReadOnlyByteBuffer())
                        .get(report.getStore());
    }

    /** Makes every store missing. An unfinished lossy restore makes the next one lossy too. */
    public void beginIncarnation(boolean hasLostOutputs, EscrowTable table, long nextActionId, long minIncarnation) {
        int catalogSize = table.getItemCount();
        boolean continuesLossyRestore = isLossy() && defersClaims();
        // A shard that has run from an old copy may have expired sessions that the lost ledger served.
        if (hasLostOutputs || continuesLossyRestore || getLostReportsStore() != 0) {
            reconnections.activateAll();
        }
        // Two restores of one old copy must not use the same number, and only the time differs between them.
        RestoreImage.Builder next = restore.toBuilder()
                .setIncarnation(Math.max(Math.max(getIncarnation() + 1, minIncarnation), clock.getWallTimeMs()))
                .setLedgerIndex(clock.getLedgerIndex())
                .setCatalogSize(catalogSize)
                .setBalanceCount(table.getBalanceCount())
                .clearRollbackReportingStore()
                .clearLostReportsStore()
                .clearGraceEndMs()
                .clearHasGraceEnded()
                .setAwaitsSettlement(true)
                .setIsLossy(hasLostOutputs || continuesLossyRestore);
        if (streamMissingStores().findAny().isEmpty()) {
            next.setSharedCatalogSize(catalogSize).setSharedTimeMs(clock.getPreviousWallTimeMs());
        } else {
            next.setSharedCatalogSize(getSharedCatalogSize());
        }
        if (hasLostOutputs) {
            next.setAwaitsFinishRestore(true)
                    .setRecordedAtMs(next.getIncarnation())
                    .setEndActionId(nextActionId)
                    .setBackupTimeMs(continuesLossyRestore ? getBackupTimeMs() : clock.getPreviousWallTimeMs());
        }
        BitSet openStores = getOpenStoresAtRestore();
        openStores.and(missingStores);
        sessions.getAll().stream()
                .filter(session -> !session.isRetired())
                .forEach(session -> openStores.set(session.getStore()));
        restore = next.setOpenStoresAtRestore(ByteString.copyFrom(openStores.toByteArray()))
                .build();
        sessions.getAll().forEach(this::markMissing);
    }

    /** Until a lossy restore is finished, a new session may be that of a store which the lost ledger had opened. */
    public void recordOpening(Session session) {
        if (awaitsFinishRestore()) {
            markMissing(session);
        }
        deactivateIfPartitioned(session);
    }

    private void markMissing(Session session) {
        session.setAwaitsReset(true);
        if (!isMissing(session.getStore())) {
            missingSinceIndexByStore.put(session.getStore(), getLedgerIndex());
        }
        setFirstEpoch(session.getStore(), MISSING);
    }

    /** Call it after the merge of the backlog that began the epoch of {@code session}. */
    public void recordEpoch(Session session) {
        if (getFirstEpoch(session.getStore()) >= NEXT_EPOCH) {
            setFirstEpoch(session.getStore(), session.getEpoch());
        }
    }

    /** Call it once every surviving log of the store is merged. */
    public void recordRebuild(Session session) {
        if (isMissing(session.getStore())) {
            // It may have been the only witness of a lost reconnection, which only a reset reports.
            if (isAwaited(session.getStore())) {
                reconnections.activateAll();
            }
            setFirstEpoch(session.getStore(), NEXT_EPOCH);
        }
    }

    public void finishRestore() {
        restore = restore.toBuilder().clearAwaitsFinishRestore().build();
    }

    /** Returns whether the claims of the backlogs that follow the restore may be open, or still to come. */
    public boolean awaitsSettlement() {
        return restore.getAwaitsSettlement();
    }

    public void finishSettlement() {
        restore = restore.toBuilder().clearAwaitsSettlement().build();
    }

    public boolean isMissing(int store) {
        return missingStores.get(store);
    }

    /** Returns the stores that have not reset their sessions, without retired ones. */
    public IntStream streamStoresAwaitingReset() {
        return streamMissingStores().filter(store -> sessions.get(store).awaitsReset());
    }

    private IntStream streamMissingStores() {
        return missingStores.stream().filter(store -> !sessions.get(store).isRetired());
    }

    /** Returns a store that may know items or accounts which the shard has lost. */
    public OptionalInt findStoreWithLostKeys() {
        return isLossy() ? streamMissingStores().findFirst() : OptionalInt.empty();
    }

    /**
     * Returns whether the lost ledger may have granted the gift card at {@code balanceIndex} to a store that has yet to report it. A grant
     * does not wait for the backup, and unlike stock and points, a card's value must not be granted twice.
     */
    public boolean mayLackCardGrant(int balanceIndex) {
        if (getLostReportsStore() != 0 || getRollbackReportingStore() != 0) {
            return true;
        }
        return (isLossy() || balanceIndex < restore.getBalanceCount())
                && !missingStores.isEmpty()
                && streamUnreportedStores().anyMatch(this::isAwaited);
    }

    /**
     * Returns whether an unfinished lossy restore has taken a lower incarnation than an earlier restore of the same copy, because a clock
     * was wrong. The sender of {@code report} ignores the shard then.
     */
    public boolean hasLowerIncarnation(Report report) {
        return awaitsFinishRestore()
                && isMissing(report.getStore())
                && report.getIncarnation() > getIncarnation()
                && report.getIncarnation() <= MAX_ADOPTED_INCARNATION;
    }

    /** Returns whether the shard may lack credits that the lost ledger had granted to other stores. */
    public boolean defersClaims() {
        return awaitsFinishRestore() || streamMissingStores().anyMatch(this::isAwaited);
    }

    /** Returns whether a backlog may still repeat what the lost ledger had merged. No witness may know of that store's reconnection. */
    public boolean lacksBacklogs() {
        return awaitsFinishRestore() || streamMissingStores().findAny().isPresent();
    }

    private boolean isAwaited(int missingStore) {
        return !reconnections.isInactive(missingStore);
    }

    /** Returns whether a claim waits only if its key shows that the shard has lost a credit or a compensation. */
    public boolean hasGraceEnded() {
        return restore.getHasGraceEnded();
    }

    public boolean isGraceRunning() {
        return restore.getGraceEndMs() != 0 && !hasGraceEnded() && !isLossy();
    }

    /** Returns whether this call has ended the grace period. */
    public boolean endGraceIfDue() {
        boolean isDue = isGraceRunning() && clock.getElapsedMs() >= restore.getGraceEndMs();
        if (isDue) {
            restore = restore.toBuilder().setHasGraceEnded(true).build();
        }
        return isDue;
    }

    /** Returns whether a claim may still open for a backlog that follows the restore. A rebuilt store's opens in its next epoch. */
    public boolean expectsClaims() {
        return lacksBacklogs()
                || firstEpochByStore.entrySet().stream()
                        .anyMatch(entry -> entry.getValue() == NEXT_EPOCH
                                && !sessions.get(entry.getKey()).isRetired());
    }

    /** Returns whether the claim of {@code store} from {@code claimEpoch} may be for such a grant. */
    public boolean defersClaim(int store, long claimEpoch) {
        return isRestoredEpoch(store, claimEpoch) && defersClaims();
    }

    /** Returns whether the reports of {@code store} in {@code epoch} can have operations that the lost ledger had merged. */
    public boolean isRestoredEpoch(int store, long epoch) {
        return firstEpochByStore.containsKey(store) && epoch <= getFirstEpoch(store);
    }

    private long getFirstEpoch(int store) {
        return firstEpochByStore.getOrDefault(store, 0L);
    }

    private void setFirstEpoch(int store, long epoch) {
        firstEpochByStore.put(store, epoch);
        missingStores.set(store, epoch == MISSING);
        if (epoch != MISSING) {
            missingSinceIndexByStore.remove(store);
        }
    }

    public void saveTo(LedgerImage.Builder image) {
        RestoreImage.Builder saved = restore.toBuilder();
        firstEpochByStore.forEach(
                (store, epoch) -> saved.addFirstEpochsBuilder().setStore(store).setEpoch(epoch));
        saved.addAllMissingStores(missingSinceIndexByStore.keySet())
                .addAllMissingSinceIndexes(missingSinceIndexByStore.values());
        image.setRestore(saved);
        reconnections.saveTo(image);
    }

    public void restoreFrom(LedgerImage image) {
        RestoreImage saved = image.getRestore();
        restore = saved.toBuilder()
                .clearFirstEpochs()
                .clearMissingStores()
                .clearMissingSinceIndexes()
                .build();
        saved.getFirstEpochsList().forEach(first -> setFirstEpoch(first.getStore(), first.getEpoch()));
        for (int i = 0; i < saved.getMissingStoresCount(); i++) {
            missingSinceIndexByStore.put(saved.getMissingStores(i), saved.getMissingSinceIndexes(i));
        }
        reconnections.restoreFrom(image);
    }
}
