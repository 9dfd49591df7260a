package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.session.RestoreEvidence;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.AddImportDependencies;
import com.valmere.escrow.hub.wire.LaterFind;
import com.valmere.escrow.hub.wire.RecentCount;
import com.valmere.escrow.hub.wire.RepeatedFind;
import com.valmere.escrow.protocol.wire.CountDecision;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the effect of each count and find at its store, from which a resync brings it back. The effect depends on the order in which the
 * shard merged the stores, and their histories do not show that order.
 */
public final class CountDecisionLog {
    private final EscrowTable table;
    private final Restores restores;
    private final RestoreEvidence restoreEvidence;
    private final LedgerClock clock;
    /** Those of a lost ledger, by store and id, and the latest by store and item. */
    private final RecordTable<CountDecision> lostDecisions;
    /** By item key. */
    private final RecordTable<RepeatedFind> repeatedFinds;

    /** The command for which {@link #isAnyStoreReplaying} is cached. */
    private long cachedLedgerIndex = -1;

    private boolean isAnyStoreReplaying;

    public CountDecisionLog(
            EscrowTable table, Restores restores, RestoreEvidence restoreEvidence, LedgerClock clock, RecordFile file) {
        this.table = table;
        this.restores = restores;
        this.restoreEvidence = restoreEvidence;
        this.clock = clock;
        this.lostDecisions = new RecordTable<>(file, "count-decisions", CountDecision.parser());
        this.repeatedFinds = new RecordTable<>(file, "repeated-finds", RepeatedFind.parser());
    }

    /** Returns the valid decisions of {@code command}. A copy never replaces the finding store's own decision. */
    List<CountDecision> addLostDecisions(AddImportDependencies command) {
        if (!restores.isReplaying(command.getStore())) {
            return List.of();
        }
        List<CountDecision> decisions = command.getCountDecisionsList().stream()
                .filter(decision -> table.isValidKey(decision.getKey()))
                .toList();
        for (CountDecision decision : decisions) {
            int findingStore = decision.getFindingStore();
            if (findingStore != 0) {
                if (findLostDecision(findingStore, decision.getId()) == null) {
                    lostDecisions.put(formatKey(findingStore, decision.getId()), decision);
                    lostDecisions.put(formatCopiesKey(findingStore, decision.getFindId()), decision);
                }
            } else if (!Objects.equals(decision, findLostDecision(command.getStore(), decision.getId()))) {
                lostDecisions.put(formatKey(command.getStore(), decision.getId()), decision);
                advanceLatestDecision(command.getStore(), decision);
            }
        }
        return decisions;
    }

    @Nullable
    Item findItem(CountDecision decision) {
        return table.find(decision.getKey()) instanceof Item item ? item : null;
    }

    Item getItem(int itemIndex) {
        return table.getItem(itemIndex);
    }

    /** Records that no decision of {@code store} on the item of {@code decision} is missing up to that one. */
    void advanceLatestDecision(int store, CountDecision decision) {
        if (!hasLostDecisionSince(store, decision.getKey(), decision.getDecidedAtMs())) {
            lostDecisions.put(formatLatestKey(store, decision.getKey()), decision);
        }
    }

    @Nullable
    CountDecision findLostDecision(int store, long id) {
        return lostDecisions.find(formatKey(store, id));
    }

    /** Returns the revisions of find {@code findId} that correcting stores have supplied. */
    List<CountDecision> listCopiedRevisions(Session session, long findId) {
        return restores.hasRestore()
                ? lostDecisions.listVersions(formatCopiesKey(session.getStore(), findId))
                : List.of();
    }

    RepeatedFind addRepeatedFind(Item item, LaterFind.Builder find, long decisionId) {
        RepeatedFind entry = RepeatedFind.newBuilder()
                .setFind(find)
                .setDecisionId(decisionId)
                .setLedgerIndex(clock.getLedgerIndex())
                .build();
        repeatedFinds.put(Long.toString(item.getKey()), entry);
        return entry;
    }

    /** Returns them in the order in which this ledger merged them. */
    List<RepeatedFind> listRepeatedFinds(Item item) {
        return restores.hasRestore()
                ? repeatedFinds.listVersions(Long.toString(item.getKey())).reversed()
                : List.of();
    }

    /** Returns whether {@code store} has a decision on {@code itemKey} of {@code timeMs} or later, and so all earlier ones. */
    boolean hasLostDecisionSince(int store, long itemKey, long timeMs) {
        CountDecision latest = lostDecisions.find(formatLatestKey(store, itemKey));
        return latest != null && latest.getDecidedAtMs() >= timeMs;
    }

    /** Returns the lost ledger's decision {@code id} and then its revisions, or nothing. */
    List<CountDecision> listLostDecisions(Session session, long id) {
        return restores.isReplaying(session.getStore()) ? listDecisionsFrom(session, id) : List.of();
    }

    /** Like {@link #listLostDecisions}, also for a store that is no longer replaying. */
    List<CountDecision> listDecisionsFrom(Session session, long id) {
        if (id == 0) {
            return List.of();
        }
        List<CountDecision> decisions = new ArrayList<>();
        while (true) {
            CountDecision decision = findLostDecision(session.getStore(), id + decisions.size());
            if (decision == null) {
                return decisions;
            }
            decisions.add(decision);
        }
    }

    /** Returns whether a resync may yet bring counts that a lost ledger had decided. */
    boolean mayLackDecidedCounts() {
        if (cachedLedgerIndex != clock.getLedgerIndex()) {
            cachedLedgerIndex = clock.getLedgerIndex();
            isAnyStoreReplaying = restores.hasRestore() && restores.isAnyStoreReplaying();
        }
        return isAnyStoreReplaying;
    }

    /** Returns whether an import row is provisional. Until the first restart it repeats a lost row, which keeps its order. */
    boolean isRowProvisional() {
        return !restoreEvidence.awaitsFirstRestart() && mayLackDecidedCounts();
    }

    /** Sends the decision with the {@code decision_id} of {@code count}. */
    void sendDecision(Item item, Session session, RecentCount.Builder count, long unlocatedChange) {
        CountDecision.Builder decision = CountDecision.newBuilder()
                .setId(count.getDecisionId())
                .setUnlocatedChange(unlocatedChange)
                .setRecordChange(count.getRecordChange())
                .setPriorBalance(Counts.getEffectiveBalance(count))
                .setPriorUnlocated(count.getPriorUnlocated())
                .setDecidedAtMs(Math.max(1, clock.getWallTimeMs()))
                .setFollowsCount(count.getFollowsCount())
                .setIsUnsettled(!count.getIsCorrection() && Counts.withholdsForOverrun(count));
        if (count.getIsCorrection()) {
            decision.setLaterCountsChange(count.getLaterCountsChange())
                    .addAllRevisedRowStores(count.getRevisedRowStoresList())
                    .addAllRevisedRowChanges(count.getRevisedRowChangesList());
        }
        sendToStore(item, session, decision);
    }

    /** Marks decision {@code id} as uncertain, so that the resync after another restore names {@code item} again. */
    static void sendUncertainty(Item item, Session session, long id) {
        sendToStore(
                item,
                session,
                CountDecision.newBuilder().setId(id).setIsAmendment(true).setIsUncertain(true));
    }

    /** Reports that the waiting decrease of decision {@code id} has stopped at zero, and left {@code remainder} units. */
    static void sendAmendment(Item item, Session session, long id, long remainder) {
        sendToStore(
                item,
                session,
                CountDecision.newBuilder().setId(id).setIsAmendment(true).setUnlocatedChange(remainder));
    }

    /** Reports that the count of decision {@code id} followed the cancellation of {@code cancelled} more units. Its feed entry stays the same. */
    static void sendRecordAmendment(Item item, Session session, long id, long cancelled) {
        sendToStore(
                item,
                session,
                CountDecision.newBuilder()
                        .setId(id)
                        .setIsAmendment(true)
                        .setRecordChange(cancelled)
                        .setUnlocatedChange(-cancelled));
    }

    /** Ignores a {@code decision} without an id. */
    static void sendToStore(Item item, Session session, CountDecision.Builder decision) {
        if (decision.getId() != 0 && !session.isRetiring()) {
            session.getDirectives()
                    .addCountDecision(decision.setKey(item.getKey())
                            .setPosition(session.getMergedPosition())
                            .build());
        }
    }

    /** Returns the id of the revision that follows decision {@code id}, or 0 for 0. */
    static long getRevisionId(long id) {
        return id == 0 ? 0 : id + 1;
    }

    private static String formatLatestKey(int store, long itemKey) {
        return store + "/latest/" + itemKey;
    }

    private static String formatCopiesKey(int store, long findId) {
        return store + "/copies/" + findId;
    }

    static String formatKey(int store, long id) {
        return store + "/" + id;
    }
}
