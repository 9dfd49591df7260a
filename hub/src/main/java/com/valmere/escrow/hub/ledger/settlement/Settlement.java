package com.valmere.escrow.hub.ledger.settlement;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.allocation.Recalls;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.RestoreEvidence;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.ClaimImage;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.SessionMode;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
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
 * <p>After a restore, a store that is still replaying may bring the credits that another one has spent. Until no store is, such a
 * claim is <em>deferred</em>: it stays open, but its store can connect. After a move, {@link RestoreEvidence} ends that early.
 */
public final class Settlement {
    /** A possible overrun. */
    private static final class Claim {
        final Session session;
        final long epoch;
        final BitSet awaitedStores;
        long spent;
        boolean isDeferred;

        Claim(Session session, long epoch, BitSet awaitedStores) {
            this.session = session;
            this.epoch = epoch;
            this.awaitedStores = awaitedStores;
        }
    }

    /** Marks a deferred claim in {@code ClaimImage.awaited_stores}. Store numbers start at 1. */
    private static final int DEFERRED_BIT = 0;

    private final EscrowTable table;
    private final Sessions sessions;
    private final Recalls recalls;
    private final Catalog catalog;
    private final Records records;
    private final Restores restores;
    private final RestoreEvidence restoreEvidence;
    private final Settings settings;
    private int deferredClaimCount;
    private final Long2ObjectMap<List<Claim>> claimsByKey = new Long2ObjectOpenHashMap<>();

    public Settlement(
            EscrowTable table,
            Sessions sessions,
            Recalls recalls,
            Catalog catalog,
            Records records,
            Restores restores,
            RestoreEvidence restoreEvidence,
            Settings settings) {
        this.table = table;
        this.sessions = sessions;
        this.recalls = recalls;
        this.catalog = catalog;
        this.records = records;
        this.restores = restores;
        this.restoreEvidence = restoreEvidence;
        this.settings = settings;
    }

    public boolean hasClaims(long key) {
        return claimsByKey.containsKey(key);
    }

    /** Returns whether a timeout may end the deferral of a claim. */
    public boolean isAwaitingEvidence() {
        return deferredClaimCount > 0 && restoreEvidence.isCollecting();
    }

    /** Returns the keys that need a review because the last replay has ended. */
    public LongList listResumableKeys() {
        return deferredClaimCount > 0 && !restoreEvidence.mayLackOperations()
                ? new LongArrayList(claimsByKey.keySet())
                : LongList.of();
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

    /** Opens a claim for {@code quantity} units that {@code session} spent in a backlog which is merged already. */
    public void claimOverrun(Escrow escrow, Session session, long quantity) {
        openClaimIfInDeficit(escrow, session);
        addSpending(escrow.getKey(), session, quantity);
    }

    /** Adds to the store's latest claim on the key, if it has one. A negative {@code quantity} lowers it, at most to 0. */
    void addSpending(long key, Session session, long quantity) {
        for (Claim claim : claimsByKey.getOrDefault(key, List.of()).reversed()) {
            if (claim.session.equals(session)) {
                claim.spent = Math.max(0, Quantities.add(claim.spent, quantity));
                return;
            }
        }
    }

    /** Closes the key's claims that no longer wait, recalls for the others, and lets credits repay its debt. */
    public void settleClaims(Escrow escrow) {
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
            setDeferred(claim, !isWaiting(claim) && mayLackCredits(escrow, claim, claims));
            if (!isWaiting(claim) && !claim.isDeferred) {
                compensateClaim(escrow, claim);
                closeClaim(escrow.getKey(), claim);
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

    private boolean mayLackCredits(Escrow escrow, Claim claim, List<Claim> claimsOfKey) {
        return settings.isAtLeast(FormatVersion.V3)
                && escrow.getOverrun() > 0
                && (restores.isReplayEpoch(claim.session.getStore(), claim.epoch)
                        || claimsOfKey.stream().anyMatch(other -> other.isDeferred))
                && restoreEvidence.mayLackOperations();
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

    private void compensateClaim(Escrow escrow, Claim claim) {
        long quantity = Math.min(claim.spent, escrow.getOverrun());
        if (quantity == 0) {
            return;
        }
        escrow.setDebt(escrow.getDebt() + quantity);
        Compensation.Builder compensation = Compensation.newBuilder()
                .setKey(escrow.getKey())
                .setStore(claim.session.getStore())
                .setEpoch(claim.epoch)
                .setQuantity(quantity)
                .setAction(Compensation.Action.ACTION_POINTS_DEBT);
        if (escrow instanceof Item item) {
            item.addCompensated(quantity);
            compensation
                    .setSku(catalog.getLabel(item).getSku())
                    .setAction(
                            item.hasFlag(Escrow.Flag.BLOCKED)
                                    ? Compensation.Action.ACTION_REFUND
                                    : Compensation.Action.ACTION_BACKORDER);
        } else if (!escrow.isAccount()) {
            compensation
                    .setGiftCardId(table.getBalanceId(escrow.getKey()))
                    .setAction(Compensation.Action.ACTION_GIFT_CARD_DEBT);
        }
        records.addCompensation(compensation);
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

    public void saveTo(LedgerImage.Builder image) {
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
                                .setAwaitedStores(encodeAwaitedStores(claim)))));
    }

    public void restoreFrom(LedgerImage image) {
        for (ClaimImage claimImage : image.getClaimsList()) {
            BitSet awaitedStores = BitSet.valueOf(claimImage.getAwaitedStores().asReadOnlyByteBuffer());
            Claim claim = new Claim(sessions.get(claimImage.getStore()), claimImage.getEpoch(), awaitedStores);
            claim.spent = claimImage.getSpent();
            if (awaitedStores.get(DEFERRED_BIT)) {
                awaitedStores.clear(DEFERRED_BIT);
                markDeferred(claim, true);
            }
            addClaim(claimImage.getKey(), claim);
        }
    }
}
