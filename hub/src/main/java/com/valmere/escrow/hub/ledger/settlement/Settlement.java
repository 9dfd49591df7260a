package com.valmere.escrow.hub.ledger.settlement;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.allocation.Recalls;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.stock.Decreases;
import com.valmere.escrow.hub.ledger.stock.Stock;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.ClaimImage;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.wire.CompensationCopy;
import com.valmere.escrow.protocol.wire.SessionMode;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns deficits into compensations. A key is in <em>deficit</em> when the exclusive parts of live stores exceed its balance, or its
 * balance is below {@code -debt}.
 *
 * <p>The store whose report reveals a deficit opens a claim. If recalls clear the deficit, there was no overrun.
 * Otherwise the claim waits until the stores that held the key have released it or are partitioned; only then is the
 * overrun known, and the command that closes the claim writes its one compensation.
 *
 * <p>A count's loss opens a claim too. What it leaves missing is <em>shortfall</em>, which is not compensated. Only a correction
 * withdraws units that backlogs may have sold, so its overrun goes to the stores that have had a backlog.
 *
 * <p>After a restore, a store that has not reported yet may bring the credits that another one has spent. Until all have, an
 * overrun's claim is <em>deferred</em>: it stays open, but its store can connect.
 */
public final class Settlement {
    /** A possible overrun. */
    private static final class Claim {
        final Session session;
        final long epoch;
        final BitSet awaitedStores;
        long spent;
        long decrease;
        long withdrawn;
        long raisedLimit;
        boolean isDeferred;

        Claim(Session session, long epoch, BitSet awaitedStores) {
            this.session = session;
            this.epoch = epoch;
            this.awaitedStores = awaitedStores;
        }
    }

    /** Marks a deferred claim in {@code ClaimImage.awaited_stores}. Store numbers start at 1. */
    private static final int DEFERRED_BIT = 0;

    private final Sessions sessions;
    private final Recalls recalls;
    private final Compensator compensator;
    private final Stock stock;
    private final Restores restores;
    private final RestoredBacklogs restoredBacklogs;
    private final BacklogRanges backlogRanges = new BacklogRanges();
    private int deferredClaimCount;
    private final Long2ObjectMap<List<Claim>> claimsByKey = new Long2ObjectOpenHashMap<>();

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
        restoredBacklogs = new RestoredBacklogs(table, restores, stock.getMissingUnits());
        compensator = new Compensator(table, sessions, catalog, records, stock, restoredBacklogs);
    }

    BacklogRanges getBacklogRanges() {
        return backlogRanges;
    }

    public boolean hasClaims(long key) {
        return claimsByKey.containsKey(key);
    }

    /** Returns the keys that need a review because the deferral of a claim has ended. */
    public LongList listResumableKeys() {
        LongList keys = new LongArrayList();
        LongSet overrunKeys = stock.getDecreases().getDeferredKeys();
        if ((deferredClaimCount > 0 || !overrunKeys.isEmpty()) && !restores.defersClaims()) {
            keys.addAll(overrunKeys);
            claimsByKey.forEach((key, claims) -> {
                if (claims.stream().anyMatch(claim -> claim.isDeferred && !awaitsStagedSales(claim))) {
                    keys.add(key);
                }
            });
        }
        return keys;
    }

    void openClaimIfInDeficit(Escrow escrow, Session session) {
        // In a storm, every fence comes here for every overcommitted item, and few of them are in deficit.
        if (!escrow.hasFlag(Escrow.Flag.SATURATED) && sessions.isShortagePartitioned(escrow)) {
            return;
        }
        List<Session> liveHolders = getLiveHolders(escrow);
        if (isInDeficit(escrow, liveHolders)) {
            addClaim(escrow.getKey(), new Claim(session, session.getEpoch(), toStoreSet(liveHolders)));
            session.addOpenClaims(1);
        }
    }

    /** Adds to the store's latest claim on the key, if it has one. A negative {@code quantity} lowers it, at most to 0. */
    void addSpending(long key, Session session, long quantity) {
        Claim claim = findLatestClaim(key, session);
        if (claim != null) {
            claim.spent = Math.max(0, Quantities.add(claim.spent, quantity));
        }
    }

    /** Raises the spending of the store's latest claim to {@code quantity}. A restored backlog's earlier credits must not offset a cut. */
    void raiseSpending(long key, Session session, long quantity) {
        Claim claim = findLatestClaim(key, session);
        if (claim != null && restores.isRestoredEpoch(session.getStore(), claim.epoch)) {
            claim.spent = Math.max(claim.spent, quantity);
        }
    }

    /** Adds to the store's net sales of the item in cuts that no ledger has settled. */
    void addUnsettledSales(Item item, Session session, long quantity) {
        restoredBacklogs.addTotals(item, session, quantity, 0);
    }

    void addUnsettledDebit(long key, long quantity) {
        restoredBacklogs.addUnsettledDebit(key, quantity);
    }

    /** Takes a compensation from the reset of {@code session}. It has no effect if the shard has it. */
    public void restoreCompensation(Escrow escrow, Session session, CompensationCopy copy) {
        compensator.restoreCompensation(escrow, session, copy);
    }

    private void claimDecreases(Item item) {
        Decreases decreases = stock.getDecreases();
        for (Decreases.Decrease decrease : decreases.take(item.getKey())) {
            Session session = decrease.session();
            if (decrease.coveredOverrun() > 0 && restores.defersClaim(session.getStore(), session.getEpoch())) {
                decreases.defer(item.getKey(), decrease);
            } else {
                claimDecrease(item, decrease);
            }
        }
        if (decreases.getDeferredKeys().contains(item.getKey()) && !restores.defersClaims()) {
            decreases.takeDeferred(item.getKey()).forEach(decrease -> claimDecrease(item, decrease));
        }
    }

    private void claimDecrease(Item item, Decreases.Decrease decrease) {
        Session session = decrease.session();
        long oldBalance = item.getBalance();
        compensateHiddenOverrun(item, stock.reserveGains(item, decrease), session);
        long reserved = oldBalance - item.getBalance();
        restoredBacklogs.addTotals(item, session, 0, decrease.quantity());
        // An older claim may no longer await every holder.
        openClaimIfInDeficit(item, session);
        Claim claim = findLatestClaim(item.getKey(), session);
        if (claim != null) {
            claim.decrease = Quantities.add(claim.decrease, decrease.quantity() + reserved);
            claim.withdrawn = Quantities.add(claim.withdrawn, decrease.withdrawn());
            claim.raisedLimit = Quantities.add(claim.raisedLimit, decrease.raisedLimit());
        }
    }

    /** A sale is compensated once, so an open claim loses those of its sales that this charges. A store's older sales come first. */
    private void compensateHiddenOverrun(Item item, long overrun, Session firstSeller) {
        List<Claim> claims = claimsByKey.getOrDefault(item.getKey(), List.of());
        long[] oldSales = claims.stream()
                .mapToLong(claim -> item.getSums().getBacklogSales(claim.session))
                .toArray();
        compensator.compensateBacklogs(item, overrun, firstSeller);
        for (int index = 0; index < oldSales.length; index++) {
            Claim claim = claims.get(index);
            long sales = item.getSums().getBacklogSales(claim.session);
            claim.spent = Math.max(claim.spent - (oldSales[index] - sales), Math.min(claim.spent, sales));
        }
    }

    private @Nullable Claim findLatestClaim(long key, Session session) {
        for (Claim claim : claimsByKey.getOrDefault(key, List.of()).reversed()) {
            if (claim.session.equals(session)) {
                return claim;
            }
        }
        return null;
    }

    /** Closes the key's claims that no longer wait, recalls for the others, and lets credits repay its debt. */
    public void settleClaims(Escrow escrow) {
        restoredBacklogs.repayEarlierDebt(escrow);
        if (escrow instanceof Item item) {
            claimDecreases(item);
        }
        List<Claim> claims = claimsByKey.getOrDefault(escrow.getKey(), List.of());
        if (claims.isEmpty() && escrow.getDebt() == 0) {
            return;
        }
        // Unless the pool is negative, no claim has to wait for any holder.
        List<Session> liveHolders =
                escrow.mayHaveStandby() && escrow.getPool() >= 0 ? List.of() : getLiveHolders(escrow);
        BitSet liveHolderStores = toStoreSet(liveHolders);
        for (Claim claim : List.copyOf(claims)) {
            claim.awaitedStores.and(liveHolderStores);
            setDeferred(
                    claim,
                    !isWaiting(claim)
                            && escrow.getOverrun() > 0
                            && (mayLackCredits(claim, claims) || awaitsStagedSales(claim)));
            if (!isWaiting(claim) && !claim.isDeferred) {
                closeClaim(escrow.getKey(), claim);
                settleOverrun(escrow, claim);
            }
        }
        if (!isInDeficit(escrow, liveHolders)) {
            List.copyOf(claims).forEach(claim -> closeClaim(escrow.getKey(), claim));
            // Credits repay debt only now: until here, a recovering store could still have spent them.
            escrow.repayDebt();
        } else if (!claims.isEmpty()) {
            recallForDeficit(escrow, liveHolders);
        }
    }

    private boolean mayLackCredits(Claim claim, List<Claim> claimsOfKey) {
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

    private void setDeferred(Claim claim, boolean isDeferred) {
        if (claim.isDeferred != isDeferred) {
            markDeferred(claim, isDeferred);
            sessions.markForReview(claim.session);
        }
    }

    private void markDeferred(Claim claim, boolean isDeferred) {
        int change = isDeferred ? 1 : -1;
        claim.isDeferred = isDeferred;
        deferredClaimCount += change;
        claim.session.addDeferredClaims(change);
    }

    private static ByteString encodeAwaitedStores(Claim claim) {
        BitSet bits = (BitSet) claim.awaitedStores.clone();
        bits.set(DEFERRED_BIT, claim.isDeferred);
        return ByteString.copyFrom(bits.toByteArray());
    }

    private static boolean isWaiting(Claim claim) {
        return !claim.awaitedStores.isEmpty();
    }

    /** Recalls from the recovering stores alone if that can clear the deficit, and else from every live store. */
    private void recallForDeficit(Escrow escrow, List<Session> liveHolders) {
        // Spent standby leaves a small deficit on most items of a long cut. Recalling every exclusive part would make
        // the chain borrow them all.
        if (escrow instanceof Item item && item.mayHaveStandby() && item.getBalance() > 0) {
            long expectedExclusive = liveHolders.stream()
                    .mapToLong(holder -> Recalls.getExpectedExclusive(item, holder))
                    .sum();
            recalls.refillPool(item, liveHolders, expectedExclusive - item.getBalance());
            return;
        }
        List<Session> connectedHolders = liveHolders.stream()
                .filter(holder -> holder.getMode() == SessionMode.SESSION_MODE_CONNECTED)
                .toList();
        boolean mustRecallAll = isInDeficit(escrow, connectedHolders);
        for (Session holder : liveHolders) {
            if (mustRecallAll || holder.getMode() == SessionMode.SESSION_MODE_RECOVERY) {
                recalls.lowerExclusive(escrow, holder, 0);
            }
        }
    }

    /** Call after closing {@code claim}. Its decrease becomes shortfall only once the key's other claims are compensated. */
    private void settleOverrun(Escrow escrow, Claim claim) {
        long restoredShortfall = restores.isRestoredEpoch(claim.session.getStore(), claim.epoch)
                ? restoredBacklogs.computeShortfall(escrow)
                : 0;
        claim.decrease = Math.max(claim.decrease, restoredShortfall);
        compensator.addCompensation(
                escrow, claim.session, claim.epoch, Math.min(claim.spent, escrow.getOverrun() - restoredShortfall));
        if (!(escrow instanceof Item item) || (claim.decrease | claim.withdrawn) == 0 || item.getOverrun() == 0) {
            return;
        }
        List<Claim> otherClaims = claimsByKey.get(item.getKey());
        if (otherClaims != null) {
            Claim last = otherClaims.getLast();
            last.decrease = Quantities.add(last.decrease, claim.decrease);
            last.withdrawn = Quantities.add(last.withdrawn, claim.withdrawn);
            last.raisedLimit = Quantities.add(last.raisedLimit, claim.raisedLimit);
            return;
        }
        compensator.compensateBacklogs(item, Math.min(claim.withdrawn, item.getOverrun()), null);
        long shortfall = Math.min(claim.decrease, item.getOverrun());
        if (shortfall > 0) {
            stock.getMissingUnits().addShortfall(item, claim.session, shortfall, claim.raisedLimit);
            restoredBacklogs.recordShortfall(item.getKey());
        }
    }

    private static boolean isInDeficit(Escrow escrow, List<Session> liveHolders) {
        long liveExclusive =
                liveHolders.stream().mapToLong(escrow::getExclusive).sum();
        return liveExclusive > Math.max(0, escrow.getBalance()) || escrow.getOverrun() > 0;
    }

    /** Returns the live sessions with an exclusive part. */
    private List<Session> getLiveHolders(Escrow escrow) {
        List<Session> holders = sessions.getHolders(escrow);
        holders.removeIf(holder -> !holder.isLive() || escrow.getExclusive(holder) == 0);
        return holders;
    }

    private static BitSet toStoreSet(List<Session> holders) {
        BitSet stores = new BitSet();
        holders.forEach(holder -> stores.set(holder.getStore()));
        return stores;
    }

    private void addClaim(long key, Claim claim) {
        claimsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(claim);
    }

    private void closeClaim(long key, Claim claim) {
        List<Claim> claims = claimsByKey.get(key);
        claims.remove(claim);
        setDeferred(claim, false);
        if (claims.isEmpty()) {
            claimsByKey.remove(key);
        }
        claim.session.addOpenClaims(-1);
        sessions.markForReview(claim.session);
    }

    /** Call after the last review of a command. */
    public void finishCommand() {
        if (restores.awaitsSettlement() && claimsByKey.isEmpty() && !restores.expectsClaims()) {
            restoredBacklogs.finishSettlement(compensator::settleRepaidUnits);
            sessions.getAll().forEach(compensator::sendSettledPosition);
        }
    }

    public void saveTo(LedgerImage.Builder image) {
        backlogRanges.saveTo(image.getStockBuilder());
        restoredBacklogs.saveTo(image.getStockBuilder());
        claimsByKey
                .keySet()
                .longStream()
                .sorted()
                .forEach(key -> claimsByKey
                        .get(key)
                        .forEach(claim -> image.addClaims(ClaimImage.newBuilder()
                                .setKey(key)
                                .setStore(claim.session.getStore())
                                .setEpoch(claim.epoch)
                                .setSpent(claim.spent)
                                .setDecrease(claim.decrease)
                                .setWithdrawn(claim.withdrawn)
                                .setRaisedLimit(claim.raisedLimit)
                                .setAwaitedStores(encodeAwaitedStores(claim)))));
    }

    public void restoreFrom(LedgerImage image) {
        backlogRanges.restoreFrom(image.getStock());
        restoredBacklogs.restoreFrom(image.getStock());
        for (ClaimImage claimImage : image.getClaimsList()) {
            BitSet awaitedStores = BitSet.valueOf(claimImage.getAwaitedStores().asReadOnlyByteBuffer());
            Claim claim = new Claim(sessions.get(claimImage.getStore()), claimImage.getEpoch(), awaitedStores);
            claim.spent = claimImage.getSpent();
            claim.decrease = claimImage.getDecrease();
            claim.withdrawn = claimImage.getWithdrawn();
            claim.raisedLimit = claimImage.getRaisedLimit();
            if (awaitedStores.get(DEFERRED_BIT)) {
                awaitedStores.clear(DEFERRED_BIT);
                markDeferred(claim, true);
            }
            addClaim(claimImage.getKey(), claim);
        }
    }
}
