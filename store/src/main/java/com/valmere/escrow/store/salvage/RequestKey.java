package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.store.log.RecentConflicts;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.StoreCommand;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Identifies a till's request in a Raft entry.
 *
 * @param wallTimeMs the time of its command, which its outcome would have too
 */
public record RequestKey(Identity identity, long fingerprint, long wallTimeMs) {
    public static RequestKey of(StoreCommand command) {
        Attempt attempt = command.getAttempt();
        return new RequestKey(
                RequestCodec.getIdentity(attempt.getRequest()), attempt.getFingerprint(), command.getWallTimeMs());
    }

    static RequestKey of(Outcome outcome) {
        return new RequestKey(
                RequestCodec.getIdentity(outcome.getRequest()), outcome.getFingerprint(), outcome.getRecordedAtMs());
    }

    /**
     * Returns whether {@code outcome}, of any branch, ends the doubt about this request. A till repeats a request only if it
     * has no answer, so it then acts on the later outcome. A void that found no sale leaves nothing to book.
     *
     * <p>Another request with this identity settles nothing, because the till may have reused it after a rollback. Only
     * {@link RecentConflicts} shows that it made this one a conflict.
     */
    boolean isSettledBy(Outcome outcome) {
        EncodedRequest request = outcome.getRequest();
        if (RequestCodec.getIdentity(request).equals(identity)) {
            return outcome.getFingerprint() == fingerprint;
        }
        return request.getType() == EncodedRequest.Type.TYPE_VOID
                && !outcome.hasRefusal()
                && !outcome.hasVoidedSale()
                && RequestCodec.getOriginalIdentity(request).equals(identity);
    }

    long computeHash() {
        return HashCommon.murmurHash3(
                HashCommon.murmurHash3(HashCommon.murmurHash3(fingerprint + wallTimeMs) + identity.sequence())
                        + identity.till().hashCode());
    }
}
