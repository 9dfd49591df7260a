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
 * a request that a lost branch accepted. Not thread-safe.
 */
public final class RecentConflicts {
    static final int MAX_REQUEST_COUNT = 16_384;

    private final LongLinkedOpenHashSet hashes;

    RecentConflicts(Collection<Long> hashes) {
        this.hashes = new LongLinkedOpenHashSet(hashes);
    }

    public void addRequest(Identity identity, long fingerprint) {
        hashes.addAndMoveToLast(computeHash(identity, fingerprint));
        if (hashes.size() > MAX_REQUEST_COUNT) {
            hashes.removeFirstLong();
        }
    }

    public boolean hasRequest(Identity identity, long fingerprint) {
        return hashes.contains(computeHash(identity, fingerprint));
    }

    /** Returns whether a request may have been evicted. */
    public boolean isFull() {
        return hashes.size() == MAX_REQUEST_COUNT;
    }

    public RecentConflicts createCopy() {
        return new RecentConflicts(hashes);
    }

    List<Long> listHashes() {
        return new LongArrayList(hashes);
    }

    private static long computeHash(Identity identity, long fingerprint) {
        return new Fingerprint()
                .addText(identity.till())
                .addLong(identity.sequence())
                .addLong(fingerprint)
                .getValue();
    }
}
