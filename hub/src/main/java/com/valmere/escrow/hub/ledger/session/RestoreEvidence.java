package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.wire.CopiedDependencies;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.RestoreEvidenceImage;
import com.valmere.escrow.hub.wire.StoreEvidence;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.LedgerWatermark;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RestartPoint;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the replaying stores know of the lost ledger. A shard cannot tell a move of the hubs from a restore, but a store that has seen
 * a later ledger than the backup is <em>ahead</em>, and proves a restore. The shard <em>collects</em> this evidence until every store has
 * reported, or until {@link #COLLECTION_TIMEOUT_MS} after the first report or rebuild. Below format version 3, it has no state.
 */
public final class RestoreEvidence {
    private static final long COLLECTION_TIMEOUT_MS = 10_000;
    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final EscrowTable table;
    private final Sessions sessions;
    private final Restores restores;
    private final LedgerClock clock;
    private final Settings settings;
    private final SortedMap<Integer, StoreEvidence> evidenceByStore = new TreeMap<>();
    private final SortedMap<Integer, CopiedDependencies> dependenciesByStore = new TreeMap<>();
    private long backupLedgerIndex;
    private long collectionDeadlineMs;
    private boolean mayBeMove;

    /** Whether only a rebuild that preceded all reported evidence has cleared {@link #mayBeMove}. */
    private boolean isRestoreAssumed;

    private boolean hasReportedEvidence;
    private boolean hasRestartedStore;
    private boolean hasResyncStarted;

    public RestoreEvidence(
            EscrowTable table, Sessions sessions, Restores restores, LedgerClock clock, Settings settings) {
        this.table = table;
        this.sessions = sessions;
        this.restores = restores;
        this.clock = clock;
        this.settings = settings;
    }

    /** Must precede {@link Restores#recordRestore}. */
    public void beginCollection() {
        mayBeMove = mayBeMove || collectionDeadlineMs == 0 || !restores.isAnyStoreReplaying();
        backupLedgerIndex = clock.getPreviousLedgerIndex();
        boolean hasInstalledStore =
                sessions.getAll().stream().anyMatch(session -> !session.isRetired() && session.getEpoch() > 0);
        collectionDeadlineMs = hasInstalledStore ? NO_DEADLINE : clock.getElapsedMs() + COLLECTION_TIMEOUT_MS;
        isRestoreAssumed = false;
        hasReportedEvidence = false;
        hasRestartedStore = false;
        hasResyncStarted = false;
        evidenceByStore.clear();
        dependenciesByStore.clear();
    }

    /** Rules out a move if {@code store}, which a repair handles or which is ahead, is replaying. */
    public void confirmRestore(int store) {
        if (restores.isReplaying(store)) {
            mayBeMove = false;
            isRestoreAssumed = false;
        }
    }

    /** Records that a repair has merged all that is left of {@code store}, and offers it a restart point for {@code target}. */
    public void recordRebuild(int store, RestartPoint.Target target) {
        if (target == RestartPoint.Target.TARGET_RUNNING_STORE) {
            confirmRestore(store);
        } else if (mayBeMove && restores.isReplaying(store) && clock.getElapsedMs() < collectionDeadlineMs) {
            // The lost store may have been ahead. Another store's report is better evidence, unless a resync has
            // started.
            mayBeMove = hasReportedEvidence && !hasResyncStarted;
            isRestoreAssumed = !hasReportedEvidence && !hasResyncStarted;
        }
        startTimeout();
        if (target != RestartPoint.Target.TARGET_NONE && settings.isAtLeast(FormatVersion.V3)) {
            // The shard now has all that the store knew, although it may never report.
            evidenceByStore.put(
                    store, StoreEvidence.newBuilder().setStore(store).build());
            removeUnlessReplaying(store);
            hasRestartedStore |= target == RestartPoint.Target.TARGET_RUNNING_STORE && restores.hasRestore();
        }
    }

    /** Records that a salvage adds operations of {@code store}, of which the earliest has {@code recordTimeMs}. */
    public void recordSalvage(int store, long recordTimeMs) {
        if (!mayBeMove && settings.isAtLeast(FormatVersion.V3)) {
            restores.extendReplayEpochs(store, recordTimeMs);
        }
    }

    public boolean hasNewEvidence(Report report) {
        return findNewEvidence(report).isPresent();
    }

    /** Must precede the merge of {@code report}. */
    public void addEvidence(Report report) {
        // A leader's no-op command is a report without a session.
        if (sessions.find(report.getStore()) != null) {
            startTimeout();
        }
        findNewEvidence(report).ifPresent(evidence -> {
            // A rebuilt store already has an entry, and its new nodes know nothing of the lost ledger.
            boolean isFirst = evidenceByStore.put(evidence.getStore(), evidence) == null;
            hasReportedEvidence |= isFirst;
            if (evidence.getIsAhead()) {
                confirmRestore(evidence.getStore());
            } else if (isFirst && isRestoreAssumed) {
                isRestoreAssumed = false;
                mayBeMove = true;
                collectionDeadlineMs = clock.getElapsedMs() + COLLECTION_TIMEOUT_MS;
            }
        });
    }

    private void startTimeout() {
        collectionDeadlineMs = Math.min(collectionDeadlineMs, clock.getElapsedMs() + COLLECTION_TIMEOUT_MS);
    }

    public void removeUnlessReplaying(int store) {
        if (!restores.isReplaying(store)) {
            evidenceByStore.remove(store);
            dependenciesByStore.remove(store);
        }
    }

    private Optional<StoreEvidence> findNewEvidence(Report report) {
        Session session = sessions.find(report.getStore());
        // A store that still counts as connected sends no watermark, and one of an earlier release never does.
        boolean isInformative = report.hasWatermark() || report.getFormatVersion() < FormatVersion.V3;
        if (!settings.isAtLeast(FormatVersion.V3)
                || session == null
                || !isInformative
                || !restores.isAwaited(session)) {
            return Optional.empty();
        }
        StoreEvidence recorded = evidenceByStore.getOrDefault(report.getStore(), StoreEvidence.getDefaultInstance());
        StoreEvidence evidence = StoreEvidence.newBuilder()
                .setStore(report.getStore())
                .setIsAhead(recorded.getIsAhead() || !report.hasWatermark() || isAhead(report.getWatermark(), session))
                .setCatalogSize(Math.max(
                        recorded.getCatalogSize(), report.getWatermark().getCatalogSize()))
                .setHasStockRecords(recorded.getHasStockRecords() || report.getFormatVersion() > FormatVersion.V1)
                .setHasImportDependencies(recorded.getHasImportDependencies() || report.hasWatermark())
                .build();
        return evidence.equals(recorded) ? Optional.empty() : Optional.of(evidence);
    }

    private boolean isAhead(LedgerWatermark watermark, Session session) {
        return watermark.getLedgerIndex() > backupLedgerIndex
                || watermark.getMergedPosition() > session.getMergedPosition()
                || watermark.getAppliedDirective() > session.getDirectives().getLastNumber()
                || watermark.getAppliedDirectiveEpoch() > session.getEpoch()
                || watermark.getCatalogSize() > table.getItemCount();
    }

    public boolean isCollecting() {
        return clock.getElapsedMs() < collectionDeadlineMs
                && findStoreWithoutEvidence().isPresent();
    }

    /** Returns whether the collection's timeout is running. It elapses only with the ledger's clock. */
    public boolean awaitsDeadline() {
        return collectionDeadlineMs != NO_DEADLINE && isCollecting();
    }

    /** Returns a store that has neither reported nor been merged since a proven restore. It alone may know an item or an account. */
    public Optional<Integer> findUnexaminedStore() {
        // Only a restore at format version 3 sets a deadline. An earlier one cannot be told from a move.
        return mayBeMove || collectionDeadlineMs == 0 ? Optional.empty() : findStoreWithoutEvidence();
    }

    private Optional<Integer> findStoreWithoutEvidence() {
        return sessions.getAll().stream()
                .filter(session -> restores.isAwaited(session) && !evidenceByStore.containsKey(session.getStore()))
                .map(Session::getStore)
                .findFirst();
    }

    /** Returns whether a replaying store may have operations that the lost ledger had merged, and that this one lacks. */
    public boolean mayLackOperations() {
        return (!mayBeMove || isCollecting()) && restores.isAnyStoreReplaying();
    }

    /** Returns whether a store may have signed up accounts in the lost ledger that this one lacks. */
    public boolean mayLackAccounts() {
        return restores.hasRestore() && !listStoresWithUnknownSignups().isEmpty();
    }

    /** Returns whether the collection or the first step of a pending resync can still reveal signups of the lost ledger. */
    public boolean awaitsLostSignups() {
        return awaitsFirstRestart()
                && (isCollecting()
                        || streamEvidence()
                                .anyMatch(
                                        evidence -> evidence.getIsAhead() && awaitsDependencies(evidence.getStore())));
    }

    /** A store without evidence is like any partitioned one if the hubs may only have moved, and the collection has ended. */
    public List<Integer> listStoresWithUnknownSignups() {
        boolean awaitsEvidence = isCollecting() || findUnexaminedStore().isPresent();
        return sessions.getAll().stream()
                .filter(restores::isAwaited)
                .map(Session::getStore)
                .filter(store -> !dependenciesByStore.containsKey(store))
                .filter(store -> Optional.ofNullable(evidenceByStore.get(store))
                        .map(StoreEvidence::getIsAhead)
                        .orElse(awaitsEvidence))
                .toList();
    }

    /** Records that a resync has recreated an item, or copied a store's import dependencies. */
    public void recordResyncStart() {
        isRestoreAssumed = false;
        hasResyncStarted |= settings.isAtLeast(FormatVersion.V3) && restores.hasRestore();
    }

    /** Records that a resync has copied all import dependencies of {@code store}, which include its signups. */
    public void recordCopiedDependencies(int store, long lastVersion1Position, long lastVersion1TimeMs) {
        recordResyncStart();
        if (restores.isReplaying(store)) {
            dependenciesByStore.put(
                    store,
                    CopiedDependencies.newBuilder()
                            .setStore(store)
                            .setLastVersion1Position(lastVersion1Position)
                            .setLastVersion1TimeMs(lastVersion1TimeMs)
                            .build());
        }
    }

    /** Returns whether no resync has reached the replaying {@code store}, unless it has reported a release without import dependencies. */
    private boolean awaitsDependencies(int store) {
        StoreEvidence evidence = evidenceByStore.get(store);
        return restores.isReplaying(store)
                && !dependenciesByStore.containsKey(store)
                && (evidence == null || evidence.getHasImportDependencies());
    }

    public CopiedDependencies getCopiedDependencies(int store) {
        return dependenciesByStore.getOrDefault(store, CopiedDependencies.getDefaultInstance());
    }

    /**
     * Returns whether a store that is ahead can supply import dependencies, and no resync has started. An import cannot wait
     * for all stores, because it must precede the merge of the reachable ones.
     */
    public boolean awaitsFirstDependencies() {
        return precedesResync()
                && streamEvidence().anyMatch(evidence -> evidence.getIsAhead() && evidence.getHasImportDependencies());
    }

    /** Returns whether {@link #awaitsFirstDependencies} is true, or may become so before the collection's deadline. */
    public boolean mayAwaitFirstDependencies() {
        return awaitsFirstDependencies() || (precedesResync() && !evidenceByStore.isEmpty() && isCollecting());
    }

    private boolean precedesResync() {
        return awaitsFirstRestart() && !hasResyncStarted;
    }

    public boolean mayBeMove() {
        return mayBeMove;
    }

    public boolean awaitsFirstRestart() {
        return restores.hasRestore() && !hasRestartedStore;
    }

    /** Returns a store that knows a lost item under the index that a new item would get. */
    public Optional<Integer> findStoreWithLostItems() {
        return streamEvidence()
                .filter(evidence -> evidence.getCatalogSize() > table.getItemCount())
                .map(StoreEvidence::getStore)
                .findFirst();
    }

    /** Returns whether the replaying {@code store} keeps stock records, which its session in the backup may not show. */
    public boolean hasStockRecords(int store) {
        return evidenceByStore
                .getOrDefault(store, StoreEvidence.getDefaultInstance())
                .getHasStockRecords();
    }

    private Stream<StoreEvidence> streamEvidence() {
        return evidenceByStore.values().stream()
                .filter(evidence -> restores.isAwaited(sessions.get(evidence.getStore())));
    }

    public void saveTo(LedgerImage.Builder image) {
        RestoreEvidenceImage evidence = RestoreEvidenceImage.newBuilder()
                .addAllStores(evidenceByStore.values())
                .addAllCopiedDependencies(dependenciesByStore.values())
                .setBackupLedgerIndex(backupLedgerIndex)
                .setCollectionDeadlineMs(collectionDeadlineMs)
                .setMayBeMove(mayBeMove)
                .setIsRestoreAssumed(isRestoreAssumed)
                .setHasReportedEvidence(hasReportedEvidence)
                .setHasRestartedStore(hasRestartedStore)
                .setHasResyncStarted(hasResyncStarted)
                .build();
        if (!evidence.equals(RestoreEvidenceImage.getDefaultInstance())) {
            image.setRestoreEvidence(evidence);
        }
    }

    public void restoreFrom(LedgerImage image) {
        RestoreEvidenceImage evidence = image.getRestoreEvidence();
        evidence.getStoresList().forEach(store -> evidenceByStore.put(store.getStore(), store));
        evidence.getCopiedDependenciesList().forEach(copied -> dependenciesByStore.put(copied.getStore(), copied));
        backupLedgerIndex = evidence.getBackupLedgerIndex();
        collectionDeadlineMs = evidence.getCollectionDeadlineMs();
        mayBeMove = evidence.getMayBeMove();
        isRestoreAssumed = evidence.getIsRestoreAssumed();
        hasReportedEvidence = evidence.getHasReportedEvidence();
        hasRestartedStore = evidence.getHasRestartedStore();
        hasResyncStarted = evidence.getHasResyncStarted();
    }

    /** Returns whether the store of {@code session} is not retiring and has an ended generation. False below version 3. */
    public boolean mayHaveLostLog(Session session) {
        return settings.isAtLeast(FormatVersion.V3)
                && !session.isRetiring()
                && Generations.getGeneration(session.getMergedPosition()) > 0;
    }
}
