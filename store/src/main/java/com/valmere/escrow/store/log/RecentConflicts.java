package com.valmere.escrow.store.log;

import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Identity;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Collection;
import java.util.List;

/**
 * The latest requests that a till sent while another request had their identity, or, from format version 3, that the store
 * rejected for an expired identity or for its limit of tills. They have no outcome, so only this set distinguishes them from
 * a request that a lost branch accepted. From version 3, it also has the latest refused requests, whose outcomes expire. Not thread-safe.
 */
public final class RecentConflicts {
    static final int MAX_REQUEST_COUNT = 16_384;

    private final LongLinkedOpenHashSet hashes;

    /** A separate set, so that the far more frequent refusals evict no conflict. */
    private final LongLinkedOpenHashSet refusalHashes;

    RecentConflicts(Collection<Long> hashes, Collection<Long> refusalHashes) {
        this.refusalHashes = new LongLinkedOpenHashSet(refusalHashes);
        this.hashes = new LongLinkedOpenHashSet(hashes);
    }

    public void addRequest(Identity identity, long fingerprint) {
        addHash(hashes, computeHash(identity, fingerprint));
    }

    void addRefusal(Identity identity, long fingerprint) {
        addHash(refusalHashes, computeHash(identity, fingerprint));
    }

    private static void addHash(LongLinkedOpenHashSet hashes, long hash) {
        hashes.addAndMoveToLast(hash);
        if (hashes.size() > MAX_REQUEST_COUNT) {
            hashes.removeFirstLong();
        }
    }

    public boolean hasRequest(Identity identity, long fingerprint) {
        long hash = computeHash(identity, fingerprint);
        return hashes.contains(hash) || refusalHashes.contains(hash);
    }

    /** Returns whether a request without an outcome may have been evicted. */
    public boolean isFull() {
        return hashes.size() == MAX_REQUEST_COUNT;
    }

    public RecentConflicts createCopy() {
        return new RecentConflicts(hashes, refusalHashes);
    }

    List<Long> listHashes() {
        return new LongArrayList(hashes);
    }

    List<Long> listRefusalHashes() {
        return new LongArrayList(refusalHashes);
    }

    private static long computeHash(Identity identity, long fingerprint) {
        return new Fingerprint()
                .addText(identity.till())
                .addLong(identity.sequence())
                .addLong(fingerprint)
                .getValue();
    }
}
