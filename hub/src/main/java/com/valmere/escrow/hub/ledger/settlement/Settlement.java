package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.allocation.Recalls;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.common.SaleRanges;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.settlement.OpenClaims.Claim;
import com.valmere.escrow.hub.ledger.stock.Decreases;
import com.valmere.escrow.hub.ledger.stock.Stock;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.SalePositions;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.CompensationCopy;
import com.valmere.escrow.protocol.wire.SessionMode;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.BitSet;
import java.util.List;

/**
 * Turns deficits into compensations. A key is in <em>deficit</em> when the exclusive parts of live stores exceed its balance, or its
 * balance is below {@code -debt}.
 *
 * <p>The store whose report reveals a deficit opens a claim. If recalls clear the deficit, there was no overrun.
 * Otherwise the claim waits until the stores that held the key have released it or are partitioned; only then is the
 * overrun known, and the command that closes the claim writes its one compensation.
 *
 * <p>A count's loss opens a claim too. What it or a write-off leaves missing is <em>shortfall</em>, which is not compensated. Only an undo
 * withdraws units that backlogs may have sold, so its overrun goes to the backlogs that would have had one without the mistake.
 *
 * <p>After a restore, a store that has not reported yet may bring the credits that another one has spent. While one is awaited, an
 * overrun's claim is <em>deferred</em>: it stays open, but its store can connect. After a grace period, that needs evidence of such a credit.
 */
public final class Settlement {
    private final Sessions sessions;
    private final Recalls recalls;
    private final Compensator compensator;
    private final Stock stock;
    private final Restores restores;
    private final RestoredBacklogs restoredBacklogs;
    private final OpenClaims openClaims;
    private final LongSortedSet postponedKeys = new LongAVLTreeSet();

    public Settlement(
            EscrowTable table,
            Sessions sessions,
            Recalls recalls,
            Catalog catalog,
            Records records,
            Stock stock,
            Restores restores) {
        this.sessions = sessions;
        this.recalls = recalls;
        this.stock = stock;
        this.restores = restores;
        openClaims = new OpenClaims(sessions);
        restoredBacklogs = new RestoredBacklogs(table, restores, stock.getMissingUnits());
        compensator = new Compensator(table, sessions, catalog, records, stock, restoredBacklogs);
    }

    RestoredBacklogs getRestoredBacklogs() {
        return restoredBacklogs;
    }

    public boolean hasClaims(long key) {
        return openClaims.hasClaims(key);
    }

    /** Returns the keys that the next tick must review, because a review has postponed their recalls. The tick clears the set. */
    public LongSortedSet getPostponedKeys() {
        return postponedKeys;
    }

    /** Returns the keys that need a review because the deferral of a claim has ended. */
    public LongList listResumableKeys() {
        LongList keys = new LongArrayList();
        if (openClaims.hasDeferredClaims() && !restores.defersClaims()) {
            openClaims.forEachKey((key, claims) -> {
                if (claims.stream().anyMatch(claim -> claim.isDeferred && !awaitsStagedSales(claim))) {
                    keys.add(key);
                }
            });
        }
        return keys;
    }

    /** Returns whether a tick must end the grace period of a restore. */
    public boolean awaitsGraceEnd() {
        return openClaims.hasDeferredClaims() && restores.isGraceRunning();
    }

    /** Returns the keys that need a review because this call has ended the grace period. */
    public LongList endGraceIfDue() {
        LongList keys = new LongArrayList();
        if (restores.endGraceIfDue()) {
            openClaims.forEachKey((key, _) -> keys.add(key.longValue()));
        }
        return keys;
    }

    public void recordLostGrant(long key) {
        restoredBacklogs.recordLostGrant(key);
    }

    void openClaimIfInDeficit(Escrow escrow, Session session) {
        // In a storm, every fence comes here for every overcommitted item, and few of them are in deficit.
        if (!escrow.hasFlag(Escrow.Flag.SATURATED) && sessions.isShortagePartitioned(escrow)) {
            return;
        }
        if (isInDeficit(escrow)) {
            BitSet awaitedStores = sessions.getHolderIndex().findLiveExclusiveStores(escrow);
            openClaims.addClaim(escrow.getKey(), new Claim(session, session.getEpoch(), awaitedStores));
            session.addOpenClaims(1);
        }
    }

    /**
     * Adds to the store's latest claim on the key, if it has one. A negative {@code spent} lowers it, at most to 0. What a connected
     * store sells of its exclusive part before a recall was granted by the shard, so it is no overrun.
     */
    void addDebit(long key, Session session, long spent, long writtenOff, boolean isGranted, SalePositions positions) {
        Claim claim = openClaims.findLatestClaim(key, session);
        if (claim != null) {
            claim.salePositions = claim.spent == 0 ? positions : SaleRanges.joinRanges(claim.salePositions, positions);
            long granted = isGranted && Keys.isItem(key) ? Math.max(0, spent) : 0;
            claim.spent = Math.max(0, Quantities.add(claim.spent, spent - granted));
            claim.decrease = Quantities.add(claim.decrease, writtenOff + granted);
        }
    }

    /** Exempts {@code quantity} units of the store's latest claim, because their customers hold goods that no record had. */
    void addUnitsInHand(long key, Session session, long quantity) {
        Claim claim = openClaims.findLatestClaim(key, session);
        if (claim != null) {
            claim.inHand = Quantities.add(claim.inHand, quantity);
        }
    }

    /** Raises the spending of the store's latest claim to {@code quantity}. A restored backlog's earlier credits must not offset a cut. */
    void raiseSpending(long key, Session session, long quantity) {
        Claim claim = openClaims.findLatestClaim(key, session);
        if (claim != null && restores.isRestoredEpoch(session.getStore(), claim.epoch)) {
            claim.spent = Math.max(claim.spent, quantity);
        }
    }

    void addUnsettledDebit(long key, long quantity) {
        restoredBacklogs.addUnsettledDebit(key, quantity);
    }

    /** Takes a compensation from the reset of {@code session}. It has no effect if the shard has it. */
    public void restoreCompensation(Escrow escrow, Session session, CompensationCopy copy) {
        compensator.restoreCompensation(escrow, session, copy);
    }

    private void claimDecrease(Item item, Decreases.Decrease decrease) {
        Session session = decrease.session();
        restoredBacklogs.addTotals(item, session, 0, decrease.quantity(), 0);
        // An older claim may no longer await every holder.
        openClaimIfInDeficit(item, session);
        Claim claim = openClaims.findLatestClaim(item.getKey(), session);
        if (claim != null) {
            claim.decrease = Quantities.add(claim.decrease, decrease.quantity());
            claim.withdrawn = Quantities.add(claim.withdrawn, decrease.withdrawn());
            claim.raisedLimit = Quantities.add(claim.raisedLimit, decrease.raisedLimit());
        }
    }

    /** Closes the key's claims that no longer wait, recalls for the others, and lets credits repay its debt. */
    public void settleClaims(Escrow escrow) {
        restoredBacklogs.repayEarlierDebt(escrow);
        if (escrow instanceof Item item) {
            stock.getDecreases().take(item.getKey()).forEach(decrease -> claimDecrease(item, decrease));
        }
        List<Claim> claims = openClaims.getClaims(escrow.getKey());
        if (claims.isEmpty() && escrow.getDebt() == 0) {
            return;
        }
        // Unless the pool is negative, no claim has to wait for any holder.
        boolean awaitsHolders = !escrow.mayHaveStandby() || escrow.getPool() < 0;
        for (Claim claim : List.copyOf(claims)) {
            if (awaitsHolders) {
                removeReleasedStores(escrow, claim.awaitedStores);
            } else {
                claim.awaitedStores.clear();
            }
            openClaims.setDeferred(
                    claim,
                    !isWaiting(claim)
                            && escrow.getOverrun() > 0
                            && (mayLackCredits(escrow, claim, claims) || awaitsStagedSales(claim)));
            if (!isWaiting(claim) && !claim.isDeferred) {
                openClaims.closeClaim(escrow.getKey(), claim);
                settleOverrun(escrow, claim);
            }
        }
        if (!isInDeficit(escrow)) {
            List.copyOf(claims).forEach(claim -> openClaims.closeClaim(escrow.getKey(), claim));
            // Credits repay debt only now: until here, a recovering store could still have spent them.
            escrow.repayDebt();
        } else if (!claims.isEmpty()) {
            recallForDeficit(escrow);
        }
    }

    /** Checks the stores that this command has changed, and as many others as it takes to find one that is still awaited. */
    private void removeReleasedStores(Escrow escrow, BitSet awaitedStores) {
        BitSet touchedStores = sessions.getTouchedStores();
        for (int store = touchedStores.nextSetBit(0); store >= 0; store = touchedStores.nextSetBit(store + 1)) {
            if (awaitedStores.get(store) && !isLiveHolder(escrow, sessions.get(store))) {
                awaitedStores.clear(store);
            }
        }
        while (!awaitedStores.isEmpty() && !isLiveHolder(escrow, sessions.get(awaitedStores.length() - 1))) {
            awaitedStores.clear(awaitedStores.length() - 1);
        }
    }

    private boolean mayLackCredits(Escrow escrow, Claim claim, List<Claim> claimsOfKey) {
        // A missing store may have the compensation of its own claim.
        if (restores.hasGraceEnded()
                && !restores.isMissing(claim.session.getStore())
                && !restoredBacklogs.mayLackCredit(escrow)) {
            return false;
        }
        return restores.defersClaim(claim.session.getStore(), claim.epoch)
                || (restores.defersClaims() && claimsOfKey.stream().anyMatch(other -> other.isDeferred));
    }

    /** A rebuild merges a lost store's losses, but stages the claims for its sales until the new store reports. */
    private static boolean awaitsStagedSales(Claim claim) {
        return claim.decrease > 0
                && claim.spent == 0
                && !claim.session.isLive()
                && claim.session.toView().getStagedEntryCount() > 0;
    }

    private static boolean isWaiting(Claim claim) {
        return !claim.awaitedStores.isEmpty();
    }

    /** Recalls from the recovering stores alone if that can clear the deficit, and else from every live store. */
    private void recallForDeficit(Escrow escrow) {
        if (!recalls.isReviewDue(sessions.getHolderIndex().countRecalledStores(escrow.getKey()))) {
            postponedKeys.add(escrow.getKey());
            return;
        }
        long expectedExclusive = getLiveExclusive(escrow);
        for (Session holder : sessions.getHolderIndex().listRecalledStores(escrow)) {
            expectedExclusive -= escrow.getExclusive(holder) - Recalls.getExpectedExclusive(escrow, holder);
        }
        // Spent standby leaves a small deficit on most items of a long cut. Recalling every exclusive part would make
        // the chain borrow them all.
        if (escrow instanceof Item item && item.mayHaveStandby() && item.getBalance() > 0) {
            long excess = expectedExclusive - item.getBalance();
            recalls.refillPool(item, recalls.findDonors(item, excess, 0, _ -> true), excess);
            return;
        }
        if (expectedExclusive == 0) {
            return;
        }
        List<Session> liveHolders = sessions.getHolders(escrow);
        liveHolders.removeIf(holder -> !isLiveHolder(escrow, holder));
        long connectedExclusive = liveHolders.stream()
                .filter(holder -> holder.getMode() == SessionMode.SESSION_MODE_CONNECTED)
                .mapToLong(escrow::getExclusive)
                .sum();
        boolean mustRecallAll = isInDeficit(escrow, connectedExclusive);
        for (Session holder : liveHolders) {
            if (mustRecallAll || holder.getMode() == SessionMode.SESSION_MODE_RECOVERY) {
                recalls.lowerExclusive(escrow, holder, 0);
            }
        }
    }

    /** Call after closing {@code claim}. Its decrease becomes shortfall only once the key's other claims are compensated. */
    private void settleOverrun(Escrow escrow, Claim claim) {
        boolean isRestored = restores.isRestoredEpoch(claim.session.getStore(), claim.epoch);
        long restoredShortfall = isRestored ? restoredBacklogs.computeShortfall(escrow) : 0;
        claim.decrease = Math.max(claim.decrease, restoredShortfall);
        long overrun = Math.min(claim.spent, escrow.getOverrun() - restoredShortfall);
        long inHand = Math.min(claim.inHand, overrun);
        compensator.addCompensation(escrow, claim.session, claim.epoch, overrun - inHand, claim.salePositions);
        if (!(escrow instanceof Item item)) {
            return;
        }
        stock.getRecentMerges().settleBacklog(item, claim.session.getStore(), overrun + restoredShortfall);
        claim.decrease = Quantities.add(claim.decrease, inHand);
        claim.raisedLimit = Quantities.add(claim.raisedLimit, inHand);
        if ((claim.decrease | claim.withdrawn) == 0 || item.getOverrun() == 0) {
            return;
        }
        List<Claim> otherClaims = openClaims.getClaims(item.getKey());
        if (!otherClaims.isEmpty()) {
            Claim last = otherClaims.getLast();
            last.decrease = Quantities.add(last.decrease, claim.decrease);
            last.withdrawn = Quantities.add(last.withdrawn, claim.withdrawn);
            last.raisedLimit = Quantities.add(last.raisedLimit, claim.raisedLimit);
            return;
        }
        if (claim.withdrawn > 0) {
            compensator.compensateRevealedOverruns(item);
        }
        long shortfall = Math.min(claim.decrease, item.getOverrun());
        if (shortfall > 0) {
            stock.getMissingUnits().addShortfall(item, claim.session, shortfall, claim.raisedLimit);
            restoredBacklogs.recordShortfall(item.getKey());
        }
    }

    private boolean isInDeficit(Escrow escrow) {
        return isInDeficit(escrow, getLiveExclusive(escrow));
    }

    private static boolean isInDeficit(Escrow escrow, long liveExclusive) {
        return liveExclusive > Math.max(0, escrow.getBalance()) || escrow.getOverrun() > 0;
    }

    /** The totals of a saturated key may differ from its cells. */
    private long getLiveExclusive(Escrow escrow) {
        return escrow.hasFlag(Escrow.Flag.SATURATED)
                ? sessions.getLiveHolders(escrow).stream()
                        .mapToLong(escrow::getExclusive)
                        .sum()
                : escrow.getTotalExclusive()
                        - sessions.getHolderIndex().getPartitionedSlices(escrow).exclusive();
    }

    private static boolean isLiveHolder(Escrow escrow, Session session) {
        return session.isLive() && escrow.getExclusive(session) != 0;
    }

    /** Call after the last review of a command. */
    public void finishCommand() {
        if (restores.awaitsSettlement() && openClaims.isEmpty() && !restores.expectsClaims()) {
            restoredBacklogs.finishSettlement(compensator::settleRepaidUnits);
            sessions.getAll().forEach(compensator::sendSettledPosition);
        }
    }

    public void saveTo(LedgerImage.Builder image) {
        restoredBacklogs.saveTo(image.getStockBuilder());
        image.getStockBuilder().addAllPostponedClaimKeys(postponedKeys);
        openClaims.saveTo(image);
    }

    public void restoreFrom(LedgerImage image) {
        restoredBacklogs.restoreFrom(image.getStock());
        postponedKeys.addAll(image.getStock().getPostponedClaimKeysList());
        openClaims.restoreFrom(image);
    }
}
