package com.valmere.escrow.hub.ledger.settlement;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.common.SaleRanges;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.wire.ClaimImage;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.SalePositions;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The claims that {@link Settlement} has not closed yet, by key and oldest first. */
final class OpenClaims {
    /** A possible overrun. */
    static final class Claim {
        final Session session;
        final long epoch;
        final BitSet awaitedStores;
        long spent;
        long decrease;
        long withdrawn;
        long raisedLimit;
        long inHand;
        SalePositions salePositions = SaleRanges.UNKNOWN;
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
    private final Long2ObjectMap<List<Claim>> claimsByKey = new Long2ObjectOpenHashMap<>();
    private int deferredClaimCount;

    OpenClaims(Sessions sessions) {
        this.sessions = sessions;
    }

    boolean isEmpty() {
        return claimsByKey.isEmpty();
    }

    boolean hasClaims(long key) {
        return claimsByKey.containsKey(key);
    }

    boolean hasDeferredClaims() {
        return deferredClaimCount > 0;
    }

    /** Unless the result is empty, {@link #closeClaim} removes from it. */
    List<Claim> getClaims(long key) {
        return claimsByKey.getOrDefault(key, List.of());
    }

    void forEachKey(BiConsumer<Long, List<Claim>> consumer) {
        claimsByKey.forEach(consumer);
    }

    @Nullable
    Claim findLatestClaim(long key, Session session) {
        for (Claim claim : getClaims(key).reversed()) {
            if (claim.session.equals(session)) {
                return claim;
            }
        }
        return null;
    }

    void addClaim(long key, Claim claim) {
        claimsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(claim);
    }

    void closeClaim(long key, Claim claim) {
        List<Claim> claims = claimsByKey.get(key);
        claims.remove(claim);
        setDeferred(claim, false);
        if (claims.isEmpty()) {
            claimsByKey.remove(key);
        }
        claim.session.addOpenClaims(-1);
        sessions.markForReview(claim.session);
    }

    void setDeferred(Claim claim, boolean isDeferred) {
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

    void saveTo(LedgerImage.Builder image) {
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
                                .setInHand(claim.inHand)
                                .setSalePositions(claim.salePositions)
                                .setAwaitedStores(encodeAwaitedStores(claim)))));
    }

    void restoreFrom(LedgerImage image) {
        for (ClaimImage claimImage : image.getClaimsList()) {
            BitSet awaitedStores = BitSet.valueOf(claimImage.getAwaitedStores().asReadOnlyByteBuffer());
            Claim claim = new Claim(sessions.get(claimImage.getStore()), claimImage.getEpoch(), awaitedStores);
            claim.spent = claimImage.getSpent();
            claim.decrease = claimImage.getDecrease();
            claim.withdrawn = claimImage.getWithdrawn();
            claim.raisedLimit = claimImage.getRaisedLimit();
            claim.inHand = claimImage.getInHand();
            claim.salePositions = claimImage.getSalePositions();
            if (awaitedStores.get(DEFERRED_BIT)) {
                awaitedStores.clear(DEFERRED_BIT);
                markDeferred(claim, true);
            }
            addClaim(claimImage.getKey(), claim);
        }
    }
}
